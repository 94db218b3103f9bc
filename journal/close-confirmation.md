# Confirming the time before an epoch closes

## Problem

An epoch closed when a majority of wall clocks passed its deadline. Nodes on one machine or with one NTP source are one
clock, so one step deleted a week of shares. The skipped epochs also stayed closed after the correction. The choices below
were made by reasoning and checked in the fault simulation.

## Options

| Option | Flaw |
|---|---|
| The operator confirms every unexplained gap | After an outage, sealed data stays until somebody acts. |
| Monotonic time that the leader accumulates in the metadata | The majority's time also jumps when a node fails while another clock is wrong, and a new leader has not seen the step. |
| Limit the cluster time to 1% above the monotonic rate | A wrong clock still takes two hours off the grace period, and a day of downtime takes 100 days to absorb. |
| **Each node keeps a monotonic estimate, and adopts its wall clock after a delay that grows with the difference** | A clock that is set wrong while all nodes are down looks like an outage. |

A step that a running node saw waits ten times its size, so many small steps gain little. The step is saved, because a restart is
an operator's first reaction. Downtime waits 1% of what exceeds five minutes. To close an epoch before its end, a clock must be wrong by
the grace period, which by default leaves NTP 14 minutes to correct it. The monotonic clock is `CLOCK_BOOTTIME`, so a suspend is measured.

## The randomness service as a witness

That flaw was real: all nodes restarted 1,000 s ahead adopted the wall clock after 7 s, and 200 s ahead at once. With a short grace period the epoch
closed before anyone could react. The randomness service has another operator and other clocks, and collectors poll it anyway.

| Option | Flaw |
|---|---|
| The median of the estimate, the wall clock and the witness | It also shortens the delays, so a step closes an epoch at once where both parties share a machine or a time source. |
| The leader closes only once the witness has passed the deadline | A slow or lying witness keeps sealed data for as long as it likes. |
| **The estimate adopts the wall clock only up to the witness, after the same delays** | With the witness unreachable, [downtime delays a close](node-clocks-ahead.md). |

The estimate still runs on the monotonic clock, so a slow witness delays a close by the unmeasured downtime at most. Of two replicas the earlier
counts, because closing late can be repaired. The witness has whole seconds. Rounding up closed an epoch early in the simulation, so it rounds down.

## Starting epochs

The first idea was to use the confirmed time for everything. A cluster that was off for a week would then refuse the new epoch's
reports for 100 minutes. Starting an epoch destroys nothing, so it follows the wall clocks, and had to become reversible:

- The bound below which no epoch is created follows the confirmed time, so epochs can be created out of order.
- A disk used to remember the last epoch whose voters it could create. It now remembers the metadata version.
- The current epoch may go back. An epoch that was created early stays idle until its time.

## Check

`directed_tests/clocks.rs` steps all clocks, restarts all nodes, steps them by a year and corrects them. No epoch closes early, and
every later one takes reports. Other cases cover a restart with clocks ahead, a wrong or unreachable witness, a suspend, outages and the operator's confirmation.

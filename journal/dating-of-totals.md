# Calls of a total counted in another period

**Found by** an independent, model-run test of the clients, and a model-run reading of the history.

## Symptoms

| Trigger | Result |
|---|---|
| The nodes are down across an epoch's start, so relays serve slot 0 for hours | Clients with right clocks published 7 for a total of 3 |
| One relay's clock is 40 s behind at the rollover | The same in the Rust core, and `flush` returned without the due total |
| A relay is restarted after 5 hours, and serves its stored slot | A due total expired |
| The application sleeps while the configuration is in flight | 7 for a total of 3 |
| A clock is 3 days behind, and calls of two epochs precede the first session | They became one total |
| Another TypeScript page has the first session | A running total was published as the previous week's |
| A clock is corrected between two calls of `set` | `last` reported the earlier call |
| An opt-in or a lost store | A part of a period was published as a whole one |
| A clock is a day behind | Each start of the Rust client contacted a relay |

## Cause

Both clients measured their clock's offset against the signed slot, and merged periods by it at once. But a slot is only a lower bound of the time.
A period also had only the time of its first call, and a call at an impossible time went to the epoch of the next session, which was a guess.

## The rule

A call counts in its own period, or the application is told. Calls wait in bins of one slot with their raw local time. The client dates them only at a *reading* of its clock:
the slot confirms that clock, or a replica tells the time. A response that took over 60 s by the local clock is discarded. `docs/protocol.md` has the details.

A bin whose epoch stays unknown makes each possible period incomplete, and those are dropped whole. Dropping only the bin would publish totals that are too low.
An opt-in and a lost store use the same mark. The order of the bins replaces a call number, because only the latest bin takes calls.

These options were compared by reasoning, and not built:

| Option | Why not |
|---|---|
| Keep the slot's offset, with a guard for each trigger | A stale slot and a clock that is ahead give the client the same inputs |
| Ask a replica in every session | Each client would show its address to a replica, which forwarded evaluations avoid |
| Keep every bin until the next session | A client with only totals has one session per epoch, so its state would hold up to 168 copies of each total. The limit is 8 bins, and the two with the shortest pause between them merge. |
| Trust the uptime after a forward step | A virtual machine's pause looks the same, and would move a week's calls with a right clock. Such a step only counts if the local time is impossible, or if it explains a changed offset. |
| Use the uptime of an earlier process without a boot ID | After a profile moves to a machine with a longer uptime, calls would look days older than they are |
| A new reason for the drop | It would break an exhaustive `when` or `switch` in applications. The reason is `Expired`. |

The first version always kept up to 8 bins. After a reading, bins of one epoch now merge at once, because they matter only if the clock is set.
These figures are for 351 counters that each get a call in each of 12 hours, in Node with a store in memory, and for the property tests below:

| Bins after a reading | State | CPU time of an `add` | Dropped periods in Rust | In TypeScript |
|---|---|---|---|---|
| After the first hour, in both versions | 67 kB | 1.9 ms | | |
| Up to 8 | 533 kB | 25 ms | 220 of 1,817 | 38 of 297 |
| **Merged at once** | 131 kB | 2.9 ms | 279 of 1,814 | 55 of 296 |

**A wrong guess.** The first version asked for a reading only if a total was due or a bin was outside the pinned epoch. The property test found that a clock that was set back by 600 days then kept a total pending for that long.
A local time before the latest reading now asks for a new one.

A new client whose clock steps forward before its first session drops its first period, with a notice. It cannot tell that from a paused virtual machine, whose calls are of an earlier epoch.

A restarted relay also replaces a stored slot at once if that slot has ended. It had served it for a further slot's duration.

## Regressions

An independent, model-run test of the first version found three:

| Symptom | Cause | Fix |
|---|---|---|
| A page of 4e64663c that shared the store published 5 for a total of 12 | A stored total had the label of its last amount, which only the new client encoded again | The label is stored whenever it fits |
| Two processes that added across an epoch's start dropped both periods | A call read the clock before it waited for the store, so the bins were out of order, as with a wrong clock | A TypeScript call has the time of its transaction. In both cores, a call up to 300 s before the previous one takes that one's time. |
| After an opt-in without a pass, Rust dropped the period of the next run | Only a poll noted the end of the opt-out | `Client::enable` notes it |

Their tests are "a stored total has the values that a page of release 0.4.0 would report", "a call that waits for the store across an epoch's start drops no period", and the last two scenarios of `periods.json`.

## Tests

- `clients/scenarios/periods.json`, and the scenarios of the opt-out and the lost state in `aggregation.json`, which expected the partial total before.
- `each_period_is_reported_exactly_or_the_application_is_told` and its TypeScript equivalent compare seeded runs with a plaintext model. In Rust, 279 of 1,814 periods were dropped, and in TypeScript 55 of 296. Two thirds of the runs have a wrong clock that is set again and again. No total was wrong, and no run with a right clock dropped one.
- `stores_of_earlier_releases_open_with_their_measurements_and_totals` and its TypeScript equivalent read stores that 0.3.1 and 4e64663c wrote.
- "the session of a page without the metric dates its calls", and `restarted_relay_keeps_its_stored_slot_only_until_that_has_ended`.

## Cost

- A client with totals asks a replica for the time in each session in which its clock is wrong or the slot is outdated. If it reaches replicas only through a relay, its totals wait until the slot confirms its clock.
- A total that is in constant use takes up to 3 times its size in the state, and up to 9 times before the first session. A call that changes nothing is written once in each slot, because it may be the first of a new period.
- A Rust state with totals has version 5. An earlier release refuses it, instead of erasing the totals without a notice.

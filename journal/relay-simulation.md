# Clients, relays and the cluster in one simulation

## Problem

The spool was simulated against a model of the cluster that closed epochs in order and never lost a key. That hid
losses at a close, after `recover` and under wrong clocks.

## Choice

The spool, the configuration cache and the client have no I/O, so they joined the nodes' event queue. The cryptography is
real, and a seed costs 7 to 10 CPU-seconds on a loaded machine. The simulation decrypts each upload, and notes when each envelope is confirmed and
committed. A receipt counts when the relay sends it, even if no client gets it. The HTTP handlers are models, which can drift.

## Deliberate defects

| Rule removed | Caught by |
|---|---|
| The close waits for relays | Unmarked loss |
| Only that very epoch's close deletes | Unmarked loss |
| No clock deletes | A relay stays unhealthy after its clock is corrected |
| An empty disk counts as missing | Unmarked loss |
| A loss marks the epoch | Unmarked loss |
| Deletion waits for relays | Files remain after confirmed deletion |
| A restart continues the delay | No value within 10 minutes |
| The cutoff is in the second half of the grace period | No relay becomes healthy |
| Receipts are remembered | Duplicates without a fault |
| A drained relay refuses copies | A receipt after the close |
| A removed relay hands over | Unmarked loss |
| The drain timeout counts only available time | A needless mark |
| The spool compares envelope keys, and a batch names its key | **Not caught.** The configuration cache also refuses that epoch. |
| Only members take uploads and copies | **Not caught** |

The three rows before the last two needed scripts of their own, because they need several coincidences. The rules on
mixing order, slots and sources were not removed: this simulation has no check of them.

## Real defects

| Defect | Effect |
|---|---|
| A forced removal took a new relay, or a neighbor's later replacement, for a second lost disk | False mark |
| A dead relay's last report undid its removal | Every close waited |
| A damaged segment whose inputs a peer still held counted as lost | False mark |
| Erasures on a failing disk looked like lost files after a restart | False mark |
| Envelopes of a lost key kept a restored disk from synchronizing | The close waited |
| In a partial partition, no relay owned a file | Delivery waited for the partition's end |

Before the last fix, 397 of 400 seeds passed. Two of the failures were late deliveries, which that fix removed. In 377 of those
runs, 5,668 of 1,085,952 envelopes were redelivered, or 0.5%.

The third failure remains. After `recover` replaces a key, a new relay can hold copies that their owner will never deliver. If a
neighbor is missing too, the epoch, which is already marked, closes only at the drain timeout.

## Exemptions

- A relay that boots while a neighbor's disk is destroyed may be a restored snapshot, so a mark is allowed, but only in the epochs that were not closed until all relays were healthy again.
- An old disk can bring back files of an epoch whose deletion is confirmed. They are allowed until 3 s after all faults have ended.
- Snapshots of the last 3 s on several relays were not drawn. They are now, and a seed that loses an upload on both holders [fails](unwitnessed-relay-disk.md), as one of 80 seeds with lost disks did.
- Delays were checked only for first uploads, with healthy nodes and single faults of relays. Now every upload has a deadline, which overlapping faults postpone until 20 s after their end.
  Each faulty collector adds one batch timeout.
- Two relays with damage in the same journal took it for a torn append, and the check skipped that epoch. [That loss is now marked](spool-damage.md).
- An epoch of which no survivor of a recovery has heard has no results, and so no mark.
- A recovery can undo a relay's removal. The simulated operator repeats it.

## A late delivery after two faults

With single faults, a delivery may be 20 s late. Seed 401501 exceeded that by 346 ms. A partition of 100 ms lost a batch, whose files stayed claimed until its timeout of 15 s.
The relay counted as healthy meanwhile, so the next fault made its neighbor's links lossy. With a `max_delay` of 2 s, a stall starts after 3 s, so the relay then yielded the files to that neighbor, which needed 5 s to return them.

At the default `max_delay`, a stall starts after 30 s, so the relay repeats the batch itself, within the promised 10 minutes. The relay was not changed:
yielding a file with a batch in flight causes duplicates, and a retry before each yield would delay the takeover from a relay whose batches all hang.

Seed 40007401 was 3.5 s late in the same way, after three faults. A fault that started while a relay still waited for a lost batch was then counted as overlapping. That excuse [is removed](relay-simulation-excuses.md).
Seeds 40009452 and 40012082 were about 2 s late with one fault: lossy links delayed the takeover, and lost a batch for the 15 s of its timeout. The model never retransmits a lost message, as TCP would. The check still fails there.
So it does in seed 40013600, by 22 ms: with round trips of up to 450 ms, two relays claimed one segment at once.

## Linking after a lost receipt

With one delay, the model gives 66,000 guesses for a window of 480 s, and 59,000 for the spool's 420 s. A longer `repeat` delay was expected to protect
an upload that is stored twice. It does only if both copies pass one relay: 64 guesses at 2.6 hours, and 249 at 16 hours. With a random
one of 30 relays it gives 3.4 and 10.5, because the pair of relays identifies the upload. Clients therefore prefer the first relay.

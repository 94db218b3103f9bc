# Takeover without duplicates

## Problem

Repeated partitions and pauses delivered 13 to 17% of all envelopes twice. A relay that paused just after one upload made exactly that client's reports the only
duplicates, which links them.

## Who may deliver

Two relays cannot tell a partition from a failure. If the owner stops without its peer, one failure stops delivery. If it continues, a partition delivers everything twice.

| Arbiter | Why not |
|---|---|
| None, as before | The figures above |
| A majority of a file's three replicas | Does not work with two relays, or with two down |
| Leases in the cluster's log | Consensus traffic for each relay, to prevent something that costs no data |
| **The time since a collector last heard each relay** | Chosen. A relay that can deliver also reports, so this needs one uncommitted number per peer. |

Holders that reach each other announce a claim and confirm it with a later poll, whose answer carries the last owner's position. The owner also sends its position after each step,
and saves it once a second.

A lying collector can cause takeovers in a partition. It gains little, because it can already have any batch repeated.

## Whole uploads

The paused relay and its peer each turned the same journal into a segment of their own. Deriving the segment from the journal deterministically fails when one copy has
a commit more. Marking segments as tentative needs a rule for every restart. Instead a new segment goes to the peer *before* it is written locally, and the peer refuses it if it has taken over
the journal. A relay that stops at any step holds nothing that its peer cannot account for.

## Measurements

These are from the harness of `crates/spool/tests/spool`, in virtual time. The random runs have 2 to 6 relays and a `max_delay` of 1, 8 or 32 s.

| Faults | Duplicates |
|---|---|
| 60 pauses and partitions in turn (`repeated_partitions_and_pauses_repeat_under_one_percent`) | 0 of 74,784 |
| Random pauses and partitions, one at a time, 30 runs | 25 of 966,377; worst run 0.04% |
| Random kills and cluster outages, one at a time, 30 runs | 248 of 855,832; worst run 0.42% |
| Pauses and partitions that overlap on several relays, 90 runs | 1.8%; worst run 27% |

The last row is a miss. If both holders of a file fail in turn without meeting, the second cannot know what the first delivered. Passing positions through the cluster
would fix that, but would show the collector each segment's size and progress.

## A relay that reports but does not deliver

Six seeds of the joint simulation delivered late. In five, a relay could send but not receive. It stopped for lack of a lease, while its requests kept its peers from taking over for 16 minutes.
A shorter partition timeout would duplicate everything in each longer partition. A timeout per overdue file would deliver one segment at a time, which undoes the mixing. Instead, each report and request
says whether the relay forwards its files, and only those delay a takeover. That also covers a lease that lapses during a partition.

In the sixth, two successors held a segment that its writer did not deliver. The preferred one could not reach the writer, and the other waited for the preferred one. A holder now yields an overdue file only to a claim.

With these rules, 30 seeds of `overlapping_partitions_and_pauses_repeat_under_one_percent` had 1,629 duplicates in 414,757 deliveries, or 0.39%. In a run before the second rule, the worst seed had 3.1%. Its schedule is new, because that
of the 1.8% was not kept. Sending the progress to third relays while a holder is unreachable gave 0.26%. It was dropped, because it doubled the tests' duration and added a rule.

Seed 60352 delivered after 37 s instead of at most 28. With 10% of its relay's messages lost, one file waited for four timeouts in a row: 6 s at each successor for the new segment, 6 s for a repair
transfer, and 15 s for the batch. The transfer only reads, so it no longer blocks delivery. The other three waits prevent duplicates and remain, so a rare seed can still exceed the limit.

## Wrong guesses

- Priority by envelope count let a successor claim a journal that was still growing, because its own count was newer than the writer's last answer. Its refusals then sent
  the copies back to a slow disk.
- Ignoring the claim of a relay that cannot deliver seemed necessary for progress. When neither could deliver, it mixed a journal twice. Such a relay copies its segment to the peer anyway.
- Polls left out a segment that was still being written. After a pause during that write, the relay trusted a fresh answer that had not mentioned it.
- A relay that lost its whole network still wrote the segment that no successor took, and delivered it after its return. With real processes, 2.2% of the envelopes came twice, among them 14 whole
  uploads. It now writes such a segment only after somebody has answered again: 0.26%, and at most 2 envelopes of an upload. Discarding the segment afterwards was rejected, because a relay cannot tell whether
  a journal was released for another segment or for this one. A relay that loses its peers first and the collectors later still repeats such uploads.
- A step counted as stalled from its start. When a collector refused 30% of the batches, relays kept handing half-committed steps to each other: 90% duplicates. Counting from the last commit gave none.
- A disk error counted for one second. The relay reclaimed its journal between retries, so nobody delivered it.

## Repeats and removals

| Guesses at 40 million clients, by the repeat delay | 20 times `max_delay` | 128 times |
|---|---|---|
| The same relay stores it again a day later | 64 | 258 |
| Another relay stores it at once | 201 | 211 |

The factor is now 128. The cutoff keeps 20, or it would move to the middle of the grace period, and so does the quota, or it would refuse large shared addresses. A removal would have waited
17 hours. Shortening a leaving relay's waits would let a collector end the delay by announcing a removal. So the repair rule ranks a leaving holder last, and its segments move with their windows.

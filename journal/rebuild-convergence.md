# Rebuilds and slow nodes under saturation

## Problem

In a [saturated run](scale.md), a rebuilt replica downloaded snapshots for 17 minutes, and stopping one slow machine raised the rate by 75%.
A simulation with a slow link reproduces the first. The code had four defects:

- The leader retained its log only until 15 s after the transfer, when the follower was furthest behind.
- Only the leader retained it, and one timeout restarted the whole download.
- A learner never throttled its leader.
- A lagging voter limited exchanges to a quarter of each second, which bounds no rate. A stuck voter did the same.

## Options

| Option | Flaw |
|---|---|
| Reuse the files of the previous download | Compaction replaces them, and the log can still grow faster than the follower applies. |
| Retain the log without a throttle | The simulated rebuild had not finished after 140 s. |
| Stop the intake until the follower is current | A stuck node stops the cluster. |
| **Retain the log for a follower that progresses, and append at half its rate** | A follower below the throttle's floor never converges under a higher load. The same rebuild took 16 s. |

The floor is 16 MiB/s of log per node. A slower follower is ignored, since the throttle could not help it.

Some floor is unavoidable: a replica receives every byte of the log, so it catches up only if the whole cluster runs more slowly than it does, and a nearly stuck node would cause an outage.
`known_issue_follower_below_the_floor_of_the_throttle_never_catches_up_under_load` shows the effect. Its rebuild finished with a quarter of the floor, which only moves the limit
and lets one node slow the cluster four times as much. With a sixteenth, or with no floor, it had not finished after 140 s. None of these was kept.

That test first limited the link to 20 kB/s. The simulation applies a limit to each sender, so the follower received more than the floor of 32 KiB/s, the throttle was on, and the test passed only for some schedules of messages.
At 10 kB/s, four seeds kept over half of their intake in every 10 s. At that rate the rebuild seemed not to finish after the load, which had two causes. The missed log takes 870 s over that link.
And the epoch closed after 170 s, so the awaited state could only come from its result files, and did so by chance. The epoch now outlasts the test, and the rebuild itself must end within 600 s at 20 kB/s.

A limit of 20 kB/s that all senders share then showed a real defect. The floor was divided among the shards, so a node below it that downloaded one shard at a time exceeded that shard's part.
Its leader throttled, and the intake fell to 811 of 4,078 reports. A leader now compares the sum of the node's rates with the floor, and the test has its 20 kB/s again.

On three real nodes that shared five cores, with one disk erased and all counts verified (one run each):

| Load | Rebuild | Other nodes |
|---|---|---|
| Saturating `deep`, transfers limited to 30 MiB/s | 30 s, one download per group | About 30,000 reports/s while the log was replayed, and 40,000 during the download |
| 90,000 `girasol` reports/s in batches of 100, after 2.4 M reports | Under 5 s | No report refused |

Neither run came 2 GiB behind, so only the simulation, with its scaled limits, covers the original failure.

## Slow nodes

A leader's backlog stops every shard's intake at 32 MiB, so a leader that applies more slowly than a follower now resigns. That
alone cannot be enough, because every replica applies every entry. A follower whose log is durable already provides its redundancy, so a minority
may now apply up to two minutes late. A longer delay would hold up a close or a reveal after another node fails. Evicting slow nodes
automatically was rejected: under saturation some node is always the slowest, and each rebuild adds load.

One of three storage nodes shared its core with 12 busy loops, under a saturating `deep` load of 1.2 M reports. Alternating runs gave
50,400, 27,200 and 33,900 reports/s with these changes, and 24,900, about 6,000 (unfinished) and 21,300 without. The machine was
overloaded, so only the direction is meaningful, and no run reached the two minutes. That node lost its leaderships without resigning,
so only the simulation shows the resignation.

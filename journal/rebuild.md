# Rebuilding an epoch from the report log

**Problem.** Shards that had lost an entry [could only freeze](stopped-epoch.md). With the report log, an epoch can start again from nothing, but it must keep taking reports, and nothing of the old shards may reach the new ones.

## Keeping generations apart

| Option | Verdict |
|---|---|
| A generation in each group ID | It changes every path, log record and message |
| A generation in the Raft term, as `recover` has | A replica without a state joins any term, and batches have none |
| A field in each message | Seven variants, and each later one must remember it |
| **The sender's generations in each frame** | Chosen: one filter, and one byte while no epoch is rebuilt |

The frame has a random ID, because two forks of the metadata can give out the same number. The initial voters derive their identities from it, so the shared log never mixes their records.

**What failed.** The first version checked an intake's generation only at its submission. The router retried one after its node had read of the rebuild, so old row numbers reached new shards, and one of eight seeds counted three clients in a row that two had sent. The router now checks before each attempt.

## One replay for three jobs

A rebuild, the check after a possible rollback and the close all submit the objects without a position. Each object summarizes its stream, so the last two read one object per stream. The metadata keeps the replayed prefix of each stream, or the close would replay a rebuilt epoch again.

It also keeps the positions of those commits, and each leader compares them with its own history before a read and before it closes its intake. A single check at the end of the replay would miss a fork just after it.

Evidence of a fork first started a rebuild. A witness that returns an hour after the rebuild would then start another, so evidence now only requests the replay, and a missing position starts the rebuild.

**What failed.**
- The close waited forever on full disks, because its replay was refused like any intake. It is now exempt, unless it is a rebuild.
- A replayed batch kept trying its owner across a link of 1 kB/s. After 2 s it now takes any shard, preferably a local one.
- The mark for a gap waited for the close, since the objects could still arrive. A count then fell from 100 to 60 unmarked. The epoch now shows as incomplete while the gap is open.
- Reads waited only 10 s for a check without the store, so old copies of all nodes served 60 after 100. They now wait 8 minutes, like a vote.
- `recover` always rebuilt, so with a gap it replaced a survivor's 100 reports by the log's 60. Consistent survivors now continue, as without a log.
- Any damage marked the epoch, even if its shards were intact. Now only a rebuild or a check does.

## The barrier

Live traffic never leaves the channels empty. So each round waits for the queued reveals and the batches that existed at its start, and there is one round per stage of a report. It does not wait for the retries of failed reveals, which anybody can keep busy.

## Secrets

A group of 50 clients that opened before 3 invalid shares arrived stays sealed if the replay puts those shares first. Replaying in the order of arrival is impossible across streams, so the secrets are logged. They form streams like the reports, which reuses the scan, the encryption, the progress and the deletion. They name metrics by ID, and are routed again, so they do not depend on the shard count.

## Cost

`benchmark --path direct --workload girasol --reports 1000000 --measure-rebuild` rebuilt three replicas in 3.8 s, at 96,000 reports per CPU-second. That is one run of a development build with assertions, on a shared machine, before the reports waited for the secrets. The same build took 27,000 reports per CPU-second over HTTP.

### Memory

These are single verified runs of commit `342d210f` on 4 shared cores, with `benchmark --path direct --workload girasol --randomness keyed-hash --batch-size 1000 --measure-rebuild`. The nodes restart before the rebuild, so each phase has its own peak.

| `memory_budget_mib` | Reports | Peak RSS of the three nodes under the load, MiB | During the rebuild |
|---|---|---|---|
| 64 | 750,000 | 315 to 341 | 270 to 273 |
| 64 | 3,000,000 | 433 to 462 | 409 to 450 |
| 64 | 3,500,000 | 428 to 440 | 431 to 468 |
| 512 | 3,000,000 | 526 to 614 | 635 to 658 |

A rebuild needs about as much as a saturating load, and less than the log's 1.1 GB. Neither stays within the budget, which does not cover the shards' entry caches and backlogs of up to 48 MiB each, or the collector.
[Later changes](rebuild-memory.md) lowered it to a third.

## What stays

- After 8 minutes without the store, old copies of all nodes serve their lower counts. They have the state of a plain restart, whose reveals must go on.
- A reveal cannot wait for the store, which may be down. So the secrets of the last 2 s can be missing.
- A removed majority that reaches neither the store nor a recovered node has the state of a healthy majority during an outage of the store. That one must acknowledge, so this one does too.

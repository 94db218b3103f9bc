# A node's memory grew with its shards and open epochs

**Found by** an independent, model-run test of the limits. With 96 shards and a `memory_budget_mib` of 256, saturated nodes had an RSS of 2.6 GiB, and the documents allowed 1.2. With a budget of 64, 23 open epochs held 1.1 GiB.

## Cause

A temporary allocator hook sampled the live allocations with their call stacks. With 96 shards and 2 million `singletons` reports, 816 of 1,722 MiB were live:

| Use | MiB |
|---|---|
| Frames and log entries, which the entry caches and withheld layers keep | 263 |
| Batches and pending messages of the channels | 170 |
| Memtables, mostly reserved and unwritten | 118 |
| Queues of withheld layers, and their copies | 57 |
| Report IDs | 31 |
| Read buffers, one per thread | 24 |
| Metric definitions, one copy per replica | 18 |

The node also had 138 threads, each with its own heap. The test had blamed the credit, which explains about half of the live memory, and none of the rest.

## Fix

- **One credit per node.** The busy epochs share a quarter of the budget, between 16 and 192 MiB, and an epoch's replicas divide its part equally. The entry cache, the channel window and the reads for a follower follow that share.
  Six shards with the default budget keep their 32 MiB each. The credit also counts the proposals that have not reached the log: without that, a burst took 31 MB of a limit of 4 MiB.
- **One job per 32 MiB of budget,** and at least six. A further job starts if all running ones are 250 ms old, so blocked jobs stop no other shard.
- **Spare capacity** of a shard's buffers has an account in the budget, and is freed after a job if it exceeds a quarter of its allowance.
- **Shared:** the metric definitions of all replicas, the echo filter's limit beyond two peers, and a thread's write buffer for all logs, which had taken 1 MiB per open epoch.
- **The allocator** keeps no freed buffers below a budget of 512 MiB, instead of 256. A larger node releases its free pages whenever its RSS exceeds twice the budget.

A limit that each replica computes from the node's current total was not built, because it would change with every tick's intake.

## Measurements

Three nodes had one core each and their data on tmpfs, beside other load. Each row is one verified run, with the largest peak RSS of the three. No memory cap was set.
A budget of 255 had the allocator's setting that 256 has now.

| Load | Build | Before, MiB | After, MiB |
|---|---|---|---|
| 96 shards, budget 256, 2 million `singletons`, with the first three changes | Development | 1,722 | 956 |
| The same with a budget of 255 | Development | | 673 |
| 96 shards, budget 255, 0.4 and 4 million | Release | | 465 and 590 |
| 256 shards, budget 255, 2 million | Release | | 1,068 |
| 6 shards, budget 64, 0.8 and 8 million | Release | | 159 and 240 |
| 6 shards, budget 64, 5 million in epochs of 3 s that all stayed open for the 108 s | Development | | 371 |

A rebuild of 3 million rows beside live reports showed what the first changes had missed. The collector's key cache took about 240 MiB of these figures.

| Allocator, with a budget of about 256 | Under the load, MiB | In the rebuild, MiB | Load; rebuild, in s |
|---|---|---|---|
| Keeps free pages for 60 s, with 6.4 million rows in a release build | 878 | 1,496 | |
| Releases them above twice the budget | 677 | 1,124 | 51; under 76 |
| Keeps no freed buffer, and gives each a page of its own | 424 | 623 | 57; under 91 |

**Wrong guess.** We expected the release of free pages to suffice. In a larger rebuild with that setting, about 500 of 985 MiB were live. The rest is probably in the [pages that a thread's buffers share](rebuild-memory.md), since the last row ends it.

## Cost

Budgets from 256 to 511 MiB now pay the page faults, about 12% in the load above. With the default settings, `benchmark --path direct --randomness keyed-hash --batch-size 1000 --cores-per-node 1` gave these alternating, verified release runs, in thousands.
The builds also differ in other fixes, and the newer one lacked the allocator's changes, which do nothing at this size.

| Workload | Reports/s before | After | Per CPU-second before | After |
|---|---|---|---|---|
| `girasol`, 4 million | 671, 545, 507 | 536, 552, 500 | 282, 284, 263 | 282, 270, 258 |
| `deep`, 700,000 | 78, 75, 68 | 87, 78, 70 | 48, 43, 43 | 42, 52, 48 |

## Tests

`backlog_of_many_shards_follows_the_limit_of_the_node` checks the accounted bytes in the simulation, and `test_shard_replicas_follow_the_memory_budget` the RSS of real nodes. No automatic test covers the allocator's settings.

## What stays

[The sizing page](../docs/sizing.md#memory) lists what is outside the budget. The largest part is the output of a large group's reveal, whose limit of 40 MiB per shard is a rule of the replicated state machine.
A loaded replica still takes up to about 3 MiB beyond the budget, which was not profiled at 256 shards. An idle replica also spills its tables only in its next job.

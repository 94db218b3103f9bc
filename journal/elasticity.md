# Using an added node within an epoch

## Problem

A node that was added to three saturated ones stayed at 0.01 cores until the next epoch, which can be a month away. There were three causes:

- With a replication factor, only new epochs had replicas on it.
- Without one, it became a fourth replica of every shard, which relieves nobody and tolerates no further failure.
- Relays read their list of collectors only at the start, so it opened no envelopes.

## More shards cost too much

The first plan was four shards per node, so that replicas divide evenly among more nodes. Each shard has a fixed cost, though. These runs used 342d210f and three nodes, with all servers and clients on 3 cores. The clusters of a row ran at the same time.

| | 6 shards | 8 | 9 | 12 | 24 |
|---|---|---|---|---|---|
| Idle node with three schedules, % of a core, range of three periods of 8 s | 1.68 to 1.76 | 1.75 to 1.91 | | 1.87 to 1.99 | 2.21 to 2.48 |
| `girasol` at 10,000 reports/s, µs per report in the nodes, two runs | 40.0, 37.7 | | 44.1, 39.0 | | |
| `catalog` (three schedules) at 4,000 reports/s, one run | 124 | | 144 | | |

These low rates overstate the share of a fixed cost, but the default stays at two shards per node. Splitting a shard was not built: row numbers, channels and the deduplication all depend on the shard count.

Leaderships give the finer unit instead, and move no data. The table has the gain of the most loaded node as a part of the proportional gain. It is **computed** from the planner's own model, with equal weights and without the collectors, whose work divides evenly.

| Nodes | Single moves, margin 5% | Also pairs of leader moves, margin 2% (chosen) | The same with 3 shards per node |
|---|---|---|---|
| 3 + 1 | 78% | 92% | 92% |
| 3 + 3 | 79% | 100% | 96% |
| 4 + 1 | 86% | 86% | 86% |
| 5 + 1 | 67% | 67% | 80% |
| 6 + 1 | 80% | 80% | 95% |
| 9 + 1 | 56% | 56% | 77% |
| 12 + 1 | 0% | 75% | 75% |
| 6 + 3, in three zones | 72% | 72% | 91% |
| 12 + 3, in three zones | 86% | 86% | 86% |
| 18 + 3, in three zones | 38% | 38% | 95% |

A larger cluster that expects to grow in small steps should set three shards per node.

## What counts as load

| Option | Assessment |
|---|---|
| CPU time of the nodes | It includes queries, scrubs and other programs, and does not tell which shard to move. The simulation has none. |
| Rates in the memory of the metadata's leader | A new leader has none. At night it would take the shards as equal, and undo the day's moves. |
| All bytes of a shard's log | A small intake enters at a shard that its collector's node leads, so a move would change the weights that caused it. |
| The same with all intakes shared equally | Built first, and wrong. A large intake enters at the shard of its sealed layers, so a hot tag measured 92 to 106% on all shards in the simulation. |
| Only the intakes that a shard sends on are shared equally | Chosen. The same tag measured 234 to 239%. |

The weights are relative and stored in the metadata, and moves are a function of them. Each step lowers the sum of the squared loads, so moves end. The leader's factor of 1.4 is an estimate.

## Four and five nodes

Four nodes keep three replicas per shard. Five still get five unless a factor is set, because the promise to work with any majority of the nodes covers two failures there. `node add` says so before the fifth node starts.
Result files stay on all four nodes, so the backup of one node remains complete.

## A defect that the moves exposed

After a power loss of all nodes, one leadership never moved in the simulation. The preferred leader asks every 3 s, and the leader refused it as inactive, because each request arrived just after the quorum check had cleared that flag.
The request itself now counts as activity. `moves_survive_the_failure_of_their_source_their_target_or_all_nodes` failed without that.

## Relays and replicas

Clients reach an added relay through [shared names](adding-capacity.md), and an added replica through the relays. `shipped_clients_report_while_every_relay_and_replica_is_replaced` now also keeps clients running through all changes, and needed no fix.
Replicas and collectors still read their lists of replicas at the start.

## Measurements

Three cores cannot saturate four nodes, so these runs compare the CPU time of the busiest node at a fixed rate. A fourth node starts after 25 s. Each row is one run, and a build shared its cores. A proportional gain is 33%.

| Load | Cores per node before | After | Gain | Balanced after |
|---|---|---|---|---|
| `girasol` through relays, 15,000 reports/s. The run was stopped before its verification. | 0.086, 0.083, 0.085 | 0.071, 0.068, 0.065, 0.070 | 21% | 20 s |
| The same at 20,000 reports/s, verified | 0.118, 0.117, 0.116 | 0.064, 0.106, 0.060, 0.110 | 7% | 20 s |
| `hot` in direct batches to the first three collectors, 30,000 reports/s, in an epoch that release 0.3.1 created | 0.118, 0.112, 0.112 | 0.097, 0.107, 0.086, 0.077 | 11% | 20 s |

**None of these runs shows the target of 80% of the proportional gain.** At these rates, a node's fixed cost of about 0.035 cores is 30 to 40% of its total, and an added node does not divide it.
Without that estimate, the first row gains about 40%. In the third, the new collector had no reports, and the busiest node leads three shards, so a leader costs more than 1.4 followers there.

In the first run, the new collector had a quarter of the reports within 10 s. In the second, the collectors got 11, 39, 11 and 39%, presumably because large and small deliveries alternated in step with the relays' rotation.
Each round of that rotation now starts one collector later, which has not been measured.

The last two runs counted exactly and without a mark. Their slowest acknowledgements after the addition took 214 and 95 ms.

## Saturated nodes

A CPU quota makes the nodes the bottleneck on a small machine. The cost per report falls while an epoch warms up, so the gain is against a second run with the same seed and three nodes, over the same range of reports.
Each row is one such pair on 4 cores of a busy Intel VM, with the data in tmpfs and without a report log. All four runs were verified.

```sh
python3 experiments/saturated_nodes.py --cores 0.2 --add-after-s 10 --no-report-log --init-argument=--relays=0 -- \
    --reports 20000000 --batch-size 1000 --connections 12 --randomness keyed-hash --threads 2 --seed 6 --json
python3 experiments/saturated_nodes.py --cores 0.09 --add-after-s 10 --no-report-log -- --path mixing --reports 2800000 --rate 32000 --threads 2 --seed 7
```

| `girasol` | Reports/s on three nodes | On four | Gain | Of the proportional 33% | Last move after | Slowest acknowledgement (three nodes) |
|---|---|---|---|---|---|---|
| Direct batches, reports 13 to 19.5 million. The runs were consecutive. | 163,000 | 231,000 | 42% | Over 100% | About 40 s | 1,098 ms (1,083) |
| Through relays, about the second half. The runs were simultaneous. | 21,000 | 27,500 | 31% | 93% | 37 s | 149 ms (160), from a relay |

**Both meet the target** of 80% within 10 minutes, without an acknowledgement above 2 s. No change was needed. The first row's excess is probably the machine's drift, and the retries at the absent fourth collector in the run with three.
Both made four moves with data and three of leaderships. A shard had at most about 100 MB, so these runs do not test the time of a large download.

A first run of direct batches had a quota of 0.08 cores and a report log. Its slowest acknowledgement took **5.9 s**, while no collector's exceeded 1.9 s without the fourth node, and its rate fell back to that of three nodes during the moves.
We assume that the download and the replay of a shard then take most of the new node's quota. With 0.3 cores, the slowest after the addition took 961 ms.

## Limits

- A download runs at `transfer_rate_mib_per_s`, so 10 minutes suffice for about 50 GiB by default. Its source is the shard's leader, which may be in another zone.
- With three zones and three replicas, one added node cannot take a replica from another zone.
- Between the promotion of the new replica and the removal of the old one, a shard has four voters, two of which may share a zone. That took 0.1 to 0.2 s in the simulation. Joint consensus would remove it.
- The planner knows no node's speed, and relays give the collectors of a region equal shares.

# Only the leader applies the log

## Problem

`deep` has a target of 80,000 reports per CPU-second with a reveal lag p99 of 3 s. Over half of [its CPU](deep-cost.md#release-03) is in the replica
threads, because all three replicas store, read back and open each sealed layer. The alternative had only been estimated.

## The alternative

`experiments/checkpoint-shipping.patch` applies to `a87cdd6`. While a shard's intake is open, its followers persist the log and do not apply it.

- A file's ID starts with the term of the leader that wrote it, so an ID names the same content on every replica.
- The leader announces each checkpoint. A follower downloads the files that it lacks, and replaces its manifest once its own log has reached that index.
- A new leader opens its last checkpoint and replays the log. Collectors read revealed keys only from leaders.
- After the intake has closed, every replica applies the rest and writes its own result file.

## Measurement

`asterism benchmark --workload deep --reports 10000000 --batch-size 1000 --randomness keyed-hash --seed 1 --set cluster.transfer_rate_mib_per_s=2000`, with
three nodes and the clients on [one VM with 8 vCPUs](deep-cost.md#release-03), whose disk does not hold 20 M reports three times. The designs alternated, and every run passed verification.

| | Every replica applies | The leader ships checkpoints | Ratio of medians |
|---|---|---|---|
| **Closed loop**: reports per server CPU-second | 39,598 / 43,217 / 44,012 | 51,832 / 57,947 / 51,464 | 1.20 |
| Reveal lag p99, s | 9.2 / 7.9 / 9.5 | 6.6 / 6.4 / 6.3 | 0.69 |
| Highest RSS, MiB | 1,785 / 1,760 / 1,797 | 1,063 / 1,097 / 1,082 | 0.61 |
| Highest disk use at the end, MiB | 5,466 / 5,414 / 5,398 | 6,886 / 6,957 / 6,741 | 1.27 |
| **`--rate 150000 --fault kill`**: reports per server CPU-second | 65,287 / 71,526 / 64,998 | 59,563 / 67,155 / 70,872 | 1.03 |
| Acknowledgement p99, ms | 1,602 / 462 / 504 | 1,185 / 237 / 463 | 0.92 |
| Slowest acknowledgement, ms | 4,624 / 956 / 1,158 | 3,596 / 732 / 1,074 | 0.93 |
| Reveal lag p99, s | 2.8 / 1.4 / 1.9 | 4.1 / 3.7 / 4.6 | 2.15 |

Twenty minutes before the closed-loop runs, the same VM was faster: one run of the patch gave 88,905, and the next three without it 64,313, 69,594 and 68,148.
In a profile of that run's last seconds, the replica threads were 20% of the CPU, the transfers' file threads 15%, and the node threads, which encrypt the transfers, 40%.

## Why it is not in the product

It is 17 to 34% faster in the three pairs without faults, but a failover doubles the reveal lag, past its target. It also fails tests that the product passes.
The 100 seeds of the simulation without relays pass. Seed 9 with relays never settles, and 5 of the 88 scripted cases fail:

| Case | Cause |
|---|---|
| A diverged replica disputes the close | Inherent. Followers copy the leader's state, so equal result files no longer show that three independent computations agree. |
| A slow node gives up its leaderships | The patch disables that rule, because no follower has an apply rate to compare with |
| A rebuild converges over a slow link; two recoveries from one survivor | Not diagnosed |

The first row decided it: one node's faulty memory could publish a wrong count that every replica confirms. The patch also lacks a version gate, so it
cannot take part in a rolling upgrade. The upgrade tests and `girasol` were not run on it.

## Wrong guess

The estimate saved 3.9 of 22.9 µs, a ratio of 1.2, which held. It did not foresee the lost cross-check, or that memory would fall by two fifths.

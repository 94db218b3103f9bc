# Thirty relays at ten times the peak

## Problem

In release 0.2, 30 relays, 30 replicas and 12 nodes at 900,000 reports/s had a confirmation p99 of about 2 s, against 120 ms for three of each at a tenth of the load. They delivered a third more envelopes than
were sent, and had 75% of the small cluster's reports per CPU-second. The cause of the tail was unknown. The targets are 1.5 times the small cluster's p99, no duplicate without a fault, and 90%.

## Method

Each server and each simulator had its own VM with 4 vCPUs, all AMD EPYC of family 26, model 2, with AVX-512 IFMA. The network ran through user-space tunnels on the same cores.
The settings were those of `init --hosts … --randomness-hosts … --relay-hosts … --replication-factor 3`, with `max_delay_ms = 16000` and the [address header](../docs/simulator.md#several-machines).
There was one simulator per relay, which prepared all its requests before the 60 s of load:

```sh
asterism simulate --directory cluster --path mixing --reports $((N * 1800000)) --seed 1 --partition $I/$N \
    --rate 30000 --threads 4 --start-at $UNIX_TIME --address-header x-forwarded-for --verify
```

All runs are of commit 0a8c9dc, and all were verified. Each latency is that of the worst simulator. CPU time is that of the server processes, from the first session until the verification.
The eight small clusters ran at the same time on the large one's VMs, between runs 1 and 2, with 24 of its relays' VMs as their relays.

## Results

| Run | Confirmation p50, p99, ms | Refused uploads | `duplicate` | µs per report in relays, replicas, nodes | Reports per CPU-second |
|---|---|---|---|---|---|
| 3 relays | 54, 251 | 0 | 0 | 27.8, 6.4, 13.1 | 21,100 |
| Eight clusters of 3 | 47 to 87; 96, 116, 117, 126, 190, 266, 308, 402 | 0 | 0 | 21 to 30, 5 to 6, 13 to 16 | 20,060 to 24,870 |
| 30 relays, run 1 | 86, 391 | 0 | 0 | 27.7, 6.8, 13.4 | 20,910 |
| Run 2, the same | 140, 2,075 | 1.8% | 0 | 27.5, 6.7, 13.5 | 20,960 |
| Run 3, journals on the second successor | 122, 1,548 | 0.5% | 310 | 27.6, 6.7, 13.6 | 20,860 |
| Run 4, relays on other VMs | 78, 1,497 | 0.6% | 835 | 26.0, 7.3, 13.3 | 21,470 |

The efficiency is 99% of the small clusters' median. **The tail misses its target** in every run. No session sent a hedge.

The duplicates of run 3 arose inside the cluster: the collectors acknowledged exactly 54,000,000 reports, so no relay delivered one twice. A collector hedges a slow intake on a second shard, which would explain them,
but it has no counter for that. The counters of run 4 were last sampled before its end.

## The cause of the tail

It is not the simulators: in run 2 their p99 ranged only from 1,977 to 2,075 ms, and their start delay had a p99 of at most 43 ms. It is not the servers' CPU either: no relay used more than 1.2 cores, and no node more than 1.1.

Two relays of that run had 1,400 and 1,700 connections open on average, and most others 100 to 200. Those two VMs lost 0.35 and 0.62 cores to their hosts (steal time), and retransmitted 20 to 30 times as many
segments as the median relay. During the load, each relay's VM timed a TCP connect to other relays, which only the kernels and the tunnels serve:

| Median in ms, run 2 | To its first successor | To its second | To an unrelated relay | TLS handshake with its own relay, on loopback |
|---|---|---|---|---|
| All relays | 8 | 7 | 7 | 17 |
| The two slow ones | 78, 118 | 27, 47 | 9, 14 | 20, 21 |

So the queue was in the tunnel to the successor. A relay sends it every upload twice, in a journal and in a segment, which is 200 Mbit/s. In a small cluster, BBR estimated 200 to 480 Mbit/s for one relay's connections to its peers.

Nothing in this grows with the cluster. But one relay of 30 has 3% of the sessions, so the p99 is that of the worst VM, and in three of four runs one was that slow. The small clusters vary in the same way.

Two rules of the spool turn a slow link into 2 s:

- A relay refuses uploads only once 8 MiB wait. On a slow link an upload then waits for two commits of that size. A slow *disk* moves clients to other relays much earlier.
- After 150 ms, a commit goes to the second successor too, with all of the journal that this one lacks. That adds traffic to a VM whose network is the bottleneck.

## What did not help

- **Journals on the second successor, and segments on the first** (run 3; `.rev()` on the candidates in `Journal::send_to_next_successor`). The guess was that the limit is per link. The slow VMs then had queues to both successors. It was not adopted.
- **Selecting the VMs** (run 4). The relays moved to the 30 of 102 VMs with the least steal time in runs 1 to 3. Steal time moves within minutes: one of them then lost 0.28 cores, and had 1,400 connections open.

**Not tried:** refusing by the queue's age instead of its size. That should bound the tail, but when all relays are slow it lowers their throughput, and a client that three relays refuse waits 30 to 150 s.

## Summary for release 0.3.0

Ten times the relays and replicas, with four times the nodes, carry ten times the load at the same cost per report. **The tail misses its target** of 1.5 times the small cluster's.

| Median (range) | 3 relays, 3 replicas, 3 nodes; 9 runs | 30, 30 and 12; 3 runs |
|---|---|---|
| Reports/s | 90,000 | 900,000 |
| Reports per server CPU-second | 21,100 (20,060 to 24,870) | 20,960 (20,910 to 21,470) |
| Confirmation p50 in ms | 57 (47 to 87) | 86 (78 to 140) |
| Confirmation p99 in ms | 190 (96 to 402) | 1,497 (391 to 2,075) |

The p99 is that of the slowest relay. In that release, a relay whose network could not carry its copies kept its share of the clients. It now [refuses them](../docs/relay.md#copies).

These are verified runs of commit `0a8c9dc`, with 60 s of `girasol` and a `max_delay` of 16 s. Each server shared a VM of that type, with 4 cores, only with its tunnels.

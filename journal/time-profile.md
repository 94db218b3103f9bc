# Where the time goes at full size

## Question

At 450,000 reports/s in three regions, up to 150 ms apart, which phase is furthest from the hardware's limit, and do its machines compute, send, write or wait?
One machine cannot answer that: the servers need about 30 cores, the clients as many, and the report log a store at a distance.

## Method

46 VMs with AMD EPYC processors (family 25, AVX-512 IFMA) were in three regions, with round trips of 80 ms (a to b), 120 ms (a to c) and 150 ms (b to c). Each region had 5 relays, 3 nodes,
2 randomness replicas and 5 simulators, each on 4 cores. The report log was in SeaweedFS, on 8 cores in region a. The network ran through user-space tunnels on the same cores.
The settings were those of `init --hosts … --zones a,b,c --relay-zones a,b,c --replication-factor 3`, with `max_delay_ms = 16000` and the [address header](../docs/simulator.md#several-machines).
The workload is `girasol`, for 60 s from a cold epoch. Each client picks a random relay in any region.

```sh
asterism simulate --directory cluster --path mixing --reports 27000000 --seed $SEED --partition $I/15 --rate 30000 --threads 4 \
    --start-at $UNIX_TIME --address-header x-forwarded-for --verify --json > simulator.json
python3 experiments/time_profile/sample.py relay $PROCESS_ID http://127.0.0.1:7401/metrics > samples.jsonl   # on each machine
python3 experiments/time_profile/summarize.py */samples.jsonl */simulator.json
```

A machine has finished a phase at 99% of its work. The shares of time come from the kernel's counters, from the start until 90% of a role's machines have finished.
*Computing* is the server's user time. *Sending* is its kernel time, which includes its file system calls, plus the machine's other work, which is mostly the tunnels.
*Stolen* is the time that a runnable core waited for its host.

## The limit

| Bound | Count | Result |
|---|---|---|
| The job | 60 s of arrivals, 16 s of mixing delay, and 0.5 s for the log and a commit across regions | **76.5 s** |
| Processors | 27 million reports at the floor of 19 µs, on 120 server cores | 4.3 s |
| A confirmation | 4 round trips to a relay (TCP, TLS, configuration, upload), and one from it to the nearest other region | **400 ms** at the median, 720 ms at most |

## Before the work: commit c0162eac

One run, which verified. **99% of the reports were counted after 120 s, and all within 256 s, against the limit of 76.5 s.**

| Phase | Machines | Half, 90%, last, in s | Limit | Computing | Sending | Disk | Stolen | Waiting | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Evaluate | 6 replicas | 59, 60, 60 | 60 | 11% | 6% | 0% | 14% | 69% | Arrivals | No tail |
| Store | 15 relays | 61, 62, 62 | 60.5 | | | | | | The peer's answer to the one commit in flight | Refusals; see below |
| Deliver | 15 relays | 116, 122, 123 | 76 | 8% | 19% | 1% | 11% | 62% | The collectors' verdicts | It had 10% more work |
| Log and commit | 9 nodes | 120, 120, 120 | 76.5 | 9% | 12% | 1% | 12% | 66% | The store's answer to the one write in flight | All waited for region c |
| | The store | | | 10% | 9% | 0% | 5% | 76% | The nodes | |

The relays' shares cover both of their phases.

| Request | Median | Slowest 1% | Limit |
|---|---|---|---|
| Confirmation | 792 ms | 36 s | 400 and 720 ms |
| Evaluation | 154 ms | 554 ms | 82 and 152 ms |

Half of the reports were confirmed after 32 s, 90% after 56 s, 99% after 62 s and the last after 203 s. The servers used 58.6 µs per report: relays 31.9, replicas 7.2 and nodes 19.5.

**The machines mostly waited, so their coordination has to change.**

- Each collector committed 29,700 reports/s and logged 9.4 MB/s, in every region. Its batches took 0.34 s in region a, 0.70 s in b and 0.95 s in c. Relays use the collectors in turn and wait for a
  whole step, so region c set everybody's rate. A second test with direct batches isolated the cause: with a backlog of 600 MB, a node in region b or c wrote 10 MB/s to the store, and one in region a 26 MB/s.
  The log's one write at a time therefore capped the cluster at 270,000 reports/s. No earlier profile showed that, because all had the log on a local disk.
- The relays refused 3.3% of the requests while their cores were mostly idle. A client that three relays refuse waits 30 to 150 s, which is the whole tail. The two relays with the most stolen time refused the most.
- 1.7% of the reports arrived at a second shard as duplicates, because a collector hedges a batch that is slow by the standard of one region.

## With pipelines and parallel streams: commit a9fe07a7

These two runs also had the relays' connection pool of b59f7634. Their VMs had no IFMA. Both were stopped before the verification, while a few hundred or thousand reports still waited in the delay for repeats.

**The steady state kept up.** From the 25th second, the relays refused nothing, the nodes committed 450,000 reports/s with no duplicate, and the log had no backlog.

**The bottleneck moved to the epoch's first day,** which is the first 9 s of this workload. Every prefix then needs an evaluation, and the six replicas had no idle time at 200,000 evaluations/s each.
Their goodput then fell to 95,000: refused clients went to the replicas directly, and each replica dropped up to 4,000 such connections per second. 3% of the reports ended in the clients' backoff of 30 to 150 s.

In the second run, all 10 servers of region c were cut off after 30 s. The other relays refused next to nothing, and 1% of the reports were delivered twice. The confirmations fell to 260,000/s and were back at 440,000/s after 50 s.
A third of the clients first waited 3 s for a dead relay, and a ninth for two. After 7 minutes, the nodes had accepted 31,480,100 of 31,500,000 reports, and 20,076 envelopes waited in the delay for repeats.

## After the work: commit 0cbcde47

One run, which verified. **99% of the reports were counted after 74 s, and all after 80 s, against the limit of 76.5 s.** Its VMs were of family 26 with IFMA, which is faster than family 25,
so its CPU figures do not compare with the first table. The first run's machines were not short of CPU, though.

| Phase | Machines | Half, 90%, last, in s | Limit | Computing | Sending | Disk | Stolen | Waiting | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Evaluate | 6 replicas | 59, 60, 60 | 60 | 7% | 3% | 0% | 2% | 89% | Arrivals | No tail |
| Store | 15 relays | 61, 61, 61 | 60.5 | | | | | | Arrivals | No tail |
| Deliver | 15 relays | 74, 75, 75 | 76 | 8% | 28% | 3% | 10% | 52% | The mixing delay | It had 7% more work |
| Log and commit | 9 nodes | 74, 75, 75 | 76.5 | 11% | 12% | 1% | 4% | 73% | Deliveries | It had 6% more work |
| | The store | | | 14% | 15% | 0% | 9% | 62% | The nodes | |

The phases end before their limits because the last percent of the envelopes is spread over the delay's last seconds.

| Request | Median | Slowest 1% | Limit |
|---|---|---|---|
| Confirmation | 681 ms | 1,706 ms | 400 and 720 ms |
| Evaluation | 106 ms | 224 ms | 82 and 152 ms |

The last report was confirmed after 62 s, and none was a duplicate. The servers used 37.5 µs per report: relays 20.3, replicas 4.1 and nodes 13.1. Relays sent 1,030 B per report instead of 1,780.

One relay's VM lost 46% of its time to its host. That relay refused most uploads and stored a seventh of its share. The others took its clients, so it caused no tail in any phase.

## What stands in the way

- **The job is within 5% of its limit,** which the arrivals and the mixing delay set. A higher rate would test more, and was not run.
- **A confirmation takes 1.7 times its limit at the median, and 2.4 times at the slowest percent.** Its parts were not timed. 6% of the sessions were first refused by the slow relay and repeated all round trips at another.
  The relays also pace handshakes and commits, by up to about 40 ms in all. A client picks a relay in any region, and one in its own would save four of the five long round trips.
- **The cost is twice its floor** of 19 µs, which is an estimate for another processor. The [relays' profile](client-path.md#the-wrong-guess-and-what-remains) is flat, and the [IFMA ladder](limb-formats.md) is at 94% of its ports' limit, so that floor is probably too low.
- The workload `catalog`, the loss of a region on this commit, and the production delay have not run at this size.

## The workload `catalog`

**Question.** Do the cost per report and the tail hold at 450,000 `catalog` reports/s in three regions, through the loss of one? The replicas alone need 30 to 70 cores, so one machine cannot answer that.

**Method.** 52 VMs with AMD EPYC processors (family 26, IFMA), at the same distances. Each region had 5 relays, 3 nodes and 4 replicas on 8 cores each, and 5 simulators on 4. The cluster had the three schedules of `catalog`.
The load lasted 120 s. After 38 s, all 12 servers of region c were cut off, and its clients went on. Clients start at a relay of their own region, as with geographic DNS whose names outlive a relay by 30 s.

```sh
asterism simulate --directory cluster --workload catalog --reports 54000000 --seed $SEED --partition $I/15 --rate 30000 --threads 4 \
    --start-at $UNIX_TIME --geographic-dns --address-header x-forwarded-for --stall-timeout-s 400 --verify --json
```

The limit is 120 s of arrivals, 16 s of mixing delay and 0.5 s for a commit, or **136.5 s**. A confirmation from a near relay needs one round trip to another region, 80 to 120 ms.

### Commit 5bda4ac5

One run. **All 54 million reports counted exactly, without a mark, but the tail missed its target of 1 s by two orders of magnitude.** 99% were confirmed after 142 s and the last after 270 s. The repeats left the relays within 570 s.

| Phase | Machines | Half, 90%, last, in s | Limit | Computing | Sending | Disk | Stolen | Waiting | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Evaluate | 12 replicas | 127, 142, 143 | 120 | 24% | 4% | 0% | 5% | 67% | Arrivals | Clients' backoff |
| Store | 15 relays | 149, 174, 186 | 120.1 | | | | | | Clients that it had refused | Its VM lost half of its time to its host |
| Deliver | 15 relays | 160, 188, 202 | 136 | 4% | 12% | 1% | 9% | 74% | The mixing delay | The same relay |
| Log and commit | 9 nodes | 161, 176, 176 | 136.5 | 7% | 8% | 1% | 4% | 80% | Deliveries | No tail |

The shares include region c's idle time after its loss.

| Confirmation | Median | Slowest 1%, in the best and the worst simulator |
|---|---|---|
| The first 10 s | 430 ms | 0.4 to 3.1 s |
| 20 to 30 s, before the loss | 462 ms | 0.8 to 167 s |
| 60 to 70 s after the loss | 262 ms | 0.5 to 4.7 s |

The machines mostly waited. Idle relays refused 5% of the requests, in bursts of seconds, and a client that three relays refuse waits 30 to 150 s.
The simulators were short of time too: their preparation took 126 of 130 s, and those of region c sent 1% of their sessions 12 s late.

The servers used 112 µs per report: relays 26, replicas 63 and nodes 23. So for `catalog` the evaluations are over half of the cost, and [two fifths of them are padding](schedules.md#evaluations).

**The rebuild.** All nine nodes were then erased. From the start of `recover`, the three epochs were readable after 101 s, and verified again. The nodes used 984 CPU-seconds, and at most 3.7 GB each with a memory budget of 8 GiB.

### Commit 361755d2

The relays now [shed load later at a distance, leave a slow peer sooner and queue more](packet-loss.md). One run, which verified without a mark. Its simulators had 6 cores, and its relays' VMs lost less time to their hosts (5% against 9%), so not all of the gain is the change's.
**99% of the reports were confirmed after 120 s and counted after 134 s, against the limit of 136.5 s.** The last was confirmed after 216 s, and the repeats left the relays within 400 s.

| Phase | Machines | Half, 90%, last, in s | Limit | Computing | Sending | Disk | Stolen | Waiting | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Evaluate | 12 replicas | 119, 120, 120 | 120 | 25% | 3% | 0% | 6% | 66% | Arrivals | No tail |
| Store | 15 relays | 120, 120, 120 | 120.1 | | | | | | Arrivals | No tail |
| Deliver | 15 relays | 134, 134, 134 | 136 | 4% | 15% | 1% | 5% | 75% | The mixing delay | No tail |
| Log and commit | 9 nodes | 133, 134, 134 | 136.5 | 7% | 7% | 0% | 4% | 82% | Deliveries | No tail |

| Confirmation, in ms | Median | p99 of region a's clients | Region b's | Region c's |
|---|---|---|---|---|
| The first 10 s | 377 | 641 | 1,029 | 958 |
| 20 to 30 s, before the loss | 226 | 280 | 516 | 485 |
| 2 to 12 s after the loss | 367 | 2,796 | 67,371 | 156,107 |
| 12 to 32 s after it, while DNS still names the dead relays | 260 and 232 | 890 | 679 | 4,014 |
| 62 to 72 s after it | 231 | 474 | 371 | 1,051 |
| 72 to 82 s after it | 225 | 374 | 411 | 810 |

Each p99 is that of the region's worst simulator. The servers used 90 µs per report: relays 20, replicas 55 and nodes 15.

### What stands in the way

- **The seconds after a region's loss.** Every relay whose copies went to that region must notice it and change its peer. The relays refused 36,000 requests in those 10 s, and next to none otherwise. A client that three relays refuse waits 30 to 150 s.
- **The lost region's clients** stay near the target of 1 s. Their four round trips of 120 ms to the next region, and its relay's 80 ms to a peer, are 560 ms.
- The first 10 s are slower everywhere. That was not diagnosed.
- Not run: a small cluster on the same processors for the cost per report, a higher rate, the production delay, and the time until a value appears. The relays' backlog stayed below 20 s of traffic.

## A destroyed region, and a small cluster beside it

**Question.** Do the relays' new rules for a silent peer end the tail of minutes after a region's loss? Does a report cost as much as in a cluster of a fifth of the size, on the same processors? And do values appear in time throughout?

**Method.** As for `catalog` above, at commit 9c1ede36, with `--threads 6 --reveal-lag`. Twelve more VMs ran a small cluster at the same time, with one relay, replica, node and simulator per region, and without a fault.
The processors were of family 25 with IFMA, which is slower than the family 26 above, and the relays' VMs lost 20% of their time to their hosts instead of 5%. After 44 s, region c's 12 servers were cut off, and 3 s later destroyed with their disks.

One run. **All 54 million reports counted exactly, without a mark. 99% were confirmed after 120 s and counted after 134 s, against the limit of 136.5 s.** The last was confirmed after 259 s.

| Phase | Machines | Half, 90%, last, in s | Limit | Computing | Sending | Disk | Stolen | Waiting | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Evaluate | 12 replicas | 120, 120, 120 | 120 | 55% | 4% | 0% | 8% | 33% | Arrivals | No tail |
| Store | 15 relays | 120, 121, 121 | 120.1 | | | | | | Arrivals | No tail |
| Deliver | 15 relays | 134, 136, 136 | 136 | 7% | 21% | 2% | 20% | 51% | The mixing delay | No tail |
| Log and commit | 9 nodes | 133, 134, 134 | 136.5 | 15% | 14% | 1% | 14% | 57% | Deliveries | No tail |

Region c's machines count only until their loss.

| Confirmation p99, in ms | Region a's clients | Region b's | Region c's | The small cluster's |
|---|---|---|---|---|
| The first 10 s | 1,545 | 2,762 | 1,769 | 2,021 |
| 20 to 30 s | 1,505 | 1,228 | 399 | 392 |
| 30 to 40 s | 657 | 550 | 490 | 772 |
| 40 to 50 s, with the loss | 4,024 | 2,922 | 154,664 | 245 |
| 50 to 60 s | 3,471 | 3,467 | 129,761 | 191 |
| 80 to 90 s | 8,204 | 6,938 | 8,757 | 325 |
| 110 to 120 s, which is 66 s after the loss | 2,363 | 419 | 2,598 | 281 |

| µs per report in the first 140 s | Relays | Replicas | Nodes | Sum |
|---|---|---|---|---|
| 450,000 reports/s | 28 | 97 | 26 | 151 |
| 90,000 reports/s | 21 | 105 | 34 | 160 |

- **The surviving regions' tail of a minute is gone:** 4 s during the loss, against 67 s before. The lost region's is not. Its median then was 4 s, since a client first waits for a dead relay, and over 1% of its sessions still ended in the backoff of 30 to 150 s.
- **The target of 1 s is missed before and after the loss.** Region a then had two thirds of the clients, and its replicas used about 20 of their 32 cores. Four of its five relays refused 24,000 to 76,000 requests each.
  The one that we inspected gave the reason `slower_than_neighbors` for 94% of them. That rule is meant for one slow link, and here probably moved clients between relays whose hosts were all slow. We had no time to test that.
- **Values appeared within 298 s,** against 21 s in the small cluster. The simulators' medians ranged from 42 to 207 s, which we did not diagnose. The figure is an upper bound, and may include their queries to destroyed nodes.
  About 90,000 envelopes waited in the delay for repeats, which is up to 320 s here but 17 hours in production. A value that needs one of those is late by that much.
- The store's disk of 23 GB was full after about 150 s, because both clusters shared it. The nodes reported the outage, and went on with the last reports.

# Large batches wait for their keys in a cold start

## Problem

At the start of an epoch no collector has a key. Each shard admitted 32 MiB of whole reports, and each of those then passed through
one shard per layer. On 96 machines the rate took 10 s to recover. With `hot`, 7 million reports queued for the same three shards,
and the counts were complete 79 s after the last acknowledgement.

## Options

| Option | Result |
|---|---|
| Poll the key feed faster | Not built. A reveal needs five exchanges, about a second, and the backlog fills within that time. |
| Intake shards learn common keys and open their queued layers | Not built. It needs replicated keys and a new log entry, and the whole reports are still logged three times. |
| Lower the backlog limit, or slow down all batches | Not built. One sender of a tag that never reveals could slow down every other. |
| A batch waits if it needs keys that are about to be revealed | Chosen |

A collector counts the sealed layers that it sends per tag, in 4,096 majority-vote slots. At the threshold the tag's key is *pending*
for 3 s. A batch waits while 8 of its first 64 reports need pending keys, and triggers the feed meanwhile. Single reports never wait:
a reveal takes far longer than their latency target, and at their rate the backlog is small.

Only a submitter's batch waits, because the wait [shows whether a value is revealed](response-timing.md).

## Measurements

20 million `hot` reports in batches of 1,000 on 48 one-core virtual machines, one run each:

| | Acknowledged in the first 10 s | Counts verified after |
|---|---|---|
| Without the wait | 8.3 M | Not within the run's limit of about 35 s |
| With it, counting only layers with a share | 20 M | 19.7 s |

Counting only shares was a wrong guess. `hot` clients send shares only in their first report, so inner keys never became pending,
and 2.6 million reports still went sealed. Counting every layer then stalled a rehearsal for the whole 3 s: batches without shares
had overtaken those with the shares, which then waited for their own reveal. So a batch with a share does not wait until the collector
has sent a threshold of shares. [Sizing](../docs/sizing.md) has the result.

Counting every layer also leaked. A client could send layers with a guessed tag until its batches waited, and infer from their
number how many others had sent. Now only a tag that repeats within 64 reports of one batch is counted. The figures above predate that rule.

The wait needs reveals to take less than 3 s. With 24 nodes on six cores that compilers also used, they once took 10 s, and it gained nothing.

`hot` on three nodes later stalled for the whole timeout in every run, but not with one generator thread. Chunks without shares
seal faster, so they occupied all of the simulator's connections before any share was sent. Real clients cannot reorder their reports
like that, so the simulator now queues its first chunk first. The slowest acknowledgement fell from 3.2 and 3.6 s to 0.44, 0.23 and 0.22 s.
The runs on separate machines predate this.

## Ten times the peak

The targets for 900,000 `girasol` reports/s from an empty epoch, with a node killed, are a p99 of 50 ms and a maximum of 250 ms. With batches, all latencies above 62 ms were
in the first second, and the collectors with the most waits had the highest. At that rate the wait protects no shard.

| A key becomes pending after | Result |
|---|---|
| 1,024 layers instead of the threshold | On 96 saturated nodes, 13% fewer reports in the first 30 s (not verified) |
| The threshold of layers within 50 ms | Chosen, because the danger to a shard is a tag's rate. We expected saturated collectors to keep their waits, but those of 2 cores keep only a third, and lose as much: about 3 s of ingestion, once per epoch. |

Three nodes on one machine lost nothing measurable: 166, 200 and 239 thousand reports per CPU-second before, and 197, 203 and 232 after, in alternating runs of 10 M reports.

28 nodes had 4 cores each, and 27 of their machines ran a simulator with `--rate 33334 --threads 2` for 50 s. The other node was killed halfway. Each row is one verified
run, and gives the median and the worst of the simulators in ms. "Before" is 7c51ee8 with the export change of 3cebb03, and "after" is a2f8afb.

| Batch size | | Machines | p99 | Maximum |
|---|---|---|---|---|
| 1,000 | Before; five simulators started 1 s early | A | 29, 79 | 138, 529 |
| | Before | B | 33, 111 | 235, 516 |
| | After | B | 36, **66** | 105, **301** |
| 50, which never waits | Before; starts up to 1.5 s apart | A | 31, 126 | 96, 387 |
| 1, which never waits | Before | A | 433, 833 | 509, 915 |
| | After | B | **264, 472** | **375, 564** |

With batches, 25 of 27 simulators now meet the p99 and 26 the maximum, and no request took over 55 ms after the first second, the kill included.

Single reports still miss both targets. Of the median p99 of 264 ms, about 227 passed before the simulator sent the request. The simulator and the node share a machine, which was 85 to 90% busy
for the first 1.5 s. In the first half second, the kernel spent 1.1 of the 4 cores on zeroing new pages, mostly for the node, and 24,000 of the first second's 33,000 reports were acknowledged.
Touching the heap at startup might avoid that, and was not tried. At the kill, the maximum was 404 ms.

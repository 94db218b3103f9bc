# The write path of the report log

## Problem

The nodes alone cannot tell an intact old disk from a current one, and the loss of a majority ended the epoch. A record outside the nodes answers both, but only if it has
every counted report, and if its own outage neither stops the cluster nor passes for a complete log.

## The order: admit, log, commit, acknowledge

| Option | Assessment |
|---|---|
| Log after the commit, or beside it | It saves a write's latency. But a published count can then include a report that the log lacks, so a rebuild lowers it. |
| Log every request, then admit | Without a quorum, each retry of a relay adds another copy of its backlog. And a refused report would be counted by the next replay. |
| Admit, log, commit | Chosen. A logged report whose commit fails gets "unknown outcome", whatever the router's reason was. |

The writer is a deterministic component of the node, in front of the router, so the simulation runs it unchanged. It hands the driver a closure that encrypts the object, which keeps that work off the consensus thread.

The log has the reports as received. A form with opened layers would be about a sixth of the size, but its size would depend on whether a value is revealed, and with it the time of a
[response](response-timing.md). It would also name rows by numbers that a rebuild assigns anew.

## One write at a time

Concurrent writes would leave holes after a failure, and a reader could not tell a hole from a loss. With one write in flight, the intakes that arrive meanwhile form the next object, which is also the group commit.
An object takes up to 4 MiB. The estimate that a distant store would so take 40 MB/s from each collector was wrong: [it took 10 MB/s](time-profile.md) at a round trip of 80 or 120 ms.
A write needs one or two round trips for its TCP window, and the check of the markers another.

| Option for a distant store | Assessment |
|---|---|
| Larger objects | The kernel's send buffer of 4 MiB still allows only one such window per round trip, and each report waits longer. |
| Several writes in flight in one stream | A failure leaves holes, which changes the scan, the summary and the gap's rules. |
| Several streams per writer | Chosen, because readers already handle any number of streams. An intake goes to the first stream behind whose write less than 1 MiB waits, up to 8 streams. |

The backlog counts as waiting, so an outage spreads it over the same 8 streams, which are uploaded at once. With one stream, a distant collector above 10 MB/s would never have caught up.

The first design listed only new positions in each object. A check would then read the whole log, 2.5 TB. The summary is therefore cumulative: the highest index per shard and timeline, and the ranges of
objects without a position. A scan finds each stream's last object by bisection; its test needs under 60 requests for 7 streams of up to 20,000 objects.

### The number of objects

The collector submits an intake every 8 ms, so a fast directory would get 125 files per second, or 75 million per collector and week.

| Option | Assessment |
|---|---|
| A fixed interval of 20 ms | Still 30 million. The node's timers have a resolution of 50 ms, so a client that sends one report after another would wait that long for each. |
| Appending to a file | S3 has no append, and two layouts would need two readers. |
| No delay for the first 36,000 objects, then 10 per second; 4 per second for relays; none for a full MiB | Chosen: at most 6 million per week at a low rate. **A benchmark of under 5 minutes on the direct path measures only the burst.** |

The last 3 hexadecimal digits of a sequence are the file name, so a page of a directory's listing sorts at most 4,096 names.

## An outage

An intake leaves the store's path after half of its timeout, which covers a store that hangs as well as one that fails. The gap is a flag in the stream's record, with a revision. Without the revision,
a delayed "gap closed" could commit after the writer had seen an earlier "gap open", and had acknowledged on the strength of it.

**Catching up.** The local disk takes objects faster than a bucket does, so an upload in order would never reach the end. Moving the live traffic to a new stream fixes that, but a slow store then creates a stream
and a record every few seconds. Instead the backlog gets one object per 250 ms, and the upload gains on it whenever a write takes less.

**A restart leaves the gap open.** The new process uploads what it finds. It must not close the gap: a rolled-back disk has a prefix of the backlog and looks the same, and the log would pass for complete.

| Option | Assessment |
|---|---|
| Close the gap if the disk seems current | A rollback without a trace turns a marked loss into a silent one. |
| Commit each backlog object's sequence to the metadata | Exact. But that is 4 versions per second and collector, each of which every node saves, and no report is acknowledged without the metadata's majority. |
| Carry the sequence in the shard's entry | Exact, and it would also remove the 30 s lag of the recorded length. It changes the shards' state, and was not built. |
| Leave the gap open | Chosen. It costs a mark only if the same epoch is also rebuilt. |

## A gap without an outage

At first an intake left the store's path after half of its timeout, also if an election had used up that time before the write began. The stream then waited for a gap record, although the store was up.
Without the metadata's majority that record never committed, so `test_reports_are_acknowledged_without_a_metadata_majority` saw no acknowledgement for 120 s.
If it did commit, a power loss left the gap open, and `test_majority_loss_and_return[5]` waited for witnesses that the log could have replaced.

Now each write gets 400 ms of its own, and is repeated after 3 s if its gap has not committed. Both times count ticks, because a paused process otherwise blames the store for its own pause.
The simulation no longer excuses any mark by a gap in a run without an outage.

The first attempt was held back by two failures, and neither was its fault:

- `--store-outages 2` showed a stopped epoch. Two directories had moved while the third disk was erased, and the store was down for all of a later epoch, which no node created. That equals old copies whose witness
  served that epoch, so the mark is right. The mark of a skipped epoch is a stopped record, which the check allowed only without a log.
- A stall that was pinned to seed 26 disappeared. It was listed as a wait for a running node, which was a wrong guess. A replica that is behind checks at each message that the record of its unwitnessed vote is saved.
  Once the epoch had ended and the metadata knew of such a vote, each tick deleted that record as finished, so the replica dropped every message. The record now stays until the quarantine ends.
  Four scripts missed it, because a replica with a current log passes that check only once.

## Cost

Commit `be9def0e` alternated with `78918b20` (0.3.1) on an idle VM with 32 AMD EPYC vCPUs without IFMA. Each ran `asterism benchmark --reports 2400000 --rate 40000` three times with new seeds,
and every run passed verification. The log was a directory on the nodes' disk, so S3's TLS, signatures and latency are not included. The commits also differ in timelines and in other changes.

| | 0.3.1 | With the log |
|---|---|---|
| Reports per server CPU-second | 13,773; 13,355; 11,857 | 11,746; 13,208; 12,963 |
| µs per report in the nodes | 29.0; 28.2; 34.0 | 34.9; 31.1; 31.0 |
| The nodes' CPU time divided by the relays', which removes the machine's drift | 1.13; 1.06; 1.20 | 1.21; 1.17; 1.13 |
| Confirmation p99 in ms | 60.4; 61.6; 65.0 | 62.0; 60.9; 61.2 |
| Peak memory of a node in MiB | 455 to 482 | 510 to 549 |
| Bytes per report in the log | | 317.1, in about 1,000 objects |

The median is 3% lower, which is within the spread of the runs. A relay confirms before the log is written, so its latency is unchanged.

With `--measure-rebuild`, the same three runs rebuilt all three replicas at 93,059, 143,369 and 140,269 reports per CPU-second, in 2.9 to 3.9 s. The target is 150,000.

Commit `898e4f66` then alternated with 0.3.1 on the direct path, with `--path direct --workload girasol --randomness keyed-hash --batch-size 1000 --reports 8000000`. Every run passed verification,
but the VM's processors waited up to 82 s for their host, so the figures are rough.

| | 0.3.1 | With the log |
|---|---|---|
| Reports per server CPU-second | 176,367; 167,364; 229,489 | 172,340; 166,701; 130,102 |
| Acknowledgement p50 in ms, in a closed loop | 34; 77; 37 | 61; 78; 117 |
| Rebuild, reports per CPU-second, in 16 to 17 s | | 147,032; 162,338; 172,674 |

## What the libraries and stores did

From the source of `object_store` 0.14.3:

- A create-only write to a directory is an fsync of `KEY#N`, a hard link, and an fsync of the directory. If the link exists, it returns without that last fsync, so a retry after a timeout could confirm a file that is not durable. The store syncs again.
- Its deletion has no fsync, and its listing is unordered and hides `KEY#N`. A crashed writer's file would have outlived the close, so the store lists and deletes with `std::fs`. It now also writes that way, [past the page cache](node-traffic.md#cpu-time).
- It creates missing parents, which would turn a missing mount into an empty log. Each request resolves the root first.
- On S3 it reports a 409 as "already exists", although nothing was written. The store confirms with a `HEAD`.

SeaweedFS 4.18 held its second write after a start for 19 s, also with `curl`, so the tests write to it before they start. It lists the directory `a` before the file `a.1`, unlike S3; the log has no such pair of keys.

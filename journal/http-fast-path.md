# Single reports bypass hyper

## Problem

With one report per request, collector threads took 32 to 48 µs per report, and a bare hyper echo 12 to 14.
Half of that was user space, concentrated in the functions that first touch a connection's task, buffers,
shutdown token and key. A request waits about 9 ms for its commit while hundreds of others pass, so we read
the profile as two rounds of cache misses per request. The echo cycles through 100 connections without waiting.

The relays and replicas [now use this path too](client-path.md), and it performs the TLS handshakes itself.

## Choice

One task per thread owns all connections (`crates/http/src/fast_path`). It reads up to 64 requests into
one buffer, opens them together, and later writes the same response bytes to all of them. It accepts only a
`POST /v1/reports` below 8 KiB with one `Content-Length`, and rejects nothing: any other input moves the
connection to hyper for good, with its unread bytes. So there is still one implementation of HTTP's errors,
and of the header and body timeouts. Trimming the hyper path instead was not tried, because the largest
item was inside hyper's dispatcher.

## Measurements

`asterism benchmark --reports 900000 --rate 90000 --randomness keyed-hash` on an otherwise idle 32-core
AMD EPYC VM, three alternating runs. Such a short run is mostly cold start for the storage threads.

| Variant | Collector threads, µs per report | Of that, user space | Reports per server CPU-second | p50, ms |
|---|---|---|---|---|
| hyper (ca63887) | 47.6, 32.3, 35.0 | 18.5, 12.9, 14.1 | 14,402, 22,200, 20,647 | 9.0 |
| Fast path (dd8f9b8) | 23.5, 22.1, 23.4 | 4.9, 4.4, 5.1 | 27,043, 28,754, 27,182 | 9.0 |
| With 2 ms between wake-ups instead of 0.5 | 19.5, 20.4, 20.6 | 3.3, 3.5, 4.0 | 30,780, 29,596, 29,373 | 10.4 |
| With 1 ms, and threads at 75 to 90% utilization instead of 55 to 75% (chosen) | 19.8, 19.7, 19.3 | 3.1, 3.0, 3.3 | 30,477, 30,571, 31,196 | 10.2 |

The remaining 16 µs are the kernel: one `recv` and one `send` on a cold socket. On loopback the `send` also
runs the client's receive path and wakes its thread.

## io_uring helps only the sends

A C program imitated one collector thread at 30,000 requests per second, with six client threads, a read every millisecond
and responses every 8 ms. These are medians of five runs on a shared machine, in µs per request.

| Variant | Receiving | Sending |
|---|---|---|
| epoll, `recv` and `send` | 2.5 | 17.8 |
| epoll, then one io_uring submission for the reads and one for the sends | 2.6 | 13.3 |
| Multishot receive with provided buffers and `DEFER_TASKRUN`; one submission for the sends | 2.4 | 12.7 |

We expected the gain from multishot receives, and there was none. The sends gain mostly because a client that one of them wakes
can no longer preempt the thread after each call. So only the responses of a commit go through io_uring (`batch_sender.rs`), as a
synchronous batch. Where the kernel or a sandbox refuses it, they are plain writes.

Runs of the real cluster on the shared machine differed by more than any single change, so the three nodes of one run each got their
own variant (900,000 reports at 90,000/s; three times a node's CPU, in µs per report):

| Change | Threads | Without | With | Outcome |
|---|---|---|---|---|
| Sends through io_uring | Collector | 26.3, 21.8 | 24.6, 20.3 | Built |
| Responses sorted by the client's CPU (`SO_INCOMING_CPU`), which saved 3 µs in the C program | Collector | 24.6, 20.3 | 25.3, 20.5 | Dropped |
| The connection's thread submits the intake, not the main runtime | Main runtime | 1.7, 2.0 | 0.6, 1.5 | Built |
| 2 ms between wake-ups instead of 1 | Collector | 18.3 | 17.3 | Built |
| 3 ms instead of 2 | Collector | 17.3 | 17.1 | Dropped |

The main runtime's figures compare the same node in two runs, because one node also answers the queries.

## TLS

A task performs the handshake, and then passes the socket and its rustls session to the fast path, which reads the socket at most once
per event. A connection that leaves for hyper takes its session along. With keep-alive, 200 connections per collector and 400,000
reports, collector threads took 20 µs per report against 40 through hyper. Both ran at once on the same shared cores, and the older
binary was built without cross-unit inlining, which overstates the gain.

A handshake per report cost the collector threads 660 to 720 µs, and now costs 430 to 465 (1,500 reports/s, run side by side).
The changes were measured together; the profile gave their shares:

| Cause | µs | Change |
|---|---|---|
| rcgen generates P-384 keys by default | Over 120 | P-256 |
| The key schedule of rustls's first suite uses SHA-384 | 48 | The listener prefers AES-128-GCM with SHA-256 |
| One `send` per record of the server's first flight | 69 | One vectored write |

Session tickets are no option, since they would link a client's reports. Listeners no longer issue them.

## The p99 was the descriptor table

Every run above had a p99 of 240 to 450 ms, most of it before the request was even sent. Linux doubles a
process's descriptor table on demand, and with several threads each doubling waits for an RCU grace period.
While connections cannot open, more requests queue and need more connections. `asterism` now grows the table
to 32,768 entries before it starts a thread. At 40,000 reports per second on a shared machine, the slowest
acknowledgement of the first second fell from 686 and 324 ms to 140, 173 and 36 ms.

## Overload

With one pinned core per node on a shared machine, a closed loop accepted 68,000 reports per second. Offering
270,000 for 700,000 reports gave 82,000 per second, no refusal and at most 262 MiB per node (one run). The excess
waits in the sender, since a connection has one request in progress and a refusal would cost the same system calls.

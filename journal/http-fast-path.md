# Single reports bypass hyper

## Problem

With one report per request, collector threads took 32 to 48 µs per report, and a bare hyper echo 12 to 14.
Half of that was user space, concentrated in the functions that first touch a connection's task, buffers,
shutdown token and key. A request waits about 9 ms for its commit while hundreds of others pass, so we read
the profile as two rounds of cache misses per request. The echo cycles through 100 connections without waiting.

## Choice

One task per thread owns all plain connections (`crates/http/src/fast_path`). It reads up to 64 requests into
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
runs the client's receive path and wakes its thread. TLS connections gain nothing from the fast path.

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

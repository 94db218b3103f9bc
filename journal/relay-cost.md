# The relay's cost per session

## Problem

Relays took 41 µs per report, over half of the whole path, and the target needs about 26. Their connection path had never been profiled.

## Method

The VM has 8 vCPUs, and its speed varies by a third between runs. So the three relays of *one* run each got another variant: `--server-binary` was a script that
selects the program by its configuration's path. A gain below compares two relays of one verified `asterism benchmark --reports 800000 --rate 40000`. Equal variants differ by 1 to 3%.

On loopback, clients that start together stay together, which flatters any batching. *Dispersed* marks runs whose simulator waited a random 20 to 80 ms before each request and before the close.

## Profile

A session of e72ae1f took 26 system calls, 3 context switches, 3 wake-ups of other threads, 9 packets, half a disk request and almost no page faults. No function had more than 7%.
These are the inclusive times with everything on one thread, while the VM was slow: e72ae1f then took about 1,250 µs.

| Part | µs per session | Of which |
|---|---|---|
| TLS handshake, without its system calls | 260 | X25519 70, ML-KEM 48, ECDSA 40 |
| TCP for the client: accept, 4 writes, 7 reads, close | 280 | Waking the loopback client 65 |
| Three requests: TLS records, hyper, routes, admission | 170 | The receipt's hash 11 |
| Copies to the peer, deliveries and forwarded evaluations | 85 | |
| Disk threads | 160 | Journal commits 80, reading batches 35, building segments 13 |
| Runtime and the rest | 135 | |

The first two rows are fixed while each session has a full handshake and three requests. They alone are over 40% of the old cost, and the target is 63%.

## Options

| Change | CPU time | Adopted |
|---|---|---|
| Tokio's work-stealing runtime instead of the [worker pool](collector-threads.md) | +38% | No |
| Spool, peers and forwarding on the first client thread, which serves all connections | −9% | Yes. The pool now shrinks to its mean load; bursts had kept a second thread active. |
| Accept every 6, 12 or 25 ms | −4%, −10%, −11% | |
| Accept about 8 connections at a time, after at most 20 ms | −9% dispersed | Yes |
| Then 12 and 30 ms; 16 and 40 ms | −1% dispersed; −4% | No, for latency |
| No transparent huge pages | −4%, −3%, +1% | Yes; it also saves a quarter of the memory |
| The key schedule's HMAC from the `hmac` crate | −2.5%, 0% | No: the profile showed only 10 µs (fd6a78f) |
| Fat LTO with one codegen unit | −3% | No, for build time |
| No `close_notify` after the client's close | −2% | No: TLS requires it |
| Reads of 32 KiB instead of rustls's 4; the system allocator; code in huge pages | −1% each | No |

I expected cold caches to explain most of the cost. But even 10 ms between wake-ups gained only 13% over 2 ms.

### The wake delay

The pool's 2 ms between wake-ups saved 5% before handshakes were batched. Afterwards, removing it gave −3% and −5% on loopback, but +5% dispersed, and +2% dispersed at 12,000 reports/s.
At 90,000 reports/s on an idle VM with 32 vCPUs and no IFMA, in three verified runs of 30 s each:

| | µs per report in relays | Session p50, ms | p99 | Confirmation p99 | Evaluation p99 |
|---|---|---|---|---|---|
| 2 ms | 22.8 to 24.8 | 42 to 43 | 89 to 120 | 49 to 63 | 52 to 60 |
| None (chosen) | 23.3 to 27.2 | 35 to 38 | 72 to 84 | 44 to 48 | 46 to 49 |

A saturated thread never sleeps, so the delay does not affect the capacity.

## Latency: a miss

A merged evaluation now leaves with 12 clients or 768 elements, or after 40 ms, and the replica no longer delays it by up to 8 ms. Its median at the peak is 11 ms, yet it is most of the session's tail, and the
target of 60 ms is missed. The probable cause is the workload's first day: 800 elements take one thread about 20 ms without IFMA. [Dividing them among threads](evaluation-distribution.md) later confirmed that.

Commits are at most 50 ms apart instead of 100. At 12,000 reports/s, relays with limits of 100, 50 and 30 ms took 5.14, 5.11 and 5.49 s. That understates the cost, because each also stores its predecessor's commits.

## Results

b86c6b2, built with frame pointers, alternated with e72ae1f. All runs were verified. The nodes' gain is from other changes. **Relays miss their 26 µs.**

| Build | Arguments | µs per report in relays, replicas, nodes | Confirmation and session p99, ms |
|---|---|---|---|
| e72ae1f | `--reports 2400000 --rate 40000` | 35.5, 6.9, 19.8 | 56, 77 |
| | | 38.9, 7.0, 20.8 | 58, 80 |
| b86c6b2 | The same | 29.7, 6.2, 16.1 | 61, 80 |
| | | 31.1, 6.4, 16.9 | 62, 80 |
| | | 30.3, 6.2, 16.6 | 62, 80 |
| | `--reports 360000 --rate 12000` | 47.7, 9.3, 33.5 | 75, 111 |
| | `--reports 900000 --rate 30000` | 31.5, 6.5, 21.3 | 67, 90 |
| | The same with `--relays 12 --randomness-nodes 12` | 54.1, 16.2, 23.1 | 75, 113 |

**12 relays and replicas reach 63% of the efficiency of 3 and 2; the target is 80%.** At 100 sessions a second, a relay finds little to batch within its time limits. In a profile of 12 before the
handshakes were batched, a session's commits cost over three times as much as with 3, and sleeping and waking 300 µs instead of 30. Intervals of 60 ms for handshakes and evaluations saved such a relay 21%, for up
to 100 ms of further latency.

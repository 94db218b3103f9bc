# The sessions of relays and replicas on the fast path

## Problem

A session of 25 reports cost the relays 550 µs, half of the private path. A prototype with one event loop took 342 µs, and 211 µs with every option.
The target was 250 µs. **It is missed by far: this work saves 11% of a relay, and 17 to 20% of a replica with separate operators.**

## Method

The three relays of one verified `asterism benchmark --reports 450000 --rate 30000` each ran another variant, and three runs rotated the positions.
All servers and clients shared 4 cores of a busy Emerald Rapids VM with IFMA. The same build took 470 to 650 µs in different minutes, so only the
differences within a run mean anything, and those below 2% are noise.

## Design

The collector's [fast path](http-fast-path.md) became the only one. It now performs the TLS handshakes, and passes any small `GET`, `POST` or `OPTIONS`
to the connection's service as the same `Request` that hyper would build. So the routes exist once, and Oblivious HTTP, preflights and the PROXY
protocol use it too. Other framing, pipelining, a request above 64 KiB, a stalled upload and a blocked response move the connection to hyper.
Relays and replicas offer only `http/1.1` by ALPN, so browsers take the same path as the simulator.

| Choice | Reason |
|---|---|
| The loop is a task on the thread's runtime | The spool, the peers and the forwarding share its wake-ups, which had [saved 9%](relay-cost.md) |
| Buffered rustls, fed from one `recv` into a shared buffer | In rustls 0.23 the unbuffered API also copies each record into a `Vec`, and its session cannot continue under hyper. It would save the deframer's 5 µs. |
| A busy descriptor is deregistered, and a timer polls it | The accept loop slept between batches, but each new connection still woke its thread |
| Up to 8 handshakes per round, read first and then processed | One SIMD vector computes their X25519. rustls finds each result by the client's key, and otherwise calls the library. |

## Options

The change of a relay's CPU time in each of the three runs.

| Change | Runs | Adopted |
|---|---|---|
| The fast path instead of a task and hyper per connection | −3.6%, −2.9%, −3.3%. Three earlier runs without rotation: −10%, −13%, −6%. | Yes |
| Of that, reading requests every 5 ms instead of at once | −1.7%, −1.0%, −2.0% | Yes. Clients on loopback stay together, so dispersed ones should gain more; not measured. |
| X25519 in lanes | −3.6%, −7.2%, −8.4% | Yes |
| Transcript and key schedule from `sha2` and `hmac` | +1.3%, −1.9%, −2.8% | Yes; the profile shows about 8 µs |
| **These together**, with the peer's segment built from its journal | **−9.1%, −12.7%, −11.5%** | |
| 24 clients per merged evaluation instead of 12, at 900 sessions/s per relay | −2.8%, −1.3%, +0.9%, −1.5% | Yes |
| Reading every 10 ms | −1.0%, −0.6%, +0.7% | No |
| Closing with the receipt | −1.0%, −1.4%, −1.0% | No. A session with a second upload, as for another schedule, would pay a whole handshake. |
| `TCP_DEFER_ACCEPT` | −0.6%, +1.0%, −3.0% | No: a batched accept already finds the `ClientHello` |
| `TCP_QUICKACK` off | +1.5%, +1.0%, −3.0% | No |
| Plain writes instead of io_uring | 0.0%, +1.8%, −1.4% | No |
| Holding handshakes until a vector is full | 3.5 µs in the profile, for 5 ms of median latency | No |

The generated certificate chain was already one P-256 certificate, and the flight one write.

With `--separate-operators`, a replica took 3.57 and 3.69 s against 4.31 and 4.61 s for 0.3.1 beside it, including the first changes of the curve arithmetic.

With the round's other changes until then, a relay took 642, 625 and 568 µs against 720, 713 and 643 for 0.3.1 beside it. Its peers were of that release.

**The direct path pays for this.** With single reports over TLS, a node took 4 to 7% more than the previous build beside it, in six runs that included two unrelated commits. A profile finds
3% in the collector's threads, a third of it where rustls first reads a record that was just copied into its cold buffer. Letting rustls read such sockets itself again was not tried.

## The wrong guess, and what remains

I expected the prototype's gain from the event loop. But hyper and its tasks were a small part of what the first profile had called "HTTP, routes,
Tokio": most of that is the relay's own requests to peers, replicas and collectors, which the prototype sent without HTTP or TLS.
This is a profile of 604 µs per session, taken while the VM was slow, at 400 sessions/s and with a close after the receipt:

| Part | µs | Limit |
|---|---|---|
| ECDSA, ML-KEM, X25519 | 39, 34, 22 | The libraries. The vectors are about 60% full. |
| The rest of rustls: messages, key schedule, records | 65 | Allocations and AEAD contexts, on cold caches |
| TCP for the client: accept, 5 reads, 4 writes, close | 100 | On loopback, a write also runs the client's receive path and wakes it |
| Parsing, routes and the loop | 45 | |
| The spool's intake, with the receipt's hash | 25 | |
| Requests to and from peers, replicas and collectors | 100 | Mostly a fixed cost per commit, so it falls with the rate |
| Disk threads | 106 | |
| Sleeping and waking | 27 | |

The first three rows are fixed while each session has its own connection and a full handshake, and they alone exceed the target on this machine.

## Forwarded evaluations

A relay chose the replica with the fewest of its own pending bytes, so in three regions most requests went to another region. It now smooths each
replica's latency from requests and polls. Replicas within 20 ms of the fastest share the load by pending elements, and a slower one gets requests only when those queue.

On an epoch's first day, saturated replicas in three regions lost half of their goodput. To reproduce that, two replicas shared one core with AVX2, which evaluates for 19,100
reports/s, and `--first-day` offered 27,000. This kernel has no `netem`, so the relay slept 150 ms before and after each request. These runs were stopped after 21 s, unverified.

| Relay | Reports/s from 10 to 20 s |
|---|---|
| Without the delay | 18,100 |
| A hedge after 500 ms, and a retry at another replica after each refusal | 11,500 |
| No hedge while the replica answers other requests; a connection that it sheds means 503, not 502 | 15,000 |
| Also no retry whose answer would miss the deadline (chosen) | 18,000, 18,100 |
| The same with half of the delay | 18,800; 13,300 in a run in which the replicas evaluated a third less, probably for lack of CPU |

I had suspected the handshakes of clients that turn to the replicas directly. But the replicas evaluated the same number of elements in the first four rows: the loss was answers that nobody used.
A request is also never cancelled before its connection's timeout, because a new connection to a distant replica needs five round trips, which exceeds the deadline.

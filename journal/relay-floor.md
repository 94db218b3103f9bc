# The relay's remaining cost

## Problem

A `girasol` report cost the relays 18 µs, or 450 µs per session, and the target was 11. **It is missed: these changes reach about 16 µs.** No further option that was tried or estimated reaches 9% of a relay.

## Method

Verified runs of `asterism benchmark --reports 600000 --rate 40000`, with all servers and clients on 4 cores of a busy Emerald Rapids VM. The builds had frame pointers and no LTO.
The same build took 380 to 520 µs in different minutes. So a single change was mostly measured between the three relays of one run, which differ by 1 to 2% when they are equal, or read from their profiles.
Such a run understates a gain, because each relay also stores its predecessor's commits.

Per session, 342d210f made 17 system calls, 2.4 context switches and 0.6 disk requests at 30,000 reports/s. Its 4.6 page faults were all from the first use of memory.

## Result

All three relays had the same build, and the builds alternated. The nodes were unchanged, and show the machine's speed.

| Build | µs per report in relays | In nodes | Confirmation p50 in ms | p99 |
|---|---|---|---|---|
| 342d210f | 20.7, 17.6, 18.0 | 18.9, 17.4, 17.9 | 40, 40, 39 | 77, 69, 271 |
| d811b6ef | 15.5, 15.8, 16.2 | 18.2, 17.8, 17.6 | 36, 36, 36 | 72, 77, 73 |

The machine was too busy to compare the p99. With both builds in one run, a relay saved 9%, 6% and 7% for `girasol`, 12%, 10% and 6% for `catalog` at 12,000 reports/s, and 13%, 6% and 5% with `--first-day` at 20,000.

## Changes

Each figure is from one run.

| Change | Gain per session |
|---|---|
| ML-KEM in lanes | 26 µs became 9 |
| A batch's first flights are sent after all are computed; evaluations use the connection pool instead of reqwest; the quota's tables are written at the start | 7% together. The profiles show about 7, 6 and 4 µs. |
| A busy relay does not commit the first upload of a burst alone, and waits for 20 uploads instead of 16 | 2.15 context switches became 1.8, and the median confirmation fell by 3 ms |
| The peer decrypts each commit on arrival, without a copy, and reads do not clear their buffer | 6 µs |
| Each epoch fills its own merged evaluations | 7.5% for `catalog`, whose sessions evaluate in three epochs. Their sum had counted as one full request. |
| A replica's ticks run in one blocking task | Its idle threads' 8 µs became 4 |

### ML-KEM

AWS-LC already takes its AVX2 path. Half of its time is 44 Keccak permutations, of which 10 run alone and the others four at a time. With AVX-512, eight run together, also across handshakes.
The polynomials need no batch: an NTT whose layers all have the same shuffle is 7 passes over 8 registers. Without AVX-512, or for a single handshake, the library still runs.

Nothing here decapsulates, and each secret belongs to one handshake. But a wrong noise distribution would still complete handshakes. So the tests compare about 2,800 ciphertexts byte for byte with those of the `ml-kem` crate,
let AWS-LC decapsulate, compare the refusal of each invalid coefficient with it, check the reduction and compression for all inputs, and trace the machine code for constant time.

## Rejected

| Option | Measurement |
|---|---|
| A stack of free blocks per thread in front of mimalloc (`experiments/thread-cache.patch`) | 0%, −4% and −1%. The profile had 14 µs in mimalloc's free list. I took that for the allocator's cost, but the misses probably only moved to the first use. |
| Touching the cache lines of 32 envelopes before the shuffle copies them | No change in the mixes, and 1.5 µs in the deliveries |
| ECDSA from `graviola` | 19 µs in a loop, against about 22 for AWS-LC on cold caches |
| 28 uploads per commit | 1.7 context switches instead of 1.8, for 6 ms of median confirmation |
| No commit notices, as a bound for sending fewer | About 3%. Fewer would widen the time in which [a rollback is unmarked](third-relay-as-witness.md). |

## What remains

A profile of 416 µs, taken while the VM was slow:

| Part | µs | What would reduce it |
|---|---|---|
| ECDSA, X25519, ML-KEM | 22, 16, 9 | Full vectors, about 6 µs, which would delay handshakes |
| The rest of rustls, with its hashes and records | 60 | A TLS server of our own, about 35 µs. That is not worth its risk. |
| TCP for the client | 85 | The configuration in the evaluation's response, about 25 µs with the request's other costs. It needs a new client protocol. |
| Parsing, routes and the spool's intake | 55 | The receipt's SHA-256 is 7 µs |
| Requests to and from peers, replicas and collectors | 75 | An HTTP client and server of our own, about 13 µs |
| Disk threads | 70 | Reused journal files, about 9 µs, with a new format for torn writes |
| Sleeping and waking | 20 | |

These gains are estimates. All of them together would reach about 13 µs per report. The profile is otherwise flat, and bound by cache misses, because a relay at this rate sleeps three quarters of the time.

## Memory

A relay took 500 to 750 MB at 30,000 reports/s [in three regions](time-profile.md), and 170 MB at 25,000 on one machine. Samples of 15 relays under `catalog`, which reached 1.5 GB when overloaded, showed two parts.

- **Growth to about 400 MB with few connections.** A full segment is just over 8 MiB, and counted as 16 in the buffer pool. At its limit of 128 MiB the pool freed every buffer, and the allocator kept those pages for 60 s.
  The pool now has four classes per power of two, keeps its content at the limit, and frees what was unused for 30 s. `spool_benchmark 25 90000 16`, whose three spools share one pool, went from 589, 521 and 560 MB to 388, 440 and 368.
  That this is all of the growth in three regions is an inference.
- **About 75 kB per open connection,** of which an overloaded relay had 12,000. A waiting upload exists as a request body, as the spool's batch and as a commit's pages, and the TLS session kept a buffer of its size.
  That buffer now shrinks at once, which is not measured. `max_connections` and `request_memory_mib` bound the rest.

## A test that depended on a phase

`steps_that_end_in_any_order_release_only_what_is_committed` expected a delivery within 2 s of an outage's end. With the new commit times, it meets the sender in a phase in which one refused batch pauses it for 2 s, and the test refuses a tenth of them.
In 8 of 40 seeds the first delivery then took 3.2 or 5.2 s, and in none without refusals. The test now times its fault from the first delivery.

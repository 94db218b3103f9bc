# The relay's remaining cost

## Problem

A `girasol` report cost the relays 18 µs, or 450 µs per session, and the target was 11. **It is missed.** A first pass reached about 16 µs, and a [second pass](#second-pass) saved a further 2 to 6% with IFMA and 7 to 9% with AVX2.
[What remains](#what-remains) has no option above 7% of a relay, or 3% of the whole path, that keeps the confirmation's latency.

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
| A stack of free blocks per thread in front of mimalloc | 0%, −4% and −1%. I concluded that the misses had only moved to the first use. That was noise, and the second pass adopted it. |
| Touching the cache lines of 32 envelopes before the shuffle copies them | No change in the mixes, and 1.5 µs in the deliveries |
| ECDSA from `graviola` | 19 µs in a loop, against about 22 for AWS-LC on cold caches |
| 28 uploads per commit | 1.7 context switches instead of 1.8, for 6 ms of median confirmation |
| No commit notices, as a bound for sending fewer | About 3%. Fewer would widen the time in which [a rollback is unmarked](third-relay-as-witness.md). |

## Second pass

The plan was to remove whole steps. So each step was first switched off, or replaced in the simplest way, to bound its gain (`experiments/relay-bounds.patch`).

The runs were verified, at 45,000 reports/s for 16 s on 4 cores of a busy VM, with thin LTO, 16 codegen units and frame pointers. A figure compares the CPU time of two relays of one run, unless it says otherwise.
The VM has no instruction counter. At d48cfaf7, a session took 14 system calls, of which 6 are reads. It also took 1.3 context switches, 0.34 disk requests, and 8.6 packets, including the client's acknowledgements on loopback.

| Adopted change | CPU time of a relay | Other effects |
|---|---|---|
| A stack of free blocks per thread | −3.2%, −3.4%. The allocator's 24 µs became 5, and 3 to 5 of them moved elsewhere. | Nodes: −3.5%, −1.5%, −4.1%, −7.0%, −2.0% and −0.5% with rotated positions. Two runs without rotation had +2%. |
| The uploads of one read enter the spool together | −2.6% and −4.2% with the next two rows. Each alone is within the noise. | The median confirmation fell from 38–40 ms to 23–29 |
| The receipts' index is a hash table | | |
| HKDF without the HMAC adapter of rustls | | |
| **d48cfaf7 against 4e64663c** | **−2.9%, −5.8%, −2.3%** | It includes other changes, such as the check of tokens |
| The same with `ASTERISM_CURVE_BACKEND=avx2` | −7.6%, −9.2%, −7.3% | Not measured on a processor without AVX-512 |

The first upload of a burst had started a commit that was due, and the others waited a whole interval. On loopback, the clients of one merged evaluation upload together, which magnifies that.
With 1,200 sessions/s per relay, as at the peak, commits start from their timer instead. In three alternating runs with two relays on tmpfs, the p99 was 65, 60 and 65 ms before, and 64, 129 and 72 ms after.
The machine was 15% slower in the run with 129 ms, and these separate runs showed no gain in CPU time either. So the peak has no spare latency to spend on larger batches.

| Option | CPU time of a relay | Why it is not adopted |
|---|---|---|
| No request for the configuration, as a bound for sending it with the evaluation | −7% in one separate run | The combined response would still build and encrypt the document. The client would evaluate before it knows the epoch, the metric list and whether the relay forwards. And the confirmation would include the evaluation's 25 to 50 ms. |
| No commit notices, as a bound | −4 to −5% in one separate run | As above: fewer notices detect fewer rollbacks |
| At least 75 ms between commits | −9% in one separate run | The median confirmation rose from 27 to 61 ms |
| 16 handshakes per batch, within 40 ms | −6.2%, −5.2% | At the peak's rate, the p99 was 75, 69 and 64 ms, against 65, 60 and 65 for 4e64663c |
| The close in the receipt's packet | −3.8%, −2.6% | Only the client knows whether another upload follows. On loopback, a part of the gain moves to the client, whose process then handles the reset. |
| A journal's descriptor stays open | −2.7%, −3.0% | A commit would succeed in a file that was deleted, and the last close would need a job of its own, because it can block |
| Huge pages for the whole heap, 256 MiB of it touched at the start | −4.9% over 10 s of the load | The RSS tripled. When the heap grew beyond that part in another run, the faults cost 44 µs per session. |
| Journals that are first filled with zeros; `fallocate` | In a loop of appends of 228 KiB: 293, 255 and 198 µs, and 215, 259 and 198, against 239, 253 and 251 | The zeros cost what the inode's write saves. `fallocate` moves work to a kernel thread, where it is not counted. |
| Two receipts' SHA-256 in interleaved instructions | 5.7 µs instead of 7.0 in a loop | I had expected half, from the latency of the round instruction |

Three more were bounded only by the profile. An HTTP client and server of our own, or frames, would replace 8 µs in hyper; the rest of those requests is the kernel and TLS.
The unbuffered API of rustls would save at most 3 µs of copies. Reused journal files would save the inode's writes, about 10 µs, but stale ciphertext cannot be told from a damaged commit.

The first request is already read with the client's `Finished`, accepts share the wake-up of the reads, the chain is one certificate, and no tickets are sent.

## What remains

The mean of five profiles of d48cfaf7, without page faults. At 600 sessions/s per relay, a commit has about 22 uploads, and at the peak about 30. The floor is an estimate from measured parts.

| Part | µs per session | Floor | What stands between them |
|---|---|---|---|
| ECDSA; X25519 and ML-KEM | 26; 24 | 35 | Vectors that are about two thirds full, and the library's inversion for each signature |
| TCP for the client | 72 | 52 | The configuration's request, the separate close, and 10 µs to wake the client on loopback |
| Disk threads | 55 | 40 with the next row | 22 for two journal writes with their fsyncs, and about 20 to shuffle and read envelopes that have left the caches |
| The spool's decisions and the receipt's hash | 21 | | |
| The rest of rustls: handshake; records | 27; 29 | | A TLS server of our own, which is not worth its risk |
| Parsing, routes, eviction and timers | 47 | | No function has more than 5 µs |
| Requests to and from peers, replicas and collectors | 33 | | 8 in hyper, and about 12 for the notices, including their wake-ups |
| Sleeping and waking; the allocator | 15; 5 | | |
| Total | 354 | 127 | The floor counts nothing for the last four rows |

The target of 275 µs at the peak needs the combined request, the close with the receipt and the longer batches together. The first two change every client, and the third raises the p99.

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

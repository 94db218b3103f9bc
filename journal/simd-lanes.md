# Curve arithmetic in SIMD lanes

## Problem

The whole path has a budget of 40 µs of CPU per report. With libraries, X25519 took 32 to 54 µs for each of a report's 1.28 envelopes,
and an [OPRF evaluation](oprf-throughput.md) took 35 µs. Both multiply many points by one secret scalar, so each point can have a SIMD lane.

We found no Rust crate that does this. `curve25519-dalek` vectorizes within one point, and does not expose its field. Intel's `crypto_mb`
has eight-lane X25519 in C, but we need ristretto255 and AVX2 too. So `crates/lanes` is the project's one exception to using libraries for
curve code. [Its safeguards](../docs/randomness.md#curve-arithmetic) are the price.

All figures are from a shared AMD EPYC VM (family 26) at load averages of 50 to 430, where the same code varies by a factor of two.
Variants therefore ran at once on one core, each charged its own CPU time, and only figures within one row are comparable. The program is
the example `curve_cost`. AVX2 is forced on the same processor; no processor without AVX-512 was measured.

The field arithmetic was [later rewritten](limb-formats.md).

## Result

µs per point, medians of 101 alternating batches, built without flags. The OPRF includes its proof and the library's check.

| Points | X25519: IFMA | AVX2 | `aws-lc-rs` | OPRF: IFMA | AVX2 | `curve25519-dalek` |
|---|---|---|---|---|---|---|
| 3 | 9.3 | 16.4 | 20.9 | 49.7 | 74.8 | 64.5 |
| 18 | 4.0 | 12.7 | 22.1 | 13.4 | 32.4 | 38.7 |
| 40 | 2.8 | 10.6 | 20.4 | 8.8 | 25.8 | 36.8 |
| 75 | 2.9 | 10.6 | 20.4 | 8.0 | 24.4 | 35.5 |

The library serves a single point, and OPRF batches below 7 on AVX2.

## Design

- One inversion serves a whole X25519 batch. The ladder swaps only the input of its doubling, since its addition is symmetric.
- The check needs two weighted sums with the same weights. They occupy even and odd lanes, so they share one chain of 253 doublings.
- The second sum is over the decoded response bytes, not over the points before encoding. That costs a square root per element, about 4% of an
  evaluation, and makes the check cover the encoding.
- Sums that collapse to zero coordinates encode as the identity, and the identity times any key is the identity. The check rejects that composite.
- Everything that involves the proof's nonce stays in the library. A defect that depended on nonce bits would disclose the key, and the check would not see it.
- The X25519 recheck compares the very result that failed. Pending rechecks are evicted at random, because a sender could fill a queue to hide a probe.

## Changes, each with its own gain

Medians in µs per point.

| Change | Before | After | Measured on |
|---|---|---|---|
| AVX2: fix the order of the products, keep factors in memory, avoid copies | 47.9 | 29.7 | X25519, 40 points |
| AVX2: five limbs split by FMA, instead of ten limbs and `vpmuludq` (commit 4bcbbde) | 29.7 | 26.1 | The same run |
| AVX2: fix the order of the FMA sums | 26.1 | 23.5 | The same run |
| The three together | 88.5 | 59.1 | OPRF, the same run |
| Contiguous table entries per pair of lanes, and a precomputed first block of `expand_message`, not measured apart | 13.4 | 12.2 | OPRF, IFMA, 72 |
| Sparse weights packed into the lanes, and no T before a doubling, not measured apart | 29.4 | 27.5 | OPRF, AVX2, 72 |
| The same | 8.5 | 8.4 | OPRF, IFMA, 72; nothing at 18 |

FMA also gave both backends the same radix, which removed one representation.

## What failed

| Attempt | Result |
|---|---|
| AVX2 with ten limbs and plain intrinsics | No faster than `aws-lc-rs`. The compiler spilled most products, and widened some multiplications to three instructions. |
| `vpmuludq` as inline assembly | Slower for the OPRF: assembly cannot take a memory operand, and the spills were unaligned. |
| FMA multiplication as a function call | The same speed, with more rules about copies |
| IFMA: separate accumulators for the high halves, for half the latency | 8% slower. We had guessed that latency was the limit; it is the instruction count. |
| IFMA: shifts and additions instead of `vpmullq` by 19 | 15% slower |
| One flat array for the weights' digits | No gain over a vector per bit position |
| `#[inline(never)]` on a `#[target_feature]` function | Rust 1.95 inlined it anyway, so the attribute is on its caller. |
| Single-stepping every instruction in the constant-time test | 60 s, since a trap is slow in a VM. Running consecutive vector instructions up to a breakpoint takes 5 s. |
| Forbidding gathers and masked loads in that test | The compiler emits them for public data. The test records their indices and masks instead. |

## The targets that are missed

The targets are 100,000 evaluations per CPU-second with IFMA and 40,000 with AVX2, [in the running service](../docs/randomness.md#speed).

**Small requests.** With IFMA a request costs about 6 µs per occupied or padded lane, plus about 100 µs that does not depend on its size.
Most of that is the library's three multiplications (the check and two for the nonce), and the chain of doublings. A connection and its HTTP
request add about 100 µs. The target allows 180 µs for 18 elements, which these fixed costs alone exceed. Merging requests would share the
doublings and the padding, but not the library's part, since each request has its own proof.

**AVX2.** At 75 elements the arithmetic alone takes 23.3 to 24.4 µs of the 25 µs allowed, and over 80% of the profile is field arithmetic.
A product takes about 175 vector operations for four lanes, against about 70 for eight with IFMA. What remains is about 4% each from chaining pairs of FMAs,
which needs limbs strictly below 2^51, and from replacing the second square root by a verified hint. Both are estimates, and both would make the code harder to check.

## The build flag

`.cargo/config.toml` compiles the AVX-512 backend of `curve25519-dalek`, which `cargo install --git` does not get. It used to decide 40% of a replica's cost.
It now speeds up only the library's three multiplications: 6 to 9% of `evaluate_batch_with` at 18 elements, and 2 to 3% at 75. It stays for that and for the clients
of the benchmark and the tests. The warning about its absence is gone, and the published figures are measured without it.

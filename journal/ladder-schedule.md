# The order of the AVX2 ladder step, and the work around the ladder

## Problem

Without IFMA, curve arithmetic is about half of a report's cost, and the Montgomery ladder is 80% of an evaluation and nearly all of an X25519. On Zen 3 a step took about 530 cycles, against a [limit of about 320](limb-formats.md#roofline).

## Roofline

`llvm-mca` 22 gives the compiled step 529 cycles on Zen 3, which agrees with the measurement. Version 14 had not.

| Bound on Zen 3 | Count | Cycles |
|---|---|---|
| Two multipliers | 636 multiplications and 10 selections | **323** |
| Two adders | 601 additions and roundings | 301 |
| Dispatch of 6 | 1,964 instructions, of which 717 are copies, loads, stores and loop control | 327 |

In that model, dispatch stalls in four of five cycles because the floating-point scheduler is full. A limb product is a chain of four dependent instructions, and the compiler keeps each chain together,
so the 64 entries fill with instructions that wait. The compiler cannot be tuned for one function.

## An order by simulated annealing

`experiments/schedule_ladder.rs` permutes the step's 1,247 operations. For each order it assigns the 16 registers, and simulates the dispatch, the scheduler and the ports. Its output is `ladder_step_avx2.s`.

We had rejected assembly because the interval analysis could not run it. Now a test runs the formula and the assembly on symbolic expressions, and requires equal results. That proves the same operations on the same operands,
so the analysis of the formula covers the assembly, and the generator need not be trusted. The test also confines the assembly's reads and writes. The differential and constant-time tests run it like the rest.
After a change of the formula, that test fails until the generator has run again, which takes 3 minutes.

| Order | Instructions | Cycles in `llvm-mca` for Zen 3 |
|---|---|---|
| The compiler's | 1,964 | 529 |
| The formula's, with our register allocation | 1,739 | 574 |
| 400,000 moves at a low temperature | 1,698 | 480 |
| 200,000 moves, in five variants of the model | 1,747 to 1,821 | 446 to 475 |
| 1.5 million moves, in three variants | 1,824 to 1,849 | **439** (kept), 447, 449 |

A high cost for waiting in the scheduler gave orders with over 2,000 instructions and 483 to 501 cycles. Neither the shortest order nor the one with the least waiting is the fastest.

## Result

µs per point from `curve_cost 384` with `ASTERISM_CURVE_BACKEND=avx2`: the medians of three alternating runs.

| | Compiler's order | Annealed order | Ratio |
|---|---|---|---|
| Emerald Rapids, X25519 | 12.31, 12.42, 12.22 | 11.58, 11.60, 11.63 | 0.94 |
| Emerald Rapids, key exchange | 17.31, 17.46, 17.25 | 16.82, 16.90, 16.89 | 0.98 |
| Emerald Rapids, OPRF | 14.93, 14.95, 14.92 | 14.25, 14.27, 14.28 | 0.96 |
| Zen 3, X25519 | 10.20, 10.16, and 15.74 on a busy host | 9.05, 9.13, 9.25 | 0.90 |
| Zen 3, key exchange | 14.30, 14.30, and 33.16 | 12.90, 13.08, 12.89 | 0.90 |
| Zen 3, OPRF | 12.88, 12.76, and 28.64 | 11.77, 11.74, 11.58 | 0.92 |

The ratios leave out the disturbed run. Alone in a loop, the step takes 456 cycles on that Zen 3, at 3.27 GHz. `llvm-mca` ranked the five fastest of ten orders nearly as the processor did.

## Outside the ladder

Shares of an evaluation in a batch of 768, from `perf` on Emerald Rapids, after the change below:

| Part | IFMA | AVX2 | Limit |
|---|---|---|---|
| Ladder | 76% | 80% | With IFMA, at 94% of its ports |
| The square root of the decoding, and two inversions | 7.7% | 6.5% | With IFMA, 254 squarings of about 71 operations take that long at the ladder's rate |
| The check's sums | 6.3% | 6.1% | 7.7 additions per vector and sum, for weights of 40 bits |
| Other field operations, encoding and copies | About 7% | About 6% | No function above 3% |
| The library's multiplication, once per batch | 1.5% | 0.6% | |

The check's two sums now follow one order of additions, and an addition no longer stores its addend or selects a sign. By itself, that took an evaluation in a batch of 384 from 5.88, 5.88 and 5.91 µs to 5.81, 5.80 and 5.80 with IFMA,
and from 14.57, 14.55 and 14.67 to 14.42, 14.41 and 14.44 with AVX2. We had estimated 3%.

HPKE takes 1.15 µs per report beside the ladder's 5.0, in a collector's profile. Its two parts, the key schedule and AES-GCM, are each below 2% of a report's cost.

## Rejected

These were counted, not built.

| Option | Reason |
|---|---|
| Scalar MULX and ADX between the vector instructions | A scalar step has about 750 instructions. With the vector step's 1,824, that is 5.9 per cycle at today's speed, and Zen 3 dispatches 6. So a fifth point would slow the other four, and none is gained on a shared core. |
| Signed windows on Edwards coordinates, with AVX2 | About 1,300 operations per bit with the table and its scans, against the ladder's 1,247 |
| An addition chain for the fixed scalar | The best differential chains save about 4%, and their sequence of operations is the key |
| A ladder that halves each addition through a 2-isogeny | It saves one multiplication only if the curve's `d` is a square, which it is not |
| No carry for the two factors that are not squared | It saves 30 operations, but five more columns of two products exceed 53 bits, which costs 42 |
| Omit the steps for the fixed bits of an X25519 scalar, or use the smaller of an OPRF key and its negative | 0.9% and 0.6%, for special cases at both ends of the ladder |
| No masks between the square root's squarings | 0.4% with IFMA |
| Decode without a square root, and run the ladder on the encoding alone | The encoding of the result then needs the root. Roots cannot share an exponentiation as inversions do. |
| Weights of 20 bits in the check | 3%, but a crafted pair of errors would pass with a probability of 2^-19 |
| A cheaper proof | Current clients [request none](check-element.md) |

## What stands between the result and the limit

The 456 cycles are 1.41 times the multipliers' limit. Four instructions per cycle with latencies of 3 and 4 need 14 results in flight, and the factors and sums of a product need the same 16 registers. So an order either spills or waits.
Annealing seven times longer gained 2 to 4%. The square root and the check still have the compiler's order, and would gain about 2% of an evaluation together.

Afterwards we fitted the generator's model to the ten measured orders. With `WINDOW_SIZE` 160 and 5 cycles from dispatch to issue, it matches them within 2 cycles after a common factor of 1.15.
In that model, 4 million moves found an order that is 5% faster than the kept one, but `llvm-mca` rates it 4% slower. It is no faster on Intel, and on Zen 3 it and two others took 139 to 141 ns, as the kept one does. So the fit did not predict, and they are not used.

The IFMA step was not reordered. It is at its ports' limit on Intel. Zen 5 has more ports, so the step may have slack there, which we could not measure.

## A secret mask in ML-KEM

With 16 codegen units, the constant-time test of the ML-KEM encapsulation failed. The compiler had turned the message's bits into the mask of an addition with a memory operand. The mask is now opaque to it.

# A limb format for each instruction set

## Problem

X25519 and the OPRF took 427 of the 1,257 µs of a session with IFMA, and about half of the cost without. Both backends of
[the lanes](simd-lanes.md) used five unsigned limbs of 51 bits, which suits neither multiplier. A ladder step had about 1,200 instructions with
IFMA and 2,600 with AVX2. The X25519 of TLS handshakes did not use the lanes at all.

The program is the example `curve_cost`, and figures are µs per point. "Intel" is an Emerald Rapids VM with IFMA. "Zen 3" is an AMD EPYC VM
(family 25, model 1) without AVX-512.

## Result

Medians of three runs, with the old and the new build alternating. Intel has batches of 384, and Zen 3 of 128.

| | X25519: c0162eac | New | OPRF: c0162eac | New | Key exchange: library | New |
|---|---|---|---|---|---|---|
| Intel, IFMA | 5.39 | 4.50 | 6.78 | 5.82 | 35.4 | 6.3, and 7.7 in batches of 8 |
| Intel, AVX2 | 14.6 | 12.3 | 17.2 | 14.9 | 35.4 | 17.5 |
| Zen 3, quiet host | 13.0 | 10.3 | 16.8 | 13.9 | 36.9 | 14.3 |
| Zen 3, busy host | 26.6 | 18.8 | 32.4 | 23.4 | 49.7 | 26.1 |

The quiet row is cce7c368 without its pins and volatile loads, whose formulas the final code has. The busy row is 2c67de9a. Its new X25519 ranged
from 15.1 to 19.9, and the old one from 24.7 to 26.8. We assume that other tenants shared the cores, where the instruction count matters most.

With a proof, batches of 8 and 19 gained nothing with IFMA, and 8 to 10% with AVX2. Their cost is mostly the library's.

## IFMA: limbs of 52 bits

With 51 bits, every high half had to be doubled, and the reduction needed a slow 64-bit multiplication. With 52 bits the halves fall into their columns. The
multiplier ignores bits 52 to 63 of a factor, so the ladder's carries need no masks. A subtraction's bias is the initial value of the minuend's columns.
The types `Factor` and `Product` state which values are in those forms.

Minimum times on Intel. Only figures within one row are comparable.

| Change | Before | After | Measured on |
|---|---|---|---|
| Radix 2^52, without masks, with the free bias | 5.29 | 4.80 | X25519, 384 points, one run |
| The top two columns start from the previous column's carry | 4.86 | 4.59 | X25519, 256 points |
| The input point times each limb's weight is precomputed, so its product needs no reduction | 4.59 | 4.34 | The same |
| Point additions use the ladder's operations | 6.79 | 6.63 | OPRF, 200 points, one run |
| Other products are function calls. The tests then compile in 28 s instead of 141 s. | 6.12 | 6.33 | OPRF, 384 points, one run, before the additions and the squaring loop were inlined again |

Starting three columns from carries saves 9 more operations per step, but was 7% slower, because the chain gets too long. Five other orders of the
step's operations were between 3% faster and 13% slower, and none was faster with the precomputed multiples.

## AVX2: signed floats throughout

The old code split each product of limbs with two FMAs, and summed both halves as integers. It converted every factor to floats, and needed a bias and an integer carry.
Now a limb is a signed float. The high halves of a column accumulate in the FMA itself, so a product of limbs takes four operations instead of five. A carry is
`vroundpd`, a subtraction and an FMA, and the reduction by 19 is part of it.

Five limbs of 51 bits leave no slack: every sum of two elements needs a carry, and the middle column needs four more operations to stay within 53 bits. The
interval analysis therefore tracks each float's range and unit, and proves that every operation is exact. Without those four operations, both the
analysis and the differential test on extreme limbs fail.

| Representation | Vector operations per ladder step |
|---|---|
| Five signed floats | 1,250, in the compiled code |
| Six signed floats, whose sums need no carry | About 1,470, counted |
| Five signed limbs, with integer sums of the halves | About 1,490, counted |
| The old code | About 1,600, counted |
| Ten limbs and `vpmuludq` | About 1,990, counted. It had also [lost in a measurement](simd-lanes.md#changes-each-with-its-own-gain). |

The order of the instructions mattered as much. X25519 on the quiet Zen 3, medians of three runs:

| Variant | µs |
|---|---|
| The old code | 13.0 |
| Two columns at a time, with the order fixed by empty assembly and with volatile loads as memory operands. It has the fewest instructions: 1,868. | 12.4 |
| Three columns at a time | 12.7 |
| Five columns at a time (cce7c368) | 11.4 |
| The same, rounding with two additions instead of `vroundpd` | 12.3 |
| The same with `vroundpd`, without the volatile loads | 10.7 |
| Also without the fixed order: 1,975 instructions (kept) | 10.3 |

We had guessed that the instruction count was the limit, and had fixed the order to avoid spills. On Intel all variants were within 7%, and `llvm-mca` 14
gives Zen 3 one FMA per cycle, so neither showed the mistake. A small model of Zen 3's pipeline ranked the four variants that we gave it correctly. In that model the limit is
the register file: a product's chain of dependencies lasts longer than the renaming can look ahead. Postponing each reduction until after the next product gained 3% in the model, and
nothing on Intel. All nine columns at once were 37% slower on the busy Zen 3.

## Handshakes

Each lane has its own scalar. The public key comes from a table of the base point's multiples, with 64 additions and a scan of all nine entries for each. It costs
0.4 times a ladder, and shares the agreement's inversion. So there is no pool of keys that were generated ahead, and no private key outlives the call.

## Roofline

Cycles per ladder step, for all lanes. Intel ran at 2.73 GHz with 512-bit instructions and at 2.95 GHz otherwise, and completed two IFMA instructions per cycle.

| | Operations | Ports | Bound | Measured | Per point: bound, measured |
|---|---|---|---|---|---|
| Intel, IFMA | 702 | 2 | 351 | 372 | 11,200, 11,900 |
| Intel, AVX2, where a rounding counts twice | About 1,360 | 3 | 453 | 558 | 28,900, 35,600 |
| Zen 3, AVX2, at an assumed 3.25 GHz | 1,250 | 2 for FMAs, 2 for additions | 316 | About 530 | 20,100, about 33,600 |

With IFMA, 370 of the operations are the halves of limb products, so nothing but fewer field operations would gain much. On Zen 3 the compiled step also has about 700 loads, stores and
register copies, since an FMA overwrites an operand and there are 16 registers. With an unlimited window, the model needs 372 cycles for those instructions. Hand-scheduled
assembly might gain 10 to 20%, but the interval analysis could no longer run the production formulas. A [generated order with a proof](ladder-schedule.md) later removed that objection.

An OPRF element costs 1.3 times an X25519 in a batch of 384. The difference is its square root, the check's sums, and about 100 µs per batch. A relay merges up to 12
sessions, or about 200 elements of `girasol`. By calculation, empty lanes are then 2% of the work, and the fixed cost 8%.

## Rejected

| Option | Reason |
|---|---|
| Edwards coordinates with signed windows, for the one fixed scalar | Counted for IFMA: about 770 operations per bit with constant-time table scans, against the ladder's 702. A non-adjacent form needs about 675, but its addresses and its sequence of operations disclose the key. |
| Scalar MULX and ADX | `aws-lc-rs` takes 28 µs on Zen 3. |
| Scalar code interleaved with the vectors | Not built. A vector step leaves Zen 3 dispatch slots for about one scalar step, or 25% more points at best, and none when the core is shared. It would be a third field implementation. |
| The float field on AVX-512F, for processors without IFMA | 8.6 µs against 13.0 on Intel, in one run. Only Skylake-SP and its two successors would use it. They lower their clock for 512-bit FMAs, which slows the rest of the server, and we had none to measure. |
| A faster key schedule or AES-GCM setup in HPKE | The key schedule takes 0.5 µs per envelope with AVX-512 and 1.1 without, and AES-GCM 0.3. Removing either would gain less than 2% of a report's cost. |
| Repeating a failed envelope's multiplication in the other lane backend, not in the library | An invalid envelope would cost 12 µs more, not 27. But both backends share the ladder and the encoding, so a defect there would pass, and the check exists to keep it from disclosing the key. |

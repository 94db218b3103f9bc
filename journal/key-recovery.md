# Key recovery with invalid shares

## Problem

Interpolating the first `t` shares is enough until one is corrupt; then it fails on every retry. Recovery
must tolerate 2 invalid shares with no extra client and 256 with as many extra clients, and must stay cheap
under a million. It also runs on three replicas for every published row, and they must decide identically,
so it cannot use a clock or random subsets.

Figures are medians from `cargo run --release -p asterism-protocol --example protocol_benchmark` at `t = 50`,
on a shared and heavily loaded AMD EPYC virtual machine. Ranges cover three alternating runs.

## One computation for three algorithms

Two invalid shares among 52 leave no redundancy, so only trial decryption tells the 1,326 subsets apart.
Interpolating each would take 2,500 multiplications. Instead we compute *moments*: the values at zero of the
interpolants of `y`, `x * y`, `x^2 * y` and so on. Moment 0 is the secret in the usual case. Three moments
give each subset's secret in one multiplication. The higher moments are Reed-Solomon syndromes, so
Berlekamp-Massey locates the errors without computing the polynomial's coefficients.

## Field arithmetic

The quadratic loop dominates, so we compared three implementations of the field, on reports of 3 layers:

| Implementation | One share | No invalid share | 2 invalid | 256 invalid | Per share in a flood |
|---|---|---|---|---|---|
| `crypto-bigint`, special modulus | 0.84 to 0.88 µs | 66 to 71 µs | 268 to 276 µs | 13.8 to 14.3 ms | 10 to 11 µs |
| `u128` with `select_unpredictable` | 0.57 to 0.63 µs | 51 to 65 µs | 199 to 241 µs | 9.8 to 11.6 ms | 7.0 to 8.6 µs |
| 64-bit limbs and masks (chosen) | 0.52 to 0.57 µs | 30 to 45 µs | 110 to 169 µs | 4.2 to 7.3 ms | 3.4 to 4.9 µs |

We expected the second to be free of branches. Its disassembly had a conditional jump for each 128-bit
selection. The third uses masks, and moves the last reduction of a product to a path that one product in
2^63 takes. A test compares it with `crypto-bigint` on boundary operands.

Sealing and opening stay on libraries. With cached `aws-lc-rs` key schedules, opening takes 0.67 to 0.83 µs
for 3 layers. Expanding a key takes about 0.2 µs, which caching saves on every layer.

## Which shares to use

These options were compared by reasoning, not built:

| Option | Why not |
|---|---|
| Decode all shares | Quadratic in a number that the sender chooses |
| Use the first `t + 512` and then stop | Meets the guarantee, but 257 early reports suppress a value for the epoch, however popular it becomes |
| Keep each group's shares in memory between attempts | Memory grows with every group that receives an invalid share |

We decode the first `t + 512` distinct shares and then slide a window of `4 * t` over the rest. Between
attempts a group keeps one record index and a delay of 200 times the estimated work of the failed attempt.

## A wrong assumption

An attempt interpolates as soon as it has `t` distinct shares, so trying those again at its end seemed
redundant. The randomized test disproved this: a corrupted copy of a report can arrive before the original.
The original then adds no distinct share, but does add the `t`-th valid layer.

## Remaining costs

The subset search grows with `t^2` and is not interruptible: at the maximum threshold it has 525,825
candidates. Records without a new share do not advance the window, so each retry scans them again; only the
delay limits that.

# One share per credential

## Problem

The threshold counts distinct shares, and one program can make any number of them. [Session tokens](enrollment.md) limit how much an enrolled client sends, but one upload can hold 49 shares of one value.
If each share had to come from another enrollment, the threshold would count enrollments. `experiments/credential-shares.patch` builds that on commit 4e64663c. **The construction has had no outside review.**

## Construction

It starts from Anonymous Rate-Limited Credentials (ARC, `draft-ietf-privacypass-arc-crypto`), on ristretto255, with the proofs of the `sigma-proofs` crate. That crate calls itself not yet ready for production.
Each epoch has its own issuer key, and the presentation limit is 1, so ARC's second attribute and its nonce are not needed.

1. Once per epoch, the issuer gives an enrolled client a MAC of a secret `m`, without seeing `m`.
2. Each share carries a *presentation* of 256 B. It proves that the client has such a MAC, and that its *nullifier* is `H(scope) / m`. The scope is the tag.
3. The share's `x` is a hash of the nullifier and the tag. So an enrollment has one `x` per value, and its shares of different values stay unlinkable.
4. A node verifies presentations only when a group has enough shares for an attempt. A share that fails counts as absent, and the first valid share of each `x` is used.

For a metric with one value per epoch, the scope is the metric. The shares of different values are on different shards, so no attempt sees that they have one nullifier.
The nullifier therefore also fixes the report's nonce and slot, which every layer authenticates, and a report's ID is a hash of its header. The existing deduplication then drops an enrollment's second value.

The issuer runs inside the clients' process, with the whole blind protocol. Its HTTP route, the storage of a credential and the distribution of the key to the nodes are not built. Everything else is the real path.

## What it guarantees

The patch's `scripts/check-credentials` sends these cases to a real cluster, at a threshold of 50:

| Reports of one value | Result |
|---|---|
| 50 enrollments | Published |
| 500 clients with credentials under another key | Sealed |
| 48 enrollments, and one that acts as 500 clients | Sealed, and published with one more enrollment |
| One value per epoch: 49 enrollments, and the second value of another | Sealed |

Its example `credential_benchmark` checks that a presentation fails under another scope or key, and with any one bit changed.

It does not guarantee these:

- **Honest counts above the threshold.** No proof is verified after the reveal, so fake clients can still inflate a public value.
- **Anything against the cluster's operator.** The nodes need the issuer's secret key to verify, so they can issue credentials. A credential that anyone can verify needs pairings.
- **Anything against 49 real enrollments.** The threshold is then as strong as the vendor's check of a device or an account.
- **Bounded work.** An enrollment has at most one share with a wrong `y` in a decoding, but a forged proof costs its sender nothing and each replica 250 µs, again in each retry. Session tokens would have to bound that.

## Cost

On one core of an Emerald Rapids VM, in a development build with optimized dependencies and a single run, a presentation took 423 µs to make and 251 µs to verify. An issuance took the issuer 600 µs, with 128 B in and 352 B out.

The patch alternated with 4e64663c in three verified runs of `asterism benchmark`, on an idle VM with 32 AMD EPYC vCPUs without IFMA. The issuer's time is not included.

| | `girasol` | With credentials | `catalog` | With credentials |
|---|---|---|---|---|
| `--reports`, `--rate` | 1,000,000; 40,000 | | 300,000; 10,000 | |
| Reports per server CPU-second | 17,806; 18,149; 18,692 | 7,685; 8,008; 8,345 | 3,425; 3,179; 3,413 | 1,360; 1,212; 1,323 |
| µs per report in relays, nodes (medians) | 19, 23 | 26, 85 | 45, 46 | 62, 497 |
| Network bytes per report | 1,795 | 4,478 | 4,064 | 13,046 |
| A node's disk per report, in B | 204 | 386 | 633 | 1,720 |
| Shares that reveals used, per report | | 0.065 | | 0.49 |

Each of three replicas verifies, which accounts for 49 of the nodes' additional 62 µs for `girasol`, and 370 of 451 for `catalog`. That part is 38 ms per published row, so it shrinks with the fleet:
a million rows in 7 billion reports would cost 5 µs per report. Verifying on the leader alone would save two thirds of it.

**The bytes do not shrink.** We had counted one proof per share that a reveal uses. But a client cannot know which of its shares those are, and a report's size must not show which layers have a share. So every layer grows by 256 B.
The 171 kB that a `catalog` client uploads per week would more than double, against a budget of 200 KiB.

## Recommendation

Do not adopt it for all metrics. It multiplies the traffic, which is over half of the bill, by 2.5 to 3.2, and it does not protect against the party that the threshold is meant for.
After a review, it could be an option for a few metrics with one value per epoch and free text, where a fake crowd can expose a person. One presentation could then serve all layers of a report, which the patch does not exploit.

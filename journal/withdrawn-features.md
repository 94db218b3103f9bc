# Session tokens and several attribute orders are not in the product

## Problem

Commit `bdba765a` has two features that `4e64663c` lacks, beside many fixes:

- [Session tokens](enrollment.md). In the mode `required` they lose the reports of clients that run rarely and briefly. `submit` cannot obtain tokens, `status` misses a dead issuer, and forged tokens have no quota.
- [Several attribute orders](attribute-orders.md). Another order can show the descendants of a hidden row.

Over a hundred bugs were open at the time, and both features add states to the clients' stores and to the queries, where most wrong answers were.

## Options

| Option | Result |
|---|---|
| Return to `4e64663c` | Loses the fixes of floods, rebuilds and relays, and the faster arithmetic |
| Keep the features, since both are opt-in | Their stored formats would have to open in every later release, and their bugs would be open |
| **Remove the features, and keep the rest** | Chosen. `git show bdba765a` has their code, tests and manual for a later release. |

## What stays of them

- The groups of a `series` or `compare` request share one scan.
- A right guess of a hidden row gets the same response as a wrong one.
- A report that may have counted is dropped as `Unconfirmed`, and a short refusal is retried within seconds.

`randomness export` is removed too, because it only served the token of the report log's gaps.
No release has stored a token or an order, so nothing needs a migration.

# A deeper search for invalid shares

**Found by** a model-run reading of the history.

## Problem

A value with 50 valid shares and 3 invalid ones stayed sealed, and was deleted at the close. With `e` invalid shares among `t + e`, the shares have no redundancy, so only a trial decryption tells the `C(t + e, e)` subsets apart. A retry tries them up to `e = 2`.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Shares that can be verified one by one | It ends the whole kind, but changes the protocol of every client, and enlarges each report |
| Exclude more shares in every retry | A group of 53 random shares would cost 18 times the subsets, and delay the values with two invalid shares, which are in its class |
| Search only at the close | A value would take days, and anyone could delay the close |
| **A queue of its own, in the time that retries leave** | No guarantee of a retry changes, and failures still share 6% of the shard's clock |

## Design

- A failed decoding proves more invalid shares than half of the surplus. So a search to depth 5 can help only a group of `t + 3` to `t + 9` shares, and a flood of large groups causes none.
- A search covers the group's first `t + depth` shares. It stops after 2 ms of estimated work, and its position is in the checkpoint.
- The shallowest search runs first. The queue has at most 1,024 groups.
- After the end of the intake, searches get 10 s of estimated work, and the rest are dropped.
- The work is an estimate, so all replicas decide alike. The rules apply to epochs of format version 6.

## Measurements

One shard at `t = 50`, with groups of random shares, so that every subset is tried. Each figure is one run of the dev profile, on cores that other tests shared.

| Groups | Subsets at the last depth | Shard's clock until idle | Real time |
|---|---|---|---|
| One of 53 shares | 23,426 | 0.2 s | 0.04 s |
| One of 54 | 316,251 | 2.8 s | 0.5 s |
| One of 55 | 3,478,761 | 33 s | 5.6 s |
| 100 of 55, at the close | Cut off | 19 s | 15 s |

On three nodes, the case that showed the bug now publishes its value. The tests are in `crates/shard/tests/state_machine/deep_searches.rs`.

## What remains impossible

- Six invalid shares keep 50 valid ones sealed until there are 56. They have 32 million subsets, and ten have 75 billion, so no budget ends this. `known_issue_six_invalid_shares_keep_a_value_at_the_threshold_sealed` shows it.
- The limit of 4 million subsets permits a depth of 4 up to `t = 97`, 3 up to 291, and no search above.
- A sender can use up the searches' time: by the table, about 20 groups of 55 shares occupy a shard for 10 minutes. Cheaper searches still go first, so hiding a value with three invalid shares takes more groups at once than the queue holds, or a steady flood of retries through the close.
- The epoch is not marked, because a group of only invalid shares looks the same, and anyone could then mark every epoch.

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
- The shallowest search runs first.
- After the end of the intake, the expensive searches get 10 s of estimated work, and the rest are dropped.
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

## A second attempt

The first version queued 1,024 searches, and dropped all of them after 10 s of the close. So a flood also hid values with three invalid shares. Six were enough without a flood, even if one faulty sender had sent them at once.

| Option | Assessment |
|---|---|
| List decoding (Guruswami and Sudan) | Not built. It needs `v² > (t - 1)(v + e)` for `v` valid shares, so at `v = t = 50` it corrects 1 share, and at 53 it corrects 4. It helps large groups, which an attacker outbids with further shares. |
| Guess some invalid shares, and decode the rest | Not built. It needs valid shares above the threshold: by calculation, 53 valid and 6 invalid take 1,600 guesses. At exactly the threshold it is the subset search. |
| A depth of 6 | 32 million subsets take about 50 s by the table, for any group of 56 random shares, and the attacker then sends seven |
| Group the reports by what valid ones have in common | Before the key is known, that is only the tag and the header, which anyone can copy |
| Refuse reports instead of dropping a search | 2,650 crafted reports per second would stop a shard, by the nominal costs, and six invalid shares would still suffice |
| **Try the subsets of the first and the last shares** | There are only `t + 1`, and one of them excludes any single burst. The valid shares of a value near the threshold arrive hours apart, so one faulty upload is such a burst. |
| **Let the close wait for the cheap searches** | One costs about as much as the decoding of a full window, for which the close waits already |

- Neville's algorithm gives the secrets of all those subsets in about `9t²` multiplications, which is 135 µs of nominal work at `t = 50`. Each failed retry of a group with 3 to 256 shares above the threshold tries them.
  At first every failed retry did. That broke the bound on the cost of a further share in a flood of groups with 540 shares.
- The queue has 65,536 entries, and the searches of up to 65,536 subsets come first. Only the others are dropped at the close. A full queue delays the close by about 22 minutes at `t = 50`, by the nominal costs, and takes 3.5 million reports per shard.

## What remains impossible

- Any `t` shares lie on a polynomial, so with exactly `t` valid shares only a trial decryption tells a right subset from a wrong one. With the invalid ones at random positions, no method needs fewer than about `C(t + e, e)` trials.
  Six have 32 million subsets, and ten have 75 billion. `known_issue_six_invalid_shares_keep_a_value_at_the_threshold_sealed` shows it. Only shares that can be verified one by one end this, and they need another protocol in every client.
- The limit of 4 million subsets permits a depth of 4 up to `t = 97`, 3 up to 291, and no search above.
- A sender can use up the searches' time: by the table, about 20 groups of 55 shares occupy a shard for 10 minutes. That delays a value with three invalid shares until the close at worst, but can hide one with four or five.
- An epoch that an earlier release has created keeps that release's rules, because its replicas must decide alike.
- The epoch is not marked, because a group of only invalid shares looks the same, and anyone could then mark every epoch.

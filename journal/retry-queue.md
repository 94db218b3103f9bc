# Failed recoveries get a fixed share of time

## Problem

Anyone can fill a group with random shares. Each further share then caused a Reed-Solomon decoding of the whole group, which takes milliseconds.
A [backoff](reveal-scheduling.md) limited one group to 0.5% of a core, but nothing limited the number of groups, and their queue counted as backlog.
14,000 groups of 540 shares, with 3,000 more per second, took 7 cores and refused 43% of the honest reports.

## A cheaper retry

| Option | Assessment |
|---|---|
| Only defer retries | The close must still decode each group that has a new share |
| Wait until a group has grown by a fixed fraction | Breaks the guarantee of a reveal at `t + e` valid shares |
| An incremental decoder | Not built. It takes linear time per share for any input, but has 17 kB of state per group. |
| **Prove that the next decodings must fail** | One integer per group |

A plain decoding of `n` shares proves only that more than `(n - t) / 2` are wrong, so one more share might suffice. But the squares of correct shares lie on a
polynomial too, and have the same error locator. So the shortest recurrence of both sequences of syndromes is a lower bound on the wrong shares. For random shares it is
about `2n / 3 - t`: 310 of 540, which no decoding of the first window can correct. Chosen shares can lower the bound, which costs time but never a reveal.
The recurrence must be the shortest, so a test compares it with Gaussian elimination.

A retry still reads the group and interpolates its newest `t` shares. It skips the subset search and the search for repeated shares where they have no new input.

## The queue

- Failed steps share 6% of the shard's clock. A step that recovers a key is not charged.
- Groups are in classes by the logarithm of their shares above the threshold, and the classes get equal work. In one FIFO queue, a value with three invalid
  shares would wait for the whole flood.
- A first attempt ends after one interpolation. Otherwise a deferred one would decode all the shares that had arrived meanwhile, outside the limit.
- The close, a wait of 6 minutes or 16 MiB of queue raise the limit to half of the clock. A fixed share alone cannot keep P3.
- Half of each exchange's budget for deferred work is reserved for retries. At first they got only what first attempts left. At a threshold of 1,024 those
  cost more than their layers add to the budget, so no retry ran while their backlog lasted.

These rules change what replicas decide. They apply to the epochs that are created once the whole cluster is upgraded. A digest of the earlier rules' decisions
was recorded before the change, and the upgrade tests now send invalid shares.

## Measurements

Three nodes with six shards and their load shared one 8-core VM. Each figure is one run of the `isolation::measure_*` tests of `crates/asterism`, with a release build of
the change that became 2d58d6e. Two honest values were sent per second, one with three invalid shares. Each had to appear with its exact count. Relays had a delay of 1 s.

| Load | CPU per node | Honest refusals | Slowest honest reveal |
|---|---|---|---|
| Honest values alone | 0.07 to 0.10 cores | 0 | 0.3 s |
| Filling 14,000 groups, e72ae1f | 490 s in 192 s | Not recorded | Not recorded |
| The same now | 60 s in 53 s | 0 | 0.8 s |
| Then 3,000 shares per second, directly | 0.55 cores | 0 | 0.6 s |
| The same through relays | 0.59 cores | 0 | 1.4 s |
| Filling 60,000 groups of a one-byte metric | 188 s in 196 s | 0 | 1.9 s |
| Their remaining first retries, mostly at the raised limit | 431 s in 335 s | 0 | 3.4 s |
| Then one more share for each, directly | 166 to 181 µs per share, above the first row | 0 | 0.6 s |
| The same through relays | 188 to 232 µs | 0 | 1.4 s |

In one shard alone, three alternating runs gave 6.3 to 7.5 ms per further share with the earlier rules, and 64 to 96 µs now. The first retry
rose from 7.2 to 7.6 ms to 9.4 to 10.2 ms.

## Limits

- We expected the nominal costs to be twice the real ones. On this VM they are about equal, so six shards give failures about 0.4 cores of each node.
- A value with invalid or repeated shares waits behind a flood of its own class. The last of the 60,000 groups was decoded almost 9 minutes after the
  flood began, so a larger flood can break P3 for such a value.

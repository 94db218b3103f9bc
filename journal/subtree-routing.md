# Keeping a deep subtree on one shard

## Problem

In 20 M `deep` reports, the shards reveal 223,000 groups and open 11 M stored layers. Each inner layer went to the shard
that its own group hashed to. With six shards, five of six crossed a channel and were logged again on three replicas.
They were about a third of the log, and the consensus and log threads cost in proportion to its bytes.

## Options

| Owner of a group | Inner layers that are logged again | Worst case |
|---|---|---|
| The hash of the group (before `ba024b5`) | Nearly all | Uniform under any skew |
| The hash of the first value | None | One shard tallies a metric whose first attribute has one common value |
| The hash of the first *k* values for groups below depth *k* (chosen) | Those of reveals down to depth *k* | The same, but only if all of the first *k* attributes have one common value |

*k* is the bit length of the shard count: 3 for 6 shards, 7 for 96. Attributes with two values each then still give more
prefixes than shards. Small clusters gain, and lose little in the worst case, because each of their nodes holds every
shard anyway. Large clusters keep almost the uniform assignment. With 4 or more shards, `girasol` is not affected.

Every layer message already carried its plaintext prefix, so no format grew. A parent's tag commits to that prefix, so a
group still has one owner. The close keeps its 18 barrier rounds, although the later ones now carry no layer.

## Measurement

The same 20 M reports were replayed from a file to three nodes on 9 cores of a busy machine, once each way.
Only the accepted total was checked.

| Per report and node | Before | After |
|---|---|---|
| Bytes written to disk, sealed store included | 1,324 | 1,175 |
| Bytes written to disk and sockets | 1,948 | 1,687 |

Other commits lay between these two builds, and the second run had AVX-512 disabled in AWS-LC, so their CPU times do not
compare. [The cost of `deep`](deep-cost.md) has timings from a quiet machine.

## Attributes with many labels

In `catalog`, the inner layers that moved to another shard were still 106 of each replica's 414 B of log per report, because *k* assumes two values per attribute.
In an epoch of format version 5, a metric's subtrees now start at the first depth whose labels give more than max(*n*, *n*²/8) prefixes for *n* shards, and at *k* at the latest.
Text still counts as two values. For `catalog` that depth is 1 with 6 shards and 2 with 12, and those layers fell to 45 B (one run each, with 6 shards).

The bound grows faster than *n*, because labels are not equally common. The price is the worst case: with 6 shards, one of them stores most sealed layers of a metric whose first
attribute has 7 or more labels, if one label dominates. That case was not measured.

Giving a group to the shard of its parent's row would save one more hop at no cost in balance. It was rejected, because a rebuild places each logged secret without knowing any row.

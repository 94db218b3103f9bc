# Compact reports

## Problem

A `girasol` report took 2,298 bytes on the network, and traffic is most of a deployment's cost. Its envelope of 384 bytes crosses three hops, and has about 50 bits of content.
Each layer spent 32 bytes on a padded value, even for one of 8 possible values, and 16 on `x`. Rounding to 128 added more.

## The layout

A metric with an enumeration, explicit boundaries or `compact = true` has the compact layout. Any other keeps its digest and its bytes.

| Change | Saved per envelope, `girasol` | `deep` |
|---|---|---|
| A label travels as its index | 62 | 248 |
| `x` has 6 bytes instead of 16 | 30 | 80 |
| The length of text has 1 byte | 1 | 0 |
| Envelopes are rounded to 8 bytes instead of 128 | 19 | 48 |
| Envelope, before and after | 384, 272 | 896, 520 |

These sizes are exact, and each byte of an envelope costs about 3.1 network bytes per report. `girasol`'s last attribute has 2^40 values, so it stays text with `max_bytes` 30.

The index exists only in the value field of a layer. The OPRF input and the tag commit to the label, and opening a layer maps the index back. So rows, queries, filters, exports and archives
needed no change. The alternative, rows of indexes, would have needed a conversion in each of them.

### Why each field is safe

| Field | Argument |
|---|---|
| `x` | Shamir's secrecy holds for any distinct nonzero `x`, so its size affects only collisions. Two clients with the same `x` give one point, so the value needs one more client; `clients` still counts both. At a threshold of 50 the probability is 1,225 / 2^48 = 4·10^-12 for a value with exactly 50 clients, and 4·10^-7 per epoch if 100,000 values have that count. The error is toward privacy. With 4 bytes it would be 3% per epoch, which breaks exact counts. `x` still derives from the client's secret and the tag, so a repeated report gives no second share. |
| Index | The tag commits to the label, and the digest to the list of labels. An index out of range, or that of another label, is an invalid layer, as a forged text was. The size does not depend on the value. |
| Nonce | Unchanged at 96 bits. All clients with one value share a key, and two reports without shares differ only in slot and nonce, so a collision would also be deduplicated. With 8 bytes, a value with 2^30 repeated reports would lose one in 0.02% of epochs. |
| Envelope size | It still depends only on the application's built-in metrics. It now shows the size of the largest one to within 8 bytes, so a relay or a collector can more often tell two application versions apart. |
| Keys, tags, `y` and MACs | Unchanged at 128 bits |

### Rejected

| Option | Gain | Reason |
|---|---|---|
| A header of 15 bytes instead of 27 | 12 bytes | It needs a short nonce, short metric IDs with collision checks, and an epoch that wraps, although an upload now carries reports of several schedules. The first plan had it with an 8-byte `x`, for 266 and 521 bytes. The 6-byte `x` gives 272 and 520, and leaves the parsing of headers, deduplication and the report log unchanged. |
| `x` derived from the nonce | 6 per layer | A client restored from a backup would supply further shares |
| One `x` for all layers | 6 per inner layer | It would link a client's reports that have the same outer value |
| Rounding every envelope to 8 | 16 and 48 for text metrics | Relays of 0.3.1 refuse such sizes |

## Between nodes

A sealed layer travels with the digest of its enclosing shares. In a client's later reports those are all absent, and the digest is a constant, so a compact layer omits it. That is 16 bytes of about 130,
and it was not measured by itself.

Each shard of each open epoch decodes its own copy of all definitions. With the `catalog`, an almost idle node had 89 to 98 MiB. A process now keeps one copy of each distinct list of labels, and has 69 MiB
(debug build, one run of three nodes each).

## Measurements

`asterism benchmark`, with 3 relays, 2 replicas and 3 nodes on 4 cores of an Intel Xeon VM, often beside a second benchmark. Every run had a new seed and was verified. The figure is the line `network bytes per report`.
`girasol` had 1,750,000 reports at 20,000/s, and `deep` 525,000 at 5,000/s.

| Workload | 0.3.1, text | Enumerated | Ratio of the means | Target |
|---|---|---|---|---|
| `girasol` | 2,298; 2,316 | 1,375; 1,342; 1,355 | 58.8% | 60% |
| `deep` | 7,824; 7,777; 7,813 | 4,236; 4,278; 4,226 | 54.4% | 55% |

The old and the new runs were consecutive, not alternating. The margins are small: the worst runs are at 60.0% of 2,291, the earlier figure of 0.3.1, and at 55.0% of its best `deep` run.
Text definitions on the new servers were not measured.

A packet capture divides one run of each by hop:

| Hop | `girasol`, 0.3.1 | Enumerated | `deep`, 0.3.1 | Enumerated |
|---|---|---|---|---|
| Client to relay, and back | 504, 190 | 387, 136 | 1,273, 426 | 882, 373 |
| Relay to relay | 841 | 333 | 1,976 | 624 |
| Relay to collector | 414 | 291 | 964 | 569 |
| Relay and replica | 48 | 47 | 524 | 524 |
| Node to node | 313 | 186 | 2,673 | 1,275 |

The two hops between servers of one kind also include their own changes: relays no longer send an envelope twice, and an append omits what its receiver has sent.

Wrong guess: the first runs gave 63% for `girasol` and 59% for `deep`, which suggested a shorter header after all. But they had a third of the reports, so more layers were sealed, and they preceded the changes between nodes.

## What remains

An enumerated `girasol` report still costs 285 bytes of envelope on each of three hops, including one padding envelope in 26. Of the 272 bytes, 192 are keys, tags, `y` and MACs, and 30 are padded text. The TLS handshake with ML-KEM
is about 140 bytes per report. In `deep`, the 8 evaluations are 1,024 bytes.

The `catalog` needs about 6 evaluations per report, but a client pads the requests of its three schedules to one size, which makes 11. We guessed that a fixed ratio would
hide as much, but [it does not](evaluation-padding.md). A client uploads 171 kB a week, of which the evaluations are 61 kB.

# A simulated fleet without per-client state

## Problem

A full epoch is 7 billion reports from 40 million clients, sent from several machines at 8 million a second and then
verified exactly. A conforming client remembers which tags it has shared. For the fleet that is more than 3 billion
entries, and recording what was sent in order to check it later is no smaller.

## Choice

Every measurement is a function of the seed and the report index. To decide which layers carry a share, the generator
recomputes the client's earlier days for that metric: at most 7 coin flips, and 1.3 Zipf draws on average. Nonces and
client secrets are derived too, so a replay of any age is generated again instead of stored.

The model walks the same function in another order, one metric and one client at a time, and counts identities instead
of shares. So sending splits by client range, verification splits by metric, and no data moves between machines.

For one metric and 40 million clients, the model leaves 4.5% of `girasol` reports and 35.7% of `deep` reports sealed.
The figures computed for the design were 4.5% and 36%.

## Epoch rollover

Shares restart in each epoch, so an epoch must be a contiguous range of the stream. Choosing the epoch when a thread
claims a chunk is not enough: the key can be destroyed while that chunk waits for randomness and a later chunk already
has its own. Threads therefore fetch concurrently and commit in stream order. The first chunk that cannot commit starts
the next epoch. Partitions on several machines would need to agree on that position, so they stay in one epoch.

## Speed

Simulator CPU per `girasol` report, keyed hash, batches of 1,000, one partition of a 7 billion report run. The 32-core
VM was shared, with a load average of 17 to 43, and the same binary varied between 4.5 and 6.1 µs.

| Variant | µs per report |
|---|---|
| Chunks of 1,000 in time order; cache of 8,192 / 32,768 / 131,072 prefixes per thread | 5.81 / 5.09 / 5.24 |
| The same with 32,768, alternating with the next row | 4.94, 5.26, 4.51 |
| Chunks of 16,000, sealed in prefix order and sent in time order | 3.48, 3.75, 3.36 |
| For reference: `hot`, which has almost no share and no cache miss, in time order | 1.93 |

I expected deriving new prefixes to dominate, but SHAKE was 5% of the profile and a larger cache gained nothing. About
a third was in functions that first touch a cached key schedule, value or table entry, which pointed to CPU cache
misses. Sorting inside a larger chunk removed 28% of the time; the two changes were not measured apart. Sending one
metric at a time would give the same locality, but it would give it to the server too and flatter its figures.

The goal of 2 µs was not reached on this machine. No function is above 10% of the remaining profile.

Large chunks are used only with the keyed hash and large batches. At one report per request, a million buffered
reports would outlast a short grace period.

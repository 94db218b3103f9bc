# Reveals run in bounded steps on the log's clock

## Problem

A reveal usually reads about 50 records. It can also read a million invalid shares, or hundreds of thousands of layers
without a share, and it can fail and need a retry. Other groups must still appear within 3 seconds through 8 layers.
Wall time cannot bound the work, because replicas would then cut different batches.

## Options

These were compared by analysis; only the last was built.

| Option | Assessment |
|---|---|
| Finish each reveal when its share arrives | One large group stalls the shard, and each further invalid share repeats the attempt |
| Queue every reveal, with a fixed amount of work per `Exchange` | The exchange interval caps the reveal rate during a cold start, valid groups wait behind retries, and the sealed store reads each group twice |
| Run the first attempt at once and queue the rest | Chosen |

## Choice

In the epochs of 0.3, [a queue](retry-queue.md) replaces the backoffs below.

- A step processes at most 512 KiB of one group. Unfinished reveals are served round-robin and are part of the checkpoint.
- Work is a deterministic estimate. Each `Exchange` allows 25 ms for first attempts and 25 ms for the queue. Each stored
  layer adds 4 µs, so the allowance grows with the input.
- After a failure, a group is retried only once it has a new share and its backoff has ended. Each `Exchange` carries the
  time since the leader's previous one. A barrier round ends all backoffs and waits for the queue to empty.
- A row exists from the moment its key is recovered, and reads omit it until its count of clients reaches the threshold.
- A reveal and its flush happen in the `Exchange` that delivers the share. So 8 layers take 10 exchanges, which limits the
  interval to 250 ms.
- The close always runs 18 barrier rounds, the protocol's depth limit plus two. A count derived from the defined
  metrics could differ between shards.

## Evidence

The tests count exchanges, not time.

- While one tag receives a million invalid shares, 10,000 per exchange, each of 100 other groups appears in the exchange
  that delivers its 50th share. The flooded group has fewer than 20 failed attempts, and 400 later clients reveal it.
- With 200 shards, a 50th report reveals all 8 layers within 11 exchanges (10 before
  [verdicts](sealed-layer-routing.md)).
- A group of 300,000 layers is counted exactly over several exchanges, with a restart from a checkpoint after each.

## The clock

It first advanced by the nominal interval at each `Exchange`. Then idle shards began to exchange less often, every 192 ms instead
of 50 ms at 24 shards, and each backoff lasted four times as long: 14.9 s instead of 3.6 s in the simulation, and 3.7 s now.

Exchanging at the nominal interval while a retry waits would have kept the entry's format. It was rejected, because the count also falls
behind with a slow commit, and with an interval that is not a multiple of the tick. An entry with the time has format version 2, so
a replica of 0.1 would stop rather than skip it. Leaders write it only after the whole cluster is [upgraded](rolling-upgrade.md).
The first `Exchange` of a term counts as the nominal interval.

## Limit

A recovery that succeeds by error correction is charged a flat 2 ms, whatever it cost. Many such groups at once can make
one `Exchange` exceed its allowance.

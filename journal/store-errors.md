# One layer for the errors of the report log's store

**Problem.** The fact logger, the replay's scan and reads, the check of old disks, the writer of secrets and the writer of reports each had a retry loop. Each drew its own conclusion from an error.
Independent, model-run tests turned that into two losses and five hangs, which the entries at the end describe. The requirement is now: a caller gets a proven result, or keeps waiting with a cause that names the key.

## What was chosen

The backends in `report-log/src/backends/` execute a request once, and answer only what the store has proven. `cluster/src/store_calls.rs` repeats it. That file is part of the deterministic node, so the fault simulation runs it.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where to retry | In the node, with a backoff from 50 ms to 1 s | `object_store` retried for 0.5 s. The simulation cannot see that, and it hid throttling from the node. It is now off. |
| How to make a write repeatable | A create that finds its key compares the content | A snapshot's writer could not tell its own first attempt from another leader's snapshot |
| Concurrency | 64 requests for each node, acknowledgements first. Replays and downloads get at most 32, halved by a failure and raised by a success. | A fixed limit keeps a throttled store saturated, and live writes then fail as often as replayed reads |
| What proves that an object is missing | A successful listing without the key | The code `NoSuchKey` costs no request. But a cache can repeat it, and nothing shows which program has sent it. |
| How the write fence reads its two markers | One listing for each | A read and then a listing would add a round trip to every acknowledgement |
| Who parses a listing | `s3/src/listing.rs` | `object_store` 0.14 accepts any XML document as an empty listing, since each field of its `ListResponse` has a default |
| After an error | Keep the client, and read the credentials again | The client was discarded, so each error cost three more requests while all others waited |

Three callers still give up. A recovery does so after 5 s, because an operator waits, and the command then asks the next node. A download of a result file does too in an outage, because it has other sources.
The write of a snapshot is planned again after 5 s, because its number is only known to be free shortly after a load.

## Telling one node's fault from an outage

Each node reads an absent key every 5 s, and its pings carry the age of its last success. Three rules were considered:

1. *The node fails, and a peer reports no failure.* At the start of every outage an idle peer has not noticed it yet, for up to 15 s if the store hangs. Busy nodes would fail `/healthz` in an outage of the whole store.
2. *The same for 17 s*, which exceeds that delay. It is safe, but slow for the common case of a quick refusal.
3. *A peer's probe has succeeded between two of the node's own failures.* An outage of the whole store cannot cause that. This one is used. The first two were rejected on paper.

A failed write counts until a write succeeds. Otherwise a node with a read-only mount would look repaired as soon as it had handed its work over.

## Costs

- The fence's two reads for each object became two listings. On SeaweedFS on loopback, with 1,000 markers, a listing took 0.83 ms in the median and 1.52 ms at the 99th percentile, against 0.56 ms and 1.10 ms for the read (1,000 requests each, on a busy machine).
  AWS prices a listing like a write, so an object now takes three requests of that class in place of one. No bill was measured.
- The leader lists `epochs/` every 15 s, with one request for each epoch that has objects and one more. It lists `results/` every 10 minutes.
- A node's probe is two requests every 5 s in place of one.

## Wrong guesses

- The first model of a throttled store in the simulation admitted exactly one request in 10 ms, without any burst. Retries start at ticks of 50 ms, so the node used a fraction of that rate, and a rebuild of the test did not end in 71 s.
  The model now allows a burst of 200 ms. The real mock, which counts requests per second, was drained at its full rate from the start.
- Reporting every failed upload of a result file as `facts_not_logged` looked like "a cause that names the key". It would also have fired when one source merely lacked the file, so only the store's errors count.

## The bugs

[A proxy's 404](proxy-404-dropped-reports.md), [the archive](expiry-deleted-archive.md), [directory markers](directory-marker-loop.md), [one node without the store](node-without-store.md),
[late writes](late-write-outlived-deletion.md), [throttling](throttled-store-stalled-rebuild.md), [an unreadable object](unreadable-object.md), [lost result files](log-lost-result-files.md) and [a full store](full-store.md).

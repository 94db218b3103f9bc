# Delivering without the metadata majority

## Problem

A collector read the cluster's revision before each batch, because [a stale one discards the reports of a new metric](stale-collector.md). So relayed reports [waited for the metadata group](batches-without-a-metadata-majority.md), although every shard had its majority.

## Options

| Option | Result |
|---|---|
| The upload names the revision of its configuration | Both clients and their stored state change, and each file needs the highest revision on both holders. One upload of a 0.3.1 client, which names none, brings the wait back for its whole epoch. |
| Commit, answer 503, and let the relay continue | Everything is sent twice after each slow read |
| **A provisional verdict with the collector's revision** | Chosen. No client and no stored format changes. |

The earlier analysis was right that a collector cannot tell an outage from a partition. It need not: the relay keeps the envelopes, so the decision can wait.

A collector that has no revision after 1 s commits what is valid in its view, and answers `provisional; revision=R`. The relay's cursors move on, but it releases nothing. A final verdict names the revision that was read after its batch arrived, and so after
every earlier upload. If that is still `R`, no metric was missing and the relay releases everything. Otherwise it sends everything again. A relay with nothing due asks with an empty batch. Neither verdict depends on an envelope.

Provisional verdicts count as lag. Otherwise a relay that reaches only a partitioned collector would keep reports that its peer could deliver.

## Cost

The spool grows during the outage, and a handover or a restart repeats everything since its start. In a long outage all relays report a backlog, at slightly different times, so some files change their owner once.
The read per batch remains. Its callers share one read per tick, and a batch has up to 2,700 envelopes.

## Tests

`relayed_reports_count_without_the_metadata_majority` in the simulation, `verdict_is_provisional_without_the_revision_and_never_final` for the collector, and `provisional_envelopes_are_sent_again_only_if_the_revision_has_changed` for the spool.

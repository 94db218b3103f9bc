# Two ways to postpone a takeover

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay whose collector refused every batch kept values unpublished far beyond `max_delay`, although its peers were healthy. And with one node in a crash loop, nobody took over a dead relay's files.

**Cause.** The stall was a property of the current step. Yielding the files dropped the step, so the relay looked healthy at the next tick and took them back before the peer had confirmed its claim.
Separately, a collector that had never heard a relay reported its own uptime as that relay's idle time, which the peers took for activity.

**Fix.** A stall is remembered per epoch for two takeover delays, or until a batch commits. A collector leaves out the peers that it has not heard.

The backoff alone made `collectors_that_refuse_most_batches_get_none_twice` fail with 12,198 duplicates: the preferred relay came back in the middle of its peer's step. An owner now keeps a file until its
partly committed step ends or stalls.

**Tests.** `peer_delivers_in_time_for_a_relay_whose_batches_all_fail` in `crates/spool/tests/spool/stalls.rs`, and `only_a_forwarding_report_counts_as_activity_of_a_peer` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** After a stall, `status` can show a relay's backlog for up to a minute longer.

A stall counts only while collectors answer the relay's reports. At first a partition left one too, so the relay gave its files to its successor for a minute after its return, and a second partition in that time caused duplicates
(`relay_takes_its_files_back_as_soon_as_it_reaches_the_collectors_again`).

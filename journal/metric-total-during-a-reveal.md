# A metric's total fell during a reveal

**Found by** an independent, model-run test of the queries.

**Symptom.** 49 clients had sent 200,000 reports of one value. When the 50th reported it, the metric's `accepted` fell from 201,000 to a few
thousand for about 100 ms, and the share intervals of other values excluded the truth.

**Cause.** A reveal moves the stored reports from `sealed` to their row chunk by chunk. `counted` summed only the published rows, and a row is
published with the chunk that has its 50th client, which is the last. Until then its reports were in neither term.

**Fix.** A shard sums all of the metric's rows at depth 1, and adds the unpublished ones to `sealed`. This is a read, so it applies to every epoch.
The result file of a shard that freezes during a reveal must be equal on all replicas, and has the corrected totals only in epochs of cluster version 4.

An open epoch of release 0.1 had the same gap in its upper bound of a metric's reports. That bound is now the epoch's `accepted` until the close.

**Test.** `large_reveals::metric_total_is_constant_during_a_reveal` in `crates/shard`, and `open_epoch_without_metric_totals_allows_for_a_running_reveal` in `crates/query`.

**Cost.** 4 bytes of memory per row at depth 1. Wider first-attribute shares in an open epoch of release 0.1.

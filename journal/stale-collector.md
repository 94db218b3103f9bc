# A stale collector discarded confirmed reports

**Found by** independent, model-run tests of the relays and of the clients.

**Symptom.** A partition left a relay with a collector that lacked a new metric. The collector answered `committed` and stored nothing, so 0 of 50 confirmed reports counted, unmarked. Direct senders got a final 422 from it.

**Cause.** The collector took its list for current if it was as long as the relay's. But a relay also delivers its peers' copies, and uploads under another relay's configuration. A batch without a valid report needs no commit, so nothing else showed the partition.

**Fix.** Before it opens a batch, the collector reads the revision through the metadata group's read index, and answers 503 unless its view has reached it. The answer cannot depend on an envelope, so it tells the relay nothing, and junk blocks no epoch. This check now precedes the verdicts `closed` and `unknown-key`, which a node that had missed a recovery could give too. A direct report of an unknown metric waits for the same read. A node runs at most one read at a time and one per tick, and its callers share it.

**Tests.** In `crates/collector/tests/collector`: `stale_collector_gives_no_verdict_to_a_relay_that_is_stale_too`, `collector_that_lacks_a_recovery_calls_no_epoch_closed` and `unknown_metric_is_final_only_if_the_view_is_current`. In the simulation: `revision_is_fetched_only_from_a_majority`.

**Cost.** A batch takes two more round trips and up to 50 ms, and needs a majority of the metadata group. A new request between nodes, from cluster version 4; until then the read returns the whole metadata.

# Restored result files published one metric's rows under another

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A recovery lost a metric and more than 8 epochs, while the randomness service was down. Another metric was registered before it returned. After a restore of the result files, that metric had the lost one's rows.

**Cause.** A [lost close](lost-close.md) hides the metric indexes that were unknown when it was marked. Missed epochs are marked only once the time is confirmed, so their count included the new metric.

**Fix.** The recovery records the number of metrics, and every mark takes that number.

**Test.** `restored_file_serves_no_metric_that_was_registered_after_the_recovery`.

**Cost.** One more field in the metadata of cluster version 4.

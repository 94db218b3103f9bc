# The checker rejected a configuration with a retired metric

**Found by** an independent, model-run test of the relays.

**Symptom.** After `metrics retire`, the checker's client refused every signed configuration: "metric_ids are not in ascending order".

**Cause.** It read the zero separator and the retired IDs as listed metrics. The server followed the protocol.

**Fix.** The checker parses both lists, and lets both change within an epoch.

**Test.** `test_retired_metrics_follow_a_zero_separator` in `checker/tests/test_delivery.py`.

**Cost.** None.

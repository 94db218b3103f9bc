# Tests took an epoch's number for its index in the status

**Found by** a failure of `close_waits_for_relays_that_are_all_down_but_not_for_one` in CI, on a loaded machine.

**Symptom.** The status listed no pending relay, while a relay still had spool files.

**Cause.** By its log, the cluster had started in epoch 1, so the test read the entry of the next epoch.

**Fix.** Six assertions of the cluster tests find the entry by its `epoch`.

**Cost.** None.

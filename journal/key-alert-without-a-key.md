# A replica without a key raised the alert for different keys

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An added randomness replica could not copy the state. The critical alert `AsterismKeyDisagreement` was true, although only one key existed.

**Cause.** Such a replica exports the fingerprint 0, which the rule compared like any other.

**Fix.** The rule compares only the replicas that serve.

**Test.** The case with the fingerprint 0 in `deploy/prometheus/alerts.test.yml`.

**Cost.** None.

# The README's example failed on a slow machine

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom and cause.** The example submits right after `up &`, and `submit` waited only 5 s for the list of metrics. The test hid that with a loop around `status`.

**Fix.** `submit` retries that request for a minute, as it does its reports.

**Test.** `examples::readme_example_prints_its_documented_output` has no such loop, and delays `up` by 8 s.

**Cost.** Without a cluster, `submit` fails after a minute instead of 5 s.

# A resumed `submit` called skipped rows acknowledged

**Found by** an independent, model-run test of the clients.

**Symptom.** After `--unconfirmed skip` and a second kill, `submit` printed that 16,000 reports were acknowledged, of which 361 counted. Rows outside a private sample were claimed too.

**Cause.** The message took the number of handled rows for that of reports. The store has only the former.

**Fix.** The message says how many rows the interrupted run has handled.

**Test.** `submit_resumes_an_import_of_release_0_3_that_repeats_a_client` in `crates/asterism/tests/cluster/modes.rs`, where two handled rows yield one report.

**Cost.** None.

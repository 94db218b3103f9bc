# After a lost state, one pass per process never reported again

**Found by** an independent, model-run review of the clients.

**Symptom.** A Rust application with mixing relays called `process_pending` once per process. After its state was damaged, every run returned `StateLost` and delivered nothing, also in the next epoch.

**Cause.** After any error, `process_pending` skipped the wait for the first session. Every start reports `StateLost` until a session has pinned an epoch.

**Fix.** `StateLost` does not end that wait, and is returned after the session unless that has failed.

**Test.** `one_pass_per_process_resumes_reporting_after_a_lost_state`.

**Cost.** That call takes the 2 to 6 s of any other first call.

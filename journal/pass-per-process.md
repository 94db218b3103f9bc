# `process_pending` never sent if each pass had its own process

**Found by** an independent, model-run test of the clients.

**Symptom.** A scheduler started a process for each pass of the Rust client. Ten of ten passes returned a delay of 2 s and delivered nothing.

**Cause.** Each process pauses for 2 s before its first session, so that its first measurements share the upload. `process_pending` returned that pause to the scheduler.

**Fix.** `process_pending` waits for the pause itself. Skipping it was rejected, because a backlog would then take the day's session from the first measurements.

**Test.** `scheduler_that_starts_a_process_for_each_pass_delivers`.

**Cost.** The first call in a process takes 2 to 6 s longer if a session is due.

# `process_pending` returned before its session if the application called once a second

**Found by** an independent, model-run test.

**Symptom.** A short-lived program called `add` from a timer. Each `process_pending` returned after 5 s without a request or an error, and 0 of 2 due totals were sent in 4 runs.

**Cause.** Each call extends the pause after a start, up to 6 s. `process_pending` slept at most four times, which ended at 5 s for intervals just over 1 s.

**Fix.** It limits the sum of its waits instead of their number.

**Tests.** `first_pass_reaches_its_session_whatever_the_interval_of_the_calls`.

**Cost.** None.

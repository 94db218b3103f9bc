# A refused call of a recorder went unreported, or ended a pass

**Found by** an independent, model-run test.

**Symptom.** A Python application recorded 5,000 measurements, and `save` and `shutdown` succeeded. 4,096 were published, without an exception or an event.
A tool with a full queue that called `process_pending` once per run sent 0 of 4,096 in 5 runs.

**Cause.** The error of a queued call became an event of the next pass. Without a pass nobody read it. In a pass it counted as a failed session, which ended `process_pending` before its start delay.

**Fix.** These errors have a list of their own. The thread that applies the calls, `save` and each pass hand them to the error handler, and `save` also returns the first.
The packages' `shutdown` throws for them only without a listener, because an offline application has a full queue at every exit.

**Tests.** `refused_call_of_a_recorder_is_reported_without_a_pass`, `refused_call_of_a_recorder_does_not_end_a_pass` and `test_python_is_told_of_each_queued_call_that_is_refused`.

**Cost.** `save` can now fail for a full queue, and the error handler can run on the recorder's thread.

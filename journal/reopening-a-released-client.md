# A client that followed a released one lost its calls for 10 s

**Found by** an independent, model-run test.

**Symptom.** After Kotlin's `close()`, Swift's release, or a cancelled and then repeated `shutdown()`, the next client got "another client is using it", and discarded every call for 10 s. A total of 7 was stored as 3.

**Cause.** Those ways return before the worker has unlocked the directory, and a failed open was repeated only after 10 s.

**Fix.** Every `shutdown` waits for the worker's end. A new worker waits up to 6 s for the lock while its calls stay queued, and later attempts are 50 ms apart.

**Tests.** `next_client_keeps_its_calls_while_the_previous_one_has_the_directory` and `shutdown_after_a_cancelled_one_waits_for_the_worker`.

**Cost.** A directory that really is in use is reported 6 s later.

# A `fork` during another thread's call blocks the C client

**Found by** an independent, model-run test of the clients.

**Symptom.** One thread polled while another forked. In 28 to 40 of 300 forks, the child's `asterism_record` claimed the client and then blocked, so the parent could not use it either.

**Cause.** The child inherits the locked mutex, but not the thread that would unlock it.

**Resolution.** The code is unchanged. POSIX limits the child of a multithreaded process to async-signal-safe functions, and the state under that lock may be partly updated.
The header and the manual had promised more, and now exclude the case.

A `pthread_atfork` handler could wait for the calls in progress, but it would delay every `fork` of the host, and block one from a signal handler that has interrupted a call.
The child would also still wait for the saves and requests that the other thread has taken.

**Test.** `known_issue_fork_during_a_call_blocks_the_child` is expected to fail.

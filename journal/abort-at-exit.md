# A server that failed to start sometimes aborted

**Found by** a model-run test of invalid configurations.

**Symptom.** A node printed its configuration error, and then ended with SIGABRT instead of status 1, in 3 of 500 starts of a debug build.

**Cause.** At `exit`, a destructor of AWS-LC locks the random generator of every thread. By the backtrace, a peer connection's thread then began a TLS handshake, and the library aborted when it could not take that lock.

**Fix.** The binary flushes its output and calls `_exit`. Joining every thread instead would make an exit wait for a hung disk.

**Test.** `exit_runs_no_library_destructors`. The script had no abort in 2,000 starts.

**Cost.** The generators' state is not overwritten before the kernel frees it, as after a kill.

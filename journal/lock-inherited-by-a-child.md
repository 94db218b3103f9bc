# A forked child kept the directory of a killed application locked

**Found by** an independent, model-run test.

**Symptom.** An application with a `ProcessPoolExecutor` was killed, and its idle worker outlived it. The restarted application got "another client is using it", and lost its calls.

**Cause.** `flock` belongs to the open file, which `fork` shares with the child. By the code, a child that dropped its copy of the store also unlocked the parent's directory.

**Fix.** A `pthread_atfork` handler closes the child's descriptors of all locks. A child that goes on using the store, as a daemon does, locks it again before each read or write.
A POSIX record lock is not inherited, but on Linux it does not exclude the `flock` of an earlier release, and closing any descriptor of the file ends it.

**Tests.** `test_python_child_does_not_keep_the_lock_of_a_killed_parent`.

**Cost.** One mutex per `fork`.

**A regression,** found by an independent, model-run test of this fix. After `daemon(3)`, nobody holds the lock until the child's next write. A second instance reported in between, and the daemon then overwrote its state and sent a second share.
A store that locks again now fails unless the file is what it last read or wrote (`daemon_continues_its_store_unless_another_client_has_written_it`). That costs a SHA-256 of each saved state.

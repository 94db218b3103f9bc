# A `fork` during another thread's call blocks the C client

**Found by** an independent, model-run test of the clients.

**Symptom.** One thread polled while another forked. In 28 to 40 of 300 forks, the child's `asterism_record` claimed the client and then blocked, so the parent could not use it either.

**Cause.** The child inherits the locked mutex, but not the thread that would unlock it.

**Fix.** One atomic word counts the calls in progress, beside the ID of their process. A child that finds its parent's ID with a count above 0 knows that the state may be partly updated.
It takes no lock and does not claim the client: its calls return an error or do nothing, and the parent keeps the client. This costs a `getpid` per call.
The case was first only excluded in the manual, on the argument that the child cannot repair the state. That is true, but it need not block.

A `pthread_atfork` handler could wait for the calls in progress, but it would delay every `fork` of the host, and block one from a signal handler that has interrupted a call.
The child would also still wait for the saves and requests that the other thread has taken.

**Test.** `fork_during_a_call_does_not_block_the_child` forks until 20 forks have hit a call.

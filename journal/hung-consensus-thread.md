# `/healthz` stayed 200 while the consensus thread hung

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** With that thread stopped, reports and queries failed, but both listeners answered 200, so a load balancer kept the node.

**Cause.** The listeners served the health that the same thread had last published.

**Fix.** A watchdog thread publishes a fault after 5 s without a tick, and makes the collector refuse reports instead of queueing them. The next tick clears both. It counts its own checks, so a pause of the whole process is no fault. It changes nothing on other nodes.

**Test.** `test_health_fails_while_the_consensus_thread_hangs` in the checker, which stops the thread with `ptrace`.

**Cost.** One thread that wakes twice a second.

# Flushes with a timeout never left a hanging server

**Found by** an independent, model-run test of the clients.

**Symptom.** Without mixing relays, and with one of two replicas hanging, 5 of 12 Rust clients delivered nothing in 14 flushes of 5 s.

**Cause.** Only a failure selected the next server, and each flush was dropped before its request timed out.

**Fix.** An aborted request selects the next server too. In TypeScript an abort waits for the request, and the C client hedges.

**Test.** `flush_after_an_aborted_one_leaves_a_hanging_replica`.

**Cost.** A client also leaves a healthy server after an abort.

# A write that had timed out stayed in the store after the deletion

**Found by** three independent, model-run tests.

**Symptom.** The store, or TCP, completed a write 15 s after the node's timeout. The epoch had closed meanwhile, and its deletion was confirmed. One object with 20 to 49 sealed reports stayed for good, encrypted under the erased key.

**Cause.** The writer took a timeout for the end of the write, and cleaned up once. Nothing listed that prefix again.

**Fix.** Every 15 s the leader lists `epochs/`, and deletes each epoch again that both its metadata and the last snapshot show as closed.

**Test.** `late_object_of_a_closed_epoch_is_deleted_and_foreign_objects_stay`. On real processes, the object was gone 8 s after it had appeared.

**Cost.** A few listings every 15 s. Nothing bounds the delay of a write, so such an object can still exist for up to 15 s after the confirmation, or after it arrives.

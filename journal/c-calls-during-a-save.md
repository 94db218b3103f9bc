# A C application that saved in the background never sent

**Found by** an independent, model-run test. An event loop called `asterism_is_enabled` and `asterism_add` in each frame, and a save took 25 ms: 790 saves and no request in 20 s.

**Cause.** The core sends only what it has saved, so calls during a save are deferred. But every other function applied them, and the state had changed again by the end of each save.

**Fix.** During a save, only a response or a change of the opt-out applies them. `asterism_count_pending` adds the deferred measurements, and a flush is repeated once they are applied.

**Test.** The test of calls during each save in `crates/client-c/tests/embedding.rs` now makes those other calls too.

**Cost.** `asterism_list_pending` shows such a call only after the next poll.

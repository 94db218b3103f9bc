# A store whose first open met a full disk counted as lost

**Found by** an independent, model-run test of the clients.

**Symptom.** After one failed first start, the Rust client reported `StateLost` and `submit` refused, both until the next epoch.

**Cause.** A new store was marked by content in its lock file, which was written after the file was created. An empty lock file without a state means a loss.

**Fix.** The marker is an empty file, `new`, which is durable before the lock file is created. No failure or crash leaves the lock file alone. The earlier marker is still read.
The TypeScript stores and the C example write their marker after the first state, and were not affected.

**Test.** `store_whose_first_open_met_a_full_disk_is_still_new`.

**Cost.** None. A store that an earlier release left in that condition cannot be told from a lost one, and still waits for the next epoch.

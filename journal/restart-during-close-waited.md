# A power cut during a close made the majority wait for a dead node

**Found by** an independent, model-run test.

**Symptom.** All nodes stopped just after the close marker was written, and two of three returned. They refused reports and reads for 483 s, although the store was up and could have replaced the missing witness.

**Cause.** The comparison with the store took each marker for a committed close, and so took disks without that close for old copies. But a marker precedes the close.

**Fix.** A marker is also explained by the state `Closing` in the disk's metadata. If the close did commit later, its snapshot is in the log, and the leader merges that.

**Test.** `majority_that_restarts_after_the_close_marker_needs_no_third_node`.

**Cost.** An old disk can now vote during a close, as it can at any other time when the log vouches for it. One of 400 seeds with outages of the store did so, after two other nodes had computed their results.
All counts were exact, but those files differed from the new close's, which raised `result_diverged`. A discarded replica's file is now no such evidence while `old_disk_voted` is listed. The test is `promises_hold_in_store_outage_seed_47000330`.

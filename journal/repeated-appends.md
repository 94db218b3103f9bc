# Repeated appends fill a slow link

**Found by** an independent, model-run test of the cluster.

**Symptom.** A follower that the majority needed had missed 41 MiB of log. Its link of 2 Mbit/s carries that in 172 s, but no read succeeded in 610 s, without any load. Release 0.3.0 fails too.

**Cause.** After a heartbeat response, raft-rs sends a full append even to a follower that has not answered the last one. The limit of one per 500 ms and shard exceeds such a link, so duplicates fill its queue.

**Attempt.** With `experiments/empty-probes.patch`, such a follower gets an empty append, and its acceptance ends the probe. In one run on real processes, the follower then received 41 MiB, and the value appeared after 187 s.
But `shard_that_shrinks_just_after_a_second_failure_keeps_its_majority` failed, the only one of the simulation's 239 library tests. Its cause is unknown, and the random seeds were not run, so the patch is not adopted.

**Test.** `known_issue_follower_catches_up_over_a_link_on_which_an_append_takes_seconds`, whose assertion holds with the patch.

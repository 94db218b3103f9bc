# Repeated appends filled a slow link

**Found by** an independent, model-run test of the cluster.

**Symptom.** A follower that the majority needed had missed 41 MiB of log. Its link of 2 Mbit/s carries that in 172 s, but no read succeeded in 610 s, without any load. Release 0.3.0 fails too.

**Cause.** After a heartbeat response, raft-rs sends a full append even to a follower that has not answered the last one. The limit of one per 500 ms and shard exceeds such a link, so duplicates filled its queue.

**Fix.** Such a follower gets an empty append, whose response shows whether an earlier one was lost. Its acceptance ends the probe.
In one run on real processes, the follower then received 41 MiB, and the value appeared after 187 s.

**A wrong test.** `shard_that_shrinks_just_after_a_second_failure_keeps_its_majority` failed with the fix, although every shard had a leader.
It asked a random node for the status, possibly the paused one, and that request outlasts the test's timeout. The fix had only shifted the random numbers. The test now requires the answer from every running node.

**Test.** `follower_catches_up_over_a_link_on_which_an_append_takes_seconds`.

**Cost.** One more round trip after a lost probe. Earlier releases answer empty appends too.

# A leader with a slow fsync resigned late

**Found by** an independent, model-run test of the [resignation](leader-with-a-slow-fsync.md).

**Symptom.** Each fsync of one of three nodes took several seconds, under a light load. Reads failed for 31 to 72 s in 4 of 12 runs.

**Cause.** Once a second, the quorum check of raft-rs clears the activity of all followers until their next response, which takes up to 250 ms in an idle group.
An attempt to resign in that time found no successor, but started the interval of 10 s. So the next attempt had the same phase, and failed too. The resignation for a job that hangs had the same defect.

**Fix.** The interval starts only with a transfer. Otherwise the next tick tries again.

With real processes and fsyncs of 4.5 to 9 s, at most 9 reads in sequence failed in 8 runs, at one read a second. Before the fix it was 22 in 6 runs.

**Test.** `leader_with_a_slow_fsync_resigns_at_the_first_heartbeat_response_after_a_quorum_check`.

**Cost.** None.

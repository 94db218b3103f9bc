# A delayed ping of an earlier start was taken for a fork

**Found by** the fault simulation, in seeds 3627 and 4339 of commit 4e34d9f. It was not shown with real processes.

**Symptom.** A node restarted while a peer was paused. When the peer resumed, it raised `old_disk_voted`, marked the open epochs and discarded its replicas.
In one seed the restarted node discarded its whole disk too. Neither disk was old.

**Cause.** Since [the fix for restores that set the clock back](copy-without-a-witness.md), a witness orders the start that sends a ping after all that it has admitted,
unless one of those is up. The paused peer read a ping of the later start, the end of a connection, and then a ping of the earlier start, whose log positions were lower.

**Fix.** A ping no longer reorders a start that the witness has admitted, or whose record the last admitted start has. The witness remembers the last 64 boot IDs of each peer.

**Tests.** `delayed_ping_of_an_admitted_start_is_no_fork` and `delayed_ping_of_a_start_that_the_witness_missed_is_no_fork`. Both seeds pass at that commit with the fix.

**Cost.** Up to 64 boot IDs per peer in memory. No format changes.

**Limit.** A start that the witness never admitted is recognized only while its successor has the record, which is at least until the witness has answered the successor.

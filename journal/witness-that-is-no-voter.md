# An intact witness was taken for one that had lost its replica

**Found by** the fault simulation, in seeds 2136, 2282 and 3351 of commit 4e34d9f. It was not shown with real processes.

**Symptom.** A node started on copied files after a change of membership, while the group had no leader. It raised `old_disk_voted` and marked open epochs, although its witnesses had their data.

**Cause.** A witness reports the logs of only those replicas that know themselves to be voters, and [a missing log counted as a lost replica](copy-without-a-witness.md).
In two seeds the witness did not know of its promotion yet. In the third, the copy did not know of the witness's removal.

**Fix.** The witness reports its other replicas separately, with their identities. One counts as intact if the copy knows that identity as a voter, and its log ends no later than that of a voter.
The copy supports only a leader with that log, so no entry can be forgotten. A voter that was replaced while the copy was down (seed 10249 of commit 95d895a) reports [the log that it has removed](move-during-a-rebuild.md).

**Tests.** `witness_that_is_no_longer_a_voter_has_not_lost_its_replica` and `moved_node_takes_no_replaced_voter_for_a_lost_witness`.

**Cost.** One more field in the pings of release 0.3.1.

**Limit.** The epochs are still marked if such a witness has a longer log than every voter, or runs an earlier release. It is never elected, so a wait for its entries might not end.

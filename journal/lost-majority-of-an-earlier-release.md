# A lost majority of release 0.3.0 was neither fenced nor noticed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An upgraded survivor ran `recover`, and the two lost nodes of release 0.3.0 were started again. They reached it, but acknowledged 20 values of 50 reports. The epoch closed as complete without them.

**Cause.** The recovery raised the cluster version. The survivor then dropped their frames, and sent only frames that they cannot decode. So its pings did not [fence](survivor-recovery.md#fencing) them.
That release also does not name the epochs that it has [served](returning-majority.md).

**Fix.** A node exchanges pings, and nothing else, with a lost node in that node's version. From a ping of an earlier release, it marks the epochs that have started in the sender's history, and those in which it leads a shard.
Both need a majority. A test of this fix found that a single lost leader that resumes from a pause marked a complete epoch, so leadership counts only while the sender hears another lost node.
Ignoring it altogether would hide a loss: after a long downtime, a majority serves an epoch before its confirmed time starts it.
That test also found that shards which the lost majority had created kept acknowledging reports after the contact. A ping to such a node now names each group that it leads as recovered.

**Tests.** `lost_majority_of_0_3_is_fenced_and_marks_the_epoch_that_it_has_served` and `lost_majority_of_0_3_is_fenced_in_the_shards_that_it_has_created`, in the upgrade suite, and `lost_leader_marks_its_epoch_only_if_it_hears_another_lost_node`.

**Cost.** None. No format changes. Such a node discards its replicas of the recovered groups and of those that it leads, but does not learn of its removal, so its disk must still be erased.

**A resumed node.** If the other lost node died just after the pause began, the resumed one could still mark a complete epoch (5 of 17 runs), probably because it reads buffered frames.
A leader writes each report to its log. So leadership no longer counts if the sender has the start and the fsynced position in that epoch's log that this node had stored before the recovery.
Its later frames do not update those positions. The test is `resumed_lost_leader_does_not_mark_an_epoch_whose_log_is_unchanged`.

A second script showed that false mark only once in about 60 runs, so it gives no rate for the fix. When both lost nodes resumed for 0.7 s and acknowledged nothing, it counted 8 marks in 8 runs before the fix, and 4 after.
When they acknowledged a report, the epoch was marked in both runs.

**What remains.** A ping of 0.3.0 does not show whether a new record is a vote or an acknowledged report, so either marks the epoch: `known_issue_vote_of_a_resumed_lost_node_of_0_3_marks_the_epoch`.

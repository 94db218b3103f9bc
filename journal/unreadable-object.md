# One unreadable object blocked the close, or a rebuild, for good

**Found by** an independent, model-run test.

**Symptom.** One flipped bit in SeaweedFS made it fail the read of one object. A healthy epoch stayed `closing`, or a rebuild stayed at 61%. No cause or log named the object, and `epoch force-close` refused.

**Cause.** Each read error was repeated without a bound, and with it the whole assignment.

**Fix.** A read counts as unreadable after it has failed for 10 s while the node's probe succeeds. Then:

- The scan takes the summary of the previous object, and treats the later ones as uncommitted. That gives up nothing.
- A node finishes its assignment without the object, and the leader gives that one to the next node. `report_log_unreadable` names the key.
- A rebuild, or a check of old disks, waits. `epoch force-close` marks the epoch, and lets the replay skip what stays unreadable.
- The check at an ordinary close skips the object after a second assignment has failed, without a mark, as it does for a missing one. The shards have every acknowledged report then.
- The restore of a result file names the key too, and `force-close` can give that file up. An independent, model-run test found this case missing from the first version.

Skipping the object of a rebuild after a timeout was the alternative, and is what the documents had promised. But a timeout does not prove that an object is lost, and the close then deletes it.
Stopping the epoch, as `force-close` does in other cases, was rejected too: it would give up the objects that are not replayed yet.

**Tests.** `unreadable_result_file_is_named_and_can_be_given_up`, `unreadable_object_stops_a_rebuild_with_a_cause_until_it_is_repaired_or_given_up` and `unreadable_last_object_does_not_stop_the_close_of_intact_shards`.
With SeaweedFS, the healthy epoch closed 32 s after its grace period with 200 of 200 reports. The rebuild waited, and after `force-close` it had 190 of 200, marked, which is all but that object's.

**Cost.** A rebuild with a lost object needs the operator. Until all nodes have version 6, such a replay still only waits, and names the key in the log.

# A delayed forwarded ping let an old copy pass its witness

**Found by** a review of the code, and shown in the fault simulation. It was not shown with real processes.

**Symptom.** A third node forwarded the frames between two others, and was paused. The two reconnected and acknowledged reports. Then one lost its disk, and the other returned from an old copy.
If the third had resumed between their starts, acknowledged reports were lost without a mark or a cause.

**Cause.** A witness counts its check as exact once its process has had a ping of the other node, because that ping is [later than all that it has lost](move-during-a-rebuild.md).
The forwarder delivered a ping that was older than the witness's process, and than the copy.

**Fix.** A forwarded ping counts for that only if it names the witness's current boot ID.

**Test.** `forwarded_ping_from_before_the_start_of_a_witness_verifies_no_copy`.

**Cost.** Across a broken link, the check becomes exact one ping later. No format changes.

# A deletion was confirmed without a relay whose removal had been reversed

**Found by** an independent, model-run test of the fix for [relays that a recovery has lost](relay-unknown-after-a-recovery.md).

**Symptom.** A relay was removed while it was down, and readmitted. Epochs later it took an upload and died. `recover` continued from a node that had missed the readmission, and confirmed the deletion of that epoch.

**Cause.** The surviving record said that the relay was leaving, so it could store no further epoch. A recovery reset only the members.

**Fix.** It resets every relay that is not removed. The next report decides the role, and until then the relay may store any epoch of the lost history.

**Test.** `deletion_waits_for_a_leaving_relay_whose_readmission_is_lost`.

**Cost.** A recovery cancels a removal of which the relay has not heard, so the operator must repeat it.

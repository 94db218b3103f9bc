# A boot of two new relays marks a complete epoch

**Found by** an independent, model-run test of the relays. No fix was tried.

**Symptom.** A new deployment with two relays lost power 0.1 to 0.3 s after it was first ready. Its first epoch was marked incomplete, although no disk was lost.

**Cause.** Probably neither relay had saved the other's disk ID, so each took its only [witness](relay-witness-across-starts.md) for an empty disk. This was not traced.

**Test.** `known_issue_boot_of_two_new_relays_counts_as_lost_disks`.

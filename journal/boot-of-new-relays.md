# A boot of two new relays marked a complete epoch

**Found by** an independent, model-run test of the relays.

**Symptom.** A new deployment with two relays lost power 0.1 to 0.3 s after it was first ready. Its first epoch was marked incomplete, although no disk was lost.

**Cause.** Neither relay had saved the other's disk ID, so each took its only [witness](relay-witness-across-starts.md) for a replaced disk.

**Fix.** The directive has the committed disk ID of each peer that lacks no copies of a lost disk. A relay that has never met its only witness expects that ID.

**Tests.** `boot_of_two_new_relays_keeps_their_disk_ids`. `snapshot_from_before_the_first_contact_is_marked_beside_an_empty_disk` shows that a real loss is still marked.

**Cost.** A further field in the directive, which release 0.3.0 ignores.

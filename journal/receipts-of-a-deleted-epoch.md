# A restarted relay saved receipts of a deleted epoch

**Found by** seed 96000137 of the simulation with `--relay-zones`.

**Symptom.** A second after a restart with a wrong clock, two relays had files of an epoch whose deletion was confirmed.

**Cause.** The clock was behind, so the cached configuration gave the deleted epoch a new record. The relay then recovered the fingerprints of recent commits from its neighbor, and saved them, because that record was not closed.

**Fix.** Fingerprints are saved only for an epoch that the last directive lists.

**Test.** `restart_with_a_clock_that_is_behind_saves_no_receipt_of_a_deleted_epoch`.

**Cost.** None was measured.

# A returning relay delivered its files again

**Found by** `relay_that_pauses_or_stops_after_one_upload_does_not_repeat_it`, when a further message changed its random delays. It was not shown with real processes.

**Symptom.** A relay returned over a minute after its peer had delivered its files, and sent all of them again at once. The cluster counts a duplicate once, but the burst makes the reports easier to link.
It happened in 3 of 1,400 pauses, and after a boot whose first directive took 5 s.

**Cause.** The peer dropped its tombstones, the records of delivered files, as soon as the relay answered a poll. But the relay learns of them only by its own poll, which can come later.

**Fix.** A tombstone also stays until that relay has sent a request. None of the 1,400 pauses then repeats an upload.

**Test.** `peer_remembers_its_deliveries_until_the_returning_relay_asks` in `crates/spool/tests/spool/takeover.rs`.

**Cost.** None.

**Limit.** If the answer to that first poll is lost, the files are still repeated.

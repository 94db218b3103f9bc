# Hedged evaluations kept a ready upload waiting

**Found by** a review of the code.

**Symptom.** All randomness replicas hung, and a Rust client had one measurement with cached randomness and one without. In virtual time against mocks, the first was uploaded after 62 s with two replicas, and after 341 to 512 s with three to five.

**Cause.** A session starts an upload only with no request in flight. Each timeout started a hedge beside the remaining request, until every replica's backoff exceeded the timeout.

**Fix.** An evaluation that is over 10 s old is not hedged.

**Test.** `hedged_evaluations_at_hanging_replicas_do_not_starve_an_upload`.

**Cost.** If two replicas hang, the third is asked 1 s later.

# Hedged evaluations kept a ready upload waiting

**Found by** a review of the code.

**Symptom.** All randomness replicas hung, and a Rust client had one measurement with cached randomness and one without. In virtual time against mocks, the first was uploaded after 62 s with two replicas, and after 341 to 512 s with three to five.

**Cause.** A session starts an upload only with no request in flight. Each timeout started a hedge beside the remaining request, until every replica's backoff exceeded the timeout.

**Fix.** An evaluation that is over 15 s old is not hedged. The first limit, 10 s, ended before a hedge's connect timeout, so in a model-run test a healthy third replica was asked after 30 s instead of 11 s.

**Tests.** `hedged_evaluations_at_hanging_replicas_do_not_starve_an_upload` and `third_replica_is_asked_after_the_connect_timeout_of_a_hedge`.

**Cost.** If two replicas hang, the third is asked 1 s later.

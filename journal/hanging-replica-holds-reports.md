# One hanging replica cost short sessions their held reports

**Found by** an independent, model-run test of the clients.

**Symptom.** With `hold_until_key_destroyed`, one of two randomness replicas hung during the grace period. C and TypeScript applications that ran for 10 s at a time delivered nothing, and their single values expired.

**Cause.** The check of the key's destruction waited for the transport's timeout of 30 s, and each process started it again.

**Fix.** After a quarter of the grace period, when the replicas that answer suffice, each request has a timeout of 3 s. It does not apply to the last replica if none has answered,
or to the round after an unanswered one, so a slow link still delivers.

That round first waited for the next pass. A second model-run test showed that a process with one pass then delivered nothing, if one replica took 3.5 s and the last was down.
An unanswered round with a timeout is now repeated at once.

**Tests.** `hanging_or_slow_replica_does_not_outlast_a_short_session`, and "the request to a hanging replica is aborted after a quarter of the grace period" in `held-reports.test.ts`.
For the repetition, `one_pass_releases_reports_if_one_replica_is_slow_and_the_other_fails` and "one pass releases held reports if a replica is slow and the last is down".

**Cost.** From then on, a replica that takes over 3 s counts as unreachable, and cannot hold the reports back.
If all replicas hang, a pass can take two rounds.

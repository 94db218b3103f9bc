# Hanging replicas blocked a client whose relays forward evaluations

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** A client's clock was in the next epoch, and all of its several randomness replicas hung. Flushes with a timeout of 10 s delivered nothing, and one without took 121 s with three replicas.

**Cause.** The limit of three failed time requests applied only with no request in flight. Each timeout started a new hedge beside the previous one, which exceeded the limit.
That affected the Rust and C clients. In all clients, the wait for the timeouts of 30 s also outlasted every flush of 10 s.

**Fix.** The limit applies to hedges too. A request that only checks the epoch has a timeout of 5 s.

**Tests.** `hedged_time_requests_end_if_all_replicas_hang`, `hanging_replicas_do_not_outlast_a_short_flush_in_a_disputed_epoch`, and the latter case in `single-values.test.ts`.

**Cost.** If no replica answers within 5 s, a relay with a slow clock still moves measurements to the previous epoch.
A session with a single value from near the rollover still waits for the timeouts of three requests.
Each process waits the 5 s again, so shorter flushes deliver nothing, unless an [epoch probe](client-limits.md) decides first. The check stays, because without it one relay's clock causes wrong counts.

**Attempt.** A timeout of 1.5 s lets that flush deliver, but counts a measurement in the wrong epoch if a relay's clock is behind and the first answer of a replica takes 2 s:
`replica_that_answers_after_two_seconds_overrules_a_relay_with_a_slow_clock`. Until that answer, the client cannot tell the two cases apart.

**The signal of a TypeScript `flush`** takes effect only after these requests. Aborting them was rejected: an unanswered time request can expire a single value, and short flushes over a slow link would never finish an evaluation.

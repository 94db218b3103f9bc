# Hanging replicas blocked a Rust client whose relays forward evaluations

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** A client's clock was in the next epoch, and all of its several randomness replicas hung. It delivered nothing.

**Cause.** The limit of three failed time requests applied only with no request in flight. Each timeout started a new hedge beside the previous one, so there always was one.

**Fix.** The limit applies to hedges too. The C client shares this code, and the TypeScript client tries each replica once.

**Test.** `hedged_time_requests_end_if_all_replicas_hang`.

**Cost.** None. Such a session still waits for the timeouts of three requests.

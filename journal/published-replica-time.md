# One replica's wrong clock moved single values between epochs

**Found by** an independent, model-run test of the clients.

**Symptom.** With one of two replicas an hour ahead, clients with correct clocks published the last epoch's single value in this one. With one 10 minutes behind, they dropped a current value as expired.

**Cause.** `unix_time_s` of `/v1/keys` was the replica's wall clock, and clients take it as evidence of a measurement's epoch.

**Fix.** It is the agreed time, which one wrong clock does not change. The wall clock is used alone only after a restart without a peer. The replica's monotonic clock now includes a suspend.

**Test.** `published_time_is_right_while_one_clock_is_wrong` in `crates/randomness/src/replica/tests/clocks.rs`.

**Cost.** The cluster's `randomness_clock_offset` no longer shows one replica's wrong clock. The replica's own alert does.

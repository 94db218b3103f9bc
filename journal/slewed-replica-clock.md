# One replica with a fast clock destroyed the key on its peer

**Found by** an independent, model-run test of the core.

**Symptom.** A time daemon slewed one replica's clocks by 8.3%. The healthy replica destroyed the key 9 s before the end of a 120 s epoch.

**Cause.** The median of three sources included the peer's monotonic estimate. A slew moves the monotonic clock too, so one machine supplied two of the sources.

**Fix.** The peer's estimate counts only to measure a downtime, and only if the replica's own wall clock shows a negative one or more than `max_restart_gap_s`.

**Test.** `peer_whose_clocks_both_run_fast_destroys_only_its_own_key` in `crates/randomness/src/replica/tests/clocks.rs`.

**Cost.** A replica whose wall clock resumes where it stopped looks like the healthy one of that pair. It lags by its downtime until the clock is set.

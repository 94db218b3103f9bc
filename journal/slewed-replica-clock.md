# One replica with a fast clock destroyed the key on its peer

**Found by** an independent, model-run test of the core.

**Symptom.** A time daemon slewed one replica's clocks by 8.3%. The healthy replica destroyed the key 9 s before the end of a 120 s epoch.

**Cause.** The median of three sources included the peer's monotonic estimate. A slew moves the monotonic clock too, so one machine supplied two of the sources.

**Fix.** A replica records the part of a peer's lead that has grown gradually, also in its state file, and discounts it. A lead that appears at once means that its own clocks have stood still, so it follows that:
at once after a start, and otherwise with the usual delay before a destruction. The reported clock offset includes a peer whose two clocks agree, so both replicas raise the alert.

A first version ignored the peer whenever the own wall clock was near the stored time. A review showed that a replica whose clock resumed where it had stopped then served ended keys without a bound,
and that a restart beside a slow clock lost its downtime.

**Tests.** In `crates/randomness/src/replica/tests/clocks.rs`: `peer_whose_clocks_both_run_fast_destroys_only_its_own_key`, `replica_whose_clocks_stood_still_follows_its_peer`
and `rolling_restart_beside_a_clock_that_is_behind_loses_no_time`.

**Cost.** A replica whose clocks are slewed behind looks like the healthy one of such a pair. It keeps each key for as long as it lags, until its clock is corrected.

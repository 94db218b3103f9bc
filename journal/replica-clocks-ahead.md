# Two replicas with clocks ahead destroyed the week's key

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** The clocks of both randomness replicas stepped 8 days ahead for 5 s. The key was gone, and no client could report for the rest of the week.

**Cause.** Two wall clocks that agreed confirmed each other at once, although machines of one operator often share a time source.

**Fix.** Serving and destroying follow different times. The agreed time selects the epoch to serve, as before, from a copy of the seed, and can go back. The stored seed follows only once the difference
has lasted 10 times its size, 6 hours at most, and a larger step restarts that wait. One delay for both would have stopped all clients after each long outage.
`/v1/keys` has `oldest_key_epoch`, for which clients with `hold_until_key_destroyed` wait.

A wall clock below the stored time is known to be wrong. After an outage of all replicas it no longer takes part in the median, where it had kept an ended key in service for the length of the outage.

**Tests.** In `crates/randomness/src/replica/tests/clocks.rs`: `all_clocks_ahead_for_hours_destroy_no_key_with_or_without_a_restart`,
`ended_key_is_not_served_after_a_long_outage_and_is_destroyed_within_six_hours` and `clock_a_week_behind_serves_no_ended_key_after_an_outage_of_all_replicas`.
For the clients, `held_report_waits_for_a_key_that_outlives_its_epoch`.

**Cost.** After an outage of all replicas for more than `max_restart_gap_s`, an ended key stays on disk for up to 6 more hours, unless the operator runs `confirm-epoch`. Clients of 0.3.0 do not wait for that.
Clocks that all stay ahead for longer than the delay still destroy the key: to the replicas that is a real outage, after which the key must go. See `known_issue_all_clocks_ahead_for_over_six_hours_destroy_the_key`.

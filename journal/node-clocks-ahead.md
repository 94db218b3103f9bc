# Nodes with clocks ahead closed an epoch early

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** Two of three nodes were replaced by machines whose clocks were 9 days ahead. The epoch closed 8 days early, and its sealed shares were deleted.
In the simulation, nodes that restarted with clocks ahead also closed it once the randomness service had been unreachable for an hour.

**Cause.** Missing evidence counted as confirmation: a new disk trusted its first clock reading, and every node trusted its wall clock after an hour without the randomness service.

**Fix.** A new disk starts its estimate at the committed time, like a node that has been down since then, and every node takes the time that a majority has confirmed, which each ping carries. The timeout
for the randomness service is gone. The estimate also no longer follows a wall clock back past that service's time, after which the correction counted as a step and delayed the close by up to an epoch.

**Tests.** In `crates/fault-simulation/src/directed_tests/clocks.rs`: `new_disks_with_clocks_ahead_close_no_epoch`,
`restart_with_clocks_ahead_closes_no_epoch_however_long_the_randomness_service_is_down` and `epoch_closes_on_time_after_all_clocks_were_behind_for_hours`.

**Cost.** While the randomness service is unreachable, an outage of the cluster delays the close by its length, unless the operator runs `epoch confirm-time`.

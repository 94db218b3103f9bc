# The cluster committed a key that a reseed had replaced

**Found by** a review of the journal, the tests and the documents' limits, and an independent, model-run test of the threshold.

**Symptom.** A stopped replica missed `reseed --force` while the nodes were down, and started alone. The cluster committed its key for the next epoch. When the peer returned, both served the new key,
and no client could report. Separately, a replica without any state ended the wait of one that had missed a reseed.

**Cause.** A restart within `max_restart_gap_s`, or with a clock that was behind, was assumed to have missed nothing. Any answer of any peer counted as a verification.

**Fix.** After every start, a replica serves and announces no later epoch until it has every reseed: it has merged a second state, or all peers have answered. `--force` skips one replica at most, so two states
suffice. An empty replica copies no single unverified state. Relays therefore cannot pair a prefetched old key with a replica that missed the reseed.

A reseed that skips a replica raises the generation by a random step, so that the cluster can tell two such reseeds apart. `reseed` also no longer succeeds while a replica's write has failed,
or in the last minute of an epoch on a replica whose confirmed time lags.

**Tests.** In `crates/randomness/src/replica/tests/reseeds.rs`: `replica_that_restarts_alone_serves_no_later_epoch_until_the_operator_confirms`, `replica_that_missed_a_reseed_never_announces_the_replaced_key`,
`empty_replica_verifies_its_peer_only_if_no_other_state_exists`
and `status_lists_no_key_whose_seed_is_not_stored`. In `tests/service`: `forced_reseed_skips_only_one_replica` and `forced_reseeds_that_miss_each_other_get_different_generations`.

**Cost.** If a replica restarts while all its peers are down, and none returns by the end of the epoch, clients wait for `randomness confirm-epoch`. The replica cannot tell that case from the one above.
Meanwhile it lists no future key, so a relay that lacks the next epoch's configuration cannot prefetch it.

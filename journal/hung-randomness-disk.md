# A randomness replica with a hung disk answered nothing

**Found by** an independent, model-run test, and shown with real processes.

**Symptom.** A replica's fsync hung across the end of an epoch. From then on its requests hung too, so a client without relays waited for its timeout before it tried the other replica.

**Cause.** The write that destroys the ended key holds the lock that every request needs.

**Fix.** The write runs on its own thread, and counts as failed after 5 s. The replica then answers 503 until the write has succeeded. If the keys have changed meanwhile, it writes again first.
No request waits for the retries. At first they did, so in a second test an fsync that failed after 6 s blocked requests for 70 of 76 s. That also holds after a write that fails in less than 5 s.

`reseed` reported a failure if a write took over 5 s, although the new seed took effect. It now waits up to 60 s for each replica's write, and after that says that the reseed may still take effect.
The periodic write of the confirmed time no longer runs on the task that accepts admin connections and polls the peers.

**Tests.** `hung_write_of_the_confirmed_time_does_not_block_the_task_of_the_timers`, `reseed_waits_for_a_replica_that_stores_the_seed_late`, and `write_that_hangs_counts_as_failed_and_its_end_confirms_no_later_keys`,
`retry_of_a_write_that_has_failed_in_time_blocks_no_request` and `retry_of_a_write_that_has_timed_out_and_failed_blocks_no_request` in `crates/randomness/src/replica/tests/mod.rs`.

**Cost.** Requests still wait once, for up to 5 s. If a replica's disk keeps failing, or a replica stops during the command, `reseed` fails only after 60 s.

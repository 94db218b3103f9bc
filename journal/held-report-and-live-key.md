# A held report left while its key still existed

**Found by** an independent, model-run test of the threshold.

**Symptom.** With `hold_until_key_destroyed` and relays, a client uploaded its report although both randomness replicas were down with the key on disk, or were 2 minutes late and still evaluated guesses.

**Cause.** The client took the next epoch's signed configuration as proof of the destruction. The cluster signs it by its own clocks. Without relays the client asked one replica, and so missed a late second one.

**Fix.** On both paths, the client asks every replica in `randomness_urls` for its epoch, and sends once all are past the report's epoch. A replica that does not answer is
waited for during the first quarter of the grace period. After that, the others suffice, or a removed replica would cost installed clients every report. The client never sends while one
replica has the key or none answers. This replaces a wait of up to 5 s on the local clock.

**Tests.** `held_reports.rs` and `held-reports.test.ts`. The two tests of an early announcement now delay the replicas instead of the client's clock.

**Cost.** One request per replica and epoch. While a replica is down, held reports are up to a quarter of the grace period late, and a client that is online only then misses the epoch.

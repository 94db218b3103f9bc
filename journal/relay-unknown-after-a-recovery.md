# A deletion is confirmed without a relay that a recovery has lost

**Found by** seed 20039 of the relay simulation.

**Symptom.** A relay joined, stored two epochs and went down. After `recover`, the cluster confirmed the deletion of both epochs, although that relay's disk had their files.

**Cause.** By the seed's log, the surviving metadata was older than the relay's first report. The cluster waits only for the relays in its metadata.

**Fix.** None was tried. The relays that are up could name the peers that the cluster lacks.

**Test.** `known_issue_deletion_is_confirmed_without_a_relay_that_a_recovery_has_lost` runs that seed, so a change of the simulation's schedule can make it pass without a fix.

# A relay's slow clock moved measurements to the previous epoch

**Found by** an independent, model-run test of the clients.

**Symptom.** One relay's clock was 30 minutes behind. Its clients recorded 20 s into epoch 10, and their reports counted in epoch 9. Their single values were dropped as `AlreadyRecorded`.

**Cause.** The relay served the ended epoch's configuration, and the clients trusted it over their own clocks. Their randomness was cached, so no evaluation failed with 410.

**Fix.** If the local clock is in the epoch after the announced one, the client asks a randomness replica. If that is in a later epoch too, the relay has failed, and the next one is asked.
If no replica answers, the relay's epoch applies, so that a client's fast clock cannot stop its reports.

Letting the relay refuse was rejected: it knows only the highest time of any collector, so one collector's fast clock would stop all relays. Clients of earlier releases therefore keep the mistake.

**Tests.** `relay_with_a_slow_clock_moves_no_measurement_to_the_previous_epoch`, `local_clock_in_the_next_epoch_blocks_no_session`, and the same cases in `single-values.test.ts`.

**Cost.** While a client's clock is in the next epoch, each session with a new measurement has one direct request to a replica, and waits for 5 s if all replicas hang.

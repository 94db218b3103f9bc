# A slow clock dropped an epoch's first single value

**Found by** an independent, model-run test of the clients.

**Symptom.** A client whose clock was 2 minutes behind had a session shortly before the rollover, and recorded 20 s after it. It dropped that value as `AlreadyRecorded`, and published the epoch's second one.

**Cause.** An announced epoch stayed valid until its end by the local clock, so the client sent no request that would have shown the rollover.

**Fix.** The client computes the earliest time of the rollover from the latest time that the services can have had, with a margin of 300 s. From then on, a new single value needs a new announcement.

**Tests.** `announcement_from_before_the_rollover_drops_no_value_of_the_next_epoch`, and the same case in `single-values.test.ts`.

**Cost.** Without relays, two requests for a single value from an epoch's last 5 minutes. With relays, one request if a session from the last two slots is still in use.

# A slow relay moved measurements to the previous epoch while no replica answered

**Found by** a model-run reading of the history. It was a stated cost of the [timeout for hanging replicas](time-request-to-hanging-replicas.md).

**Symptom.** A relay's clock was behind at the rollover, and no randomness replica answered within 6 s. A measurement whose randomness was cached counted in the previous epoch.

**Cause.** After that timeout, the relay's epoch applied.

**Fix.** The epoch stays disputed, and no measurement is assigned to it. The session uploads the reports that are already assigned, and then repeats the probe and the request for the time with the usual backoff.
Those retries have no short timeout, so that a slow link gets an answer. A local clock in any later epoch now starts a dispute, and not only one in the next, because an hourly epoch can be several behind.

**Test.** The scenario "a measurement waits for a replica if the relay may still be in the previous epoch". Two TypeScript tests expected a delivery without any replica, and now expect it only if the relay forwards the probe.

**Cost.** A client whose clock is in a later epoch sends no new measurement while it reaches no replica, directly or through a relay.

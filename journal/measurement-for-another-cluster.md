# A measurement reached another cluster that shared the store

**Found by** an independent, model-run test of the clients.

**Symptom.** 50 new stores recorded a value with one cluster's configuration, and were then opened with that of a cluster with another schedule. The second cluster published the value.

**Cause.** Until its first session, a schedule counted as a possible misconfiguration, and the next schedule took over its measurements.

**Fix.** A measurement belongs to the schedule with which it was recorded. If that schedule never returns, the measurement expires, and the application is told.

**Tests.** `schedules.rs` and `schedules.test.ts`. The TypeScript test of a reverted release expected the takeover, and now expects that the measurement stays with its schedule.

**Cost.** What a release with a wrong schedule records is not delivered by its successor. A TypeScript store of an earlier release does not name the
schedule of measurements from before its first session, so those still go to the first cluster.

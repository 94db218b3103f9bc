# The client told the application whether it was in a secret sample

**Found by** an independent, model-run test of the threshold.

**Symptom.** Of 200 profiles of the C client, exactly the sampled ones got a `report_count` of 2 instead of 1.

**Cause.** A measurement outside the sample left the queue at once. So in all three clients the number of acknowledged reports, the number of pending measurements and later drops differed.

**Fix.** Such a measurement takes the same steps as any other, with an empty report. A relay gets it as a padding envelope. Without relays it leaves the queue at its due time, with no request.
Omitting private metrics from `report_count` was rejected: the pending count and the drops would still differ. The stored format is unchanged, and an earlier release cannot seal such a measurement.

A second test found that the empty report changed the size of an upload with a wide metric: 79 sampled profiles of 700 sent 6,954 bytes, and the others 3,480. The padding now follows from the metrics' report sizes.

**Tests.** `private_sample.rs` and `private-sample.test.ts` compare all that profiles in and outside the sample observe.

**Cost.** Every client evaluates a private metric's prefixes and uploads, instead of 10.5% of them. Without relays, a failure of the report's request still occurs only in the sample.

**Release 0.3.0.** An independent, model-run test of mixed releases showed that a client of 0.3.0 without relays posts such an empty report, and tells the application that it was refused. Counts stay exact.
A new state version would prevent that, but 0.3.0 could then not open the store at all, and it discloses the sample anyway.
Returning a store to 0.3.0 is no longer supported. The empty report is still stored at the assignment, because a tab of 0.3.1 that shares the store would otherwise seal the values.

# A retired metric was active again after a recovery

**Found by** a test of a suspected defect in the fault simulation.

**Symptom.** A metric was retired while one node was down. After `recover` from that node it was active, although other disks that had seen the retirement were intact but for their metadata logs.

**Cause.** `node-state` had only the metrics' definitions, without their retirements, expiries and annotations.

**Fix.** The [stored copy of the metadata](epoch-unknown-to-the-survivor.md) replaces that list. If the recovery cannot continue from the latest copy, such as that of a node without storage, it takes the metrics from it
with their retirements and annotations. A retirement that no remaining disk has seen is lost like any other change, and the runbook says to check the metrics.

**Test.** `retirement_that_the_survivor_missed_is_kept`.

**Cost.** That of the stored copy.

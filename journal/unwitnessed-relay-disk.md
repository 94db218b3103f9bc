# A snapshot beside an empty disk lost reports without a mark

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** One of two relays lost its disk, the other returned from a block-level snapshot, and the nodes had restarted. The epoch closed as complete with 50 of 110 confirmed reports.

**Cause.** An old disk is detected by a version that peers store and collectors keep in memory. When nobody knew a version, the disk counted as current.

**Fix.** After a boot, a relay with only one neighbor needs a witness: that neighbor's record of its disk, or a collector that knows one of its last versions. It publishes no version until then, so that no witness is its own echo.
Without one it reports a new disk, and the cluster marks the open epochs. With more neighbors, an intact one [that was running](relay-witness-that-was-down.md) is the witness, or two have lost their disks, which is marked already.
Committing the versions was rejected: it takes a log entry every few seconds, and misses the uploads of a cluster's outage. Each collector [saves them in a file](saved-relay-versions.md) instead.

**Test.** `boot_beside_the_empty_disk_of_the_only_neighbor_needs_a_collector_as_witness` in `crates/fault-simulation/src/directed_tests/receipts.rs`.

**Cost.** With two relays, a power loss of the whole site that destroys one relay's disk marks the open epochs, even if the other disk is intact.

**What cannot be fixed.** Only two relays know of an upload when it is confirmed. If one loses its disk and the other exactly its last writes, every surviving byte equals that of a run without the upload,
in which a single disk has failed and nothing may be marked. A third party would have to record each upload before its receipt. A third relay may be down, and a collector must not learn when uploads arrive.
The argument covers the uploads of which no third relay has heard. While one runs, it [is told of each commit](third-relay-as-witness.md).
`known_issue_loss_of_the_last_writes_beside_an_empty_disk_is_not_marked` in `crates/spool/tests/spool/copies.rs` shows it.

**A further attempt** let the cluster mark every boot beside an empty disk. In 200 seeds with relays, from 86000, it marked epochs in 3 more runs whose faults were within the tolerance.
It also cannot cover a rollback of both relays by under a second, as in seed 20227 of commit af7d336, which looks like a power loss of the site. So it was not kept.
Four more runs, with the seeds 11617, 42007, 710057 and 710137, lost an upload when several relays were rolled back by 1 s. In each, the relays whose rollback went unnoticed
had reported no version above that of their snapshot. The relay's record of the receipt was rolled back too, and a client shows its receipt to nobody.

# An expiry hid a pending deletion

**Found by** an independent, model-run test of the queries and the retention.

**Symptom.** A node was down at a close. When the epoch's results expired, `status` stopped listing the node, although its disk still had the sealed reports.

**Cause.** The pending nodes were part of the epoch's record, which the expiry removes. A relay's record also dropped every epoch without one.

**Fix.** Both outlive the expiry until the deletion is confirmed. `status` lists them as `deletion_pending`, and after 15 minutes as overdue, like those of any other epoch. The expiry does not wait, because it is the remedy for full disks.

**Test.** `expiry_keeps_the_record_of_unconfirmed_deletions` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** A field of the metadata, from cluster version 4.

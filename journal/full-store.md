# A full store did not free itself (open for buckets)

**Found by** an independent, model-run test.

**Symptom.** The open epoch's objects filled the store's volume of 16 MiB. The epoch was not closed 120 s after its grace period, although its close would have emptied the store.

**Cause.** A close writes a snapshot, a marker, the result files and another snapshot before it may delete anything.

**What was considered.** Neither of these was built.

- A reserve object that the close deletes first. It would need the size of the result files, which is unknown in advance, and the writers of the next epoch would take the freed space unless all nodes paused.
- Deleting the reports before the results are logged. The loss of all disks in that interval would then lose the epoch.

**Fix for a directory.** Its volume tells its free space, so an object with reports must leave 1/16 of the volume, up to 1 GiB. Snapshots, markers, secrets and results may use that. It needs neither a reserve object nor a pause.
The check follows the write of the temporary file, so concurrent writers cannot pass it together. An epoch whose successor has objects may use half of the reserve, for the relays' last reports.
A volume that also has the node's data gets no such reserve. The first version gave it one, which would have refused a drain exactly where `disk_reserve_mib` admits it.
`test_close_empties_a_full_directory_of_the_report_log` shows it on real processes. It costs that space, and one `statvfs` per object.

**State for a bucket.** The S3 API tells no quota. And in any store, the close also needs the space for all that the relays have confirmed meanwhile. Nothing is lost: reports are refused, and the close waits with a cause that names the failed write. Its remedy says to enlarge the store, after which the close ends by itself.
`close_on_a_full_store_waits_with_a_cause_until_the_store_is_enlarged` tests that, and `known_issue_close_frees_a_full_store` is expected to fail.

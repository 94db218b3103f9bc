# Printed steps and a missing mount destroyed the only copy of expired results

## A remedy said to erase the archive

**Found by** an independent, model-run test.

**Symptom.** `node remove` said to delete the node's directory, which had its `operator.archive.directory`. No copy of an expired epoch remained, and `status` was healthy.

**Cause.** The steps assumed that a node's disk has nothing but `data/`.

**Fix.** Every step now names the data directory, or says to copy the archive first. `node remove` and `node check-stop` print the node's archive directory. An archive inside the data directory raises `archive_failing` and permits no expiry, because several remedies erase that directory.
A review of the other steps changed three more. `deletion_overdue` said to erase a node before its removal, which is what checks for other copies of its results. `result_diverged` now requires `node check-stop`. `randomness remove` said to erase a replica before another was known to have the keys.

**Tests.** `printed_steps_keep_the_archive_of_the_node` and `archive_inside_the_data_directory_permits_no_expiry`.

## The archive was created again on an empty mount point

**Found by** the same test, as a lead from reading the code.

**Cause.** Each attempt created the directory if it was missing. The expiry then repaired the epoch into it and trusted that copy, which disappears behind the mount when that returns.

**Fix.** The directory gets a marker file, and the node records the path in its data directory. After that it requires the marker before and after each write, and checks it every 5 s.
Never creating the directory, as for the report log, would break the documented setting, and would not help if the directory is the mount point itself. A marker without the record cannot tell a first use from a missing mount.

**Tests.** `nothing_expires_while_the_mount_is_missing` and `lost_archive_is_replaced_as_the_error_says_or_by_another_path`.

**Limit.** A node with an empty disk has no record, so it takes a missing mount for a first use.

## The remedies of a divergence, on real processes

A script changed a published value in the memory of one or two of three nodes, and followed the printed remedies of `results_disputed` and `result_diverged`.
With a changed follower, two changed followers, or a changed leader beside a node that returned with or without its disk, the export had the right value and the cluster ended healthy.

Those runs had no checkpoint, so the empty node applied the whole log. After 84 MB of further reports, it copied the changed leader's checkpoint instead. The two then outvoted the intact node, and the export had the wrong value, without a mark.
That stays open, as `test_known_issue_copy_of_a_diverged_leader_outvotes_the_intact_replica`. A fix must record whose checkpoint a replica descends from, and settle such a dispute by a rebuild from the report log. The remedy now says to start the nodes with their disks, and what an empty one does.

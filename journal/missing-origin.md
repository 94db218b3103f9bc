# A disk without a recorded origin voted at once after a restore

**Found by** a review of the journal, the tests and the documents' limits, and by simulation seed 85662.

**Symptom.** A count fell from 100 to 60 without a mark. With two fresh copies of the directories that `init` had written, the one intact node discarded all its data.

**Cause.** A node compares its files with the origin that its last start recorded, and took a missing record for "no risk". `init` recorded none, and neither did a
start at which the fsync of the new anchor failed. In seed 85662 an empty disk met a failed fsync, and was restored from a copy 7 s later.

**Fix.** A missing origin counts as a copy, `init` records one, and a failed fsync of the empty anchor no longer prevents the record.

A second copy of the files of `init` cannot be told from their first deployment. So they wait for an absent node like a rebooted disk, for at most 8 minutes. Started
where `init` wrote them, they do not wait.

**Tests.** `copy_of_a_disk_whose_first_start_met_a_failed_fsync_waits_for_its_witness`, `copies_of_the_initial_directories_wait_for_the_node_that_has_the_data` and
`first_start_serves_without_one_node`.

**Cost.** A first start on copied directories with one of three nodes absent takes 8 minutes. If that node has data and stays away for longer, its history is still discarded.

**Open.** An independent, model-run test of the nodes found that an upgrade from 0.1.0 with one of three nodes down does not serve, because that release records no origin.
The nodes wait for the third, or for `node accept-disk`, whose mark appears only once every node is upgraded. Treating such a directory like a reboot was rejected: a restored backup of 0.1.0
has the same files, and would lose acknowledged reports after 8 minutes. The test is `known_issue_upgrade_from_0_1_waits_for_a_node_that_is_down`.

The known issue above ended with the report log and [timelines](timelines.md).

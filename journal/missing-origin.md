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

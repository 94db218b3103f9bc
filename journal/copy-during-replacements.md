# A copied directory marked an epoch while nodes were replaced

**Found by** the fault simulation, in seed 42734 of commit 1fc6905. It was not shown with real processes.

**Symptom.** A node started on a copy of its directory. Before it had caught up, another voter was replaced, and the shard then lost its leader.
The node raised `old_disk_voted` and marked a complete epoch.

**Cause.** A [former voter](witness-that-is-no-voter.md) counts as a lost witness if its log is longer than that of every voter. The node compared the former voter's last log with the voters' first answers,
although the group had appended entries since.

**Fix.** Only the entries up to a witness's first answer can have been forgotten, so that answer bounds its log. The node compares the bound with the voters' latest logs.

**Test.** `voter_that_is_replaced_after_its_answer_is_no_lost_witness`.

**Cost.** None in the formats.

# `node check-stop` approved an erasure beside damage that the scrub had not reached

**Found by** seed 201196 of the fault simulation, at commit 0f53909.

**Symptom.** A bit of one node's checkpoint flipped. 14 s later the check approved erasing a second node. The rebuild read the damaged file, and the shard had one replica left, which needs `recover`.

**Cause.** The check took a replica for intact unless a read had failed. The periodic scrub reads at most 20 MiB or 20 files a second, so damage can stay unnoticed for hours.

**Fix.** The check asks the other nodes for a pass of the scrub that starts after the request and runs at full speed. It approves once the nodes that have finished theirs are enough for every group.
A node reports a pass no sooner than 8 s after the scrub's last error, so that the status shows its effect first. Requests have IDs, so no clock is compared, and expire when the check stops repeating them.
The simulation's operator makes the same requests.

Waiting for a periodic pass was rejected, because 100 GB take 80 minutes at that rate.

**Tests.** `stop_check_finds_damage_since_the_last_scrub`, and the checker's `test_check_stop_finds_damage_since_the_last_scrub` with real processes.

**Cost.** Each check reads all files of the other nodes once, with one read at a time per node, and takes that long even without `--wait`.
Damage after a file's verification is a second fault during the replacement, which no check can exclude.

**During an upgrade.** A leader of 0.3.0 drops the scrubs from the status, and so does a node of 0.3.0 that forwards it. The check then verified no node, and its approval did not say so.
Now an upgraded member of the metadata group computes the status itself under such a leader, and the command asks a node whose status shows scrubs.
A node of 0.3.0 has no request for a scrub, and a refusal would stop the rolling upgrade. So if the stop depends on one, the command approves only a restart.
An independent, model-run test of the nodes then got "safe to stop" from two verified nodes of five: the wait counted a node of 0.3.0 as verified, and the message an unfinished scrub.
Now the wait ends only when the verified nodes suffice or every scrub is complete, so a stalled scrub can fail a check during an upgrade.
The tests are `stop_check_verifies_an_upgraded_node_under_a_leader_of_0_3`, `stop_check_awaits_a_scrub_that_only_a_node_of_0_3_could_replace` and `known_issue_stop_check_cannot_verify_a_node_of_0_3`.

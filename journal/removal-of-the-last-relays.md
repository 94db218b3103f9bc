# `relay remove` could leave one relay

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With separate parties, the cluster's operator removed one of two relays. The other had no peer, and confirmed no upload.

**Cause.** The command counted the relays of `relays.json`, which only the relay operator has.

**Fix.** Without `--force`, it also counts the relays in `status` that are not leaving. A test of that fix found that it counted relays that were down,
and that retiring all relays needed `--force`, which marks complete epochs. So only running relays count, and `--allow-single-relay` skips the check.
A review of the code found that the admin API lacked the check. It now makes the same one, unless `allow_single_relay` is set.
It also found that two running relays are not enough in a ring of six or more: one must be among the two successors of the other. The check now requires that.

**Tests.** `clusters_operator_cannot_remove_one_of_the_last_two_relays`, `admin_api_keeps_two_relays`, `removal_must_leave_two_running_relays_that_share_copies` and `removal_that_stops_the_uploads_needs_no_force`.

**Cost.** Two status requests.

## Two races of the check

**Found by** a review of the code, and an independent, model-run test of the relays.

**Symptom.** Two removals at different nodes both passed if both were checked before either had committed. And a relay counted as running for 10 s after it had stopped. Uploads then failed.

**Cause.** The check read a status, and the command was unconditional.

**Fix.** The command `RemoveCheckedRelay` names the other relays that the check has counted, and the metadata group rejects it if one of them has been removed since. The node then repeats the check.
The check counts only relays whose last report is newer than the request, and waits up to 10 s for those reports.

**Tests.** `concurrent_removals_at_different_nodes_leave_two_relays`, `removal_counts_only_relays_that_have_reported_since_the_request` and `removal_does_not_count_a_relay_that_has_just_stopped`.

**Cost.** A removal takes up to 3 s longer. The command needs cluster version 4, so during an upgrade only the removals at one node are serialized.

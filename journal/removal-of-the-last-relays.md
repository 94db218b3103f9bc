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

**Limit.** Two removals at different nodes pass if both are checked before either commits. `relay readmit` reverses one.
The test is `known_issue_concurrent_removals_at_different_nodes_leave_too_few_relays`. A fix needs `allow_single_relay` in the replicated command, and was not attempted.
An independent, model-run test of the relays found that a relay counts as running for 10 s after it has stopped: `known_issue_removal_counts_a_relay_that_has_just_stopped`.
No change was attempted. A shorter timeout only narrows the window, and a relay that stops just after the check has the same effect.

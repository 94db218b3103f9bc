# Outage IDs did not show which of two states was the later one

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** a review of [the fix for outdated collectors](outdated-relay-versions.md).

**Symptom.** A relay returned from a snapshot, one neighbor had been down since, and the other lost its disk. All collectors restarted, and the first to answer had saved no version since the snapshot.
Confirmed reports were lost without a mark in two cases. In one, the relay's first reports got no answer. In the other, both neighbors had been down at the time of the snapshot.

**Cause.** The relay suspected its disk only if the cluster had an outage ID that it did not know. In the first case, the cluster had already dropped that ID, because the restored relay did not report it.
In the second, the change since the snapshot was the end of an outage, which leaves no ID.

**Fix.** After each change of a relay's outage IDs, the cluster commits the next two versions of its disk. A snapshot from before the change can have the first, but not the second.
Every directive has the committed version, and a disk that is behind it counts as old. It only grows, so no report removes it. It was durable on that disk, so it never marks an intact one.

**Rejected.** Keeping an ID that the relay no longer reports covers only the first case. A committed ID also means that the disk has all copies of that neighbor, so a kept one could hide a loss when the neighbor is removed by force.

**Tests.** `outdated_collector_and_a_lost_directive_hide_no_snapshot` and `outdated_collector_hides_no_return_of_a_neighbor_since_a_snapshot` in the simulation,
and `two_versions_of_a_disk_are_committed_after_each_change_of_its_outage_ids`.

**Cost.** One more commit of the metadata when an outage starts or ends, from cluster version 4 on. The directive has a further field, which release 0.3.0 ignores.

**Limit.** The second version needs about a second of contact after the change. Until then, only the outage IDs apply.

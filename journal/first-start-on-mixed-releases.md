# A first start on mixed releases closed no epoch

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A cluster's first metadata leader ran 0.3.0 beside two upgraded nodes. No epoch closed, also after the upgrade was complete, and the confirmed time was in 1970.

**Cause.** [A new disk](node-clocks-ahead.md) reports a confirmed time of 0 until it has read a committed time. A leader of 0.3.0 adds the age of the ping, and committed those few milliseconds.
The new disks took that for the cluster's first time, and the 57 years since then for unconfirmed downtime.

**Fix.** A committed time in the first minute of 1970 counts as none, so the first upgraded leader commits the clocks of a majority.

**Test.** `epoch_closes_after_a_first_start_under_a_leader_of_0_3` in `crates/asterism/tests/cluster/upgrade.rs`.

**Cost.** None. In such a cluster, closes still wait until an upgraded node leads the metadata group: `known_issue_first_start_under_a_leader_of_0_3_confirms_no_time`.
A new disk could trust its own clock instead, but so would a replacement that replays that time from the log, which could close an epoch early.

# The upgrade from 0.3 counted as a boot

**Found by** an independent, model-run test of [the new mount ID](restart-in-a-mount-namespace.md).

**Symptom.** A relay died just as its neighbor was upgraded. The two healthy relays delivered everything, but the close waited for the dead one.

**Cause.** The ID that 0.3 had recorded has another form, so the first start saw a new mount and waited for every neighbor. Nodes waited for their witnesses in the same way.

**Fix.** Relays and nodes also accept a recorded ID that equals what 0.3 would read now.

**Tests.** `mount_that_release_0_3_has_recorded_is_the_same_origin` in `crates/spool/src/data/record.rs`, and `mount_that_release_0_3_has_recorded_is_no_new_mount` in `crates/cluster/src/node_state/origin.rs`.

**Cost.** None.

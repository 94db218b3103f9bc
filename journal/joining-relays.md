# Adding or removing relays marked a complete epoch

**Found by** independent, model-run tests of the relays and of upgrades.

| Symptom | Cause |
|---|---|
| After a relay was added beside a dead one, the close waited for the drain timeout and marked the epoch. | The new relay could not synchronize with the dead one, so both counted as missing. |
| Readmitting two removed relays with erased disks marked the open epoch. | A readmitted relay counted as a holder of every open epoch at once, so its new disk was a loss. |
| After a relay of 0.2 was decommissioned, the close waited and marked the epoch. | The epoch remembered the fleet's size, and a relay that was no member could not be removed. |

**Fix.** An added or readmitted relay stays outside the ring, without peers, until its first synchronization is committed. It holds nothing until then, so that synchronization needs nobody, and its disk can lose nothing. Simply believing a new relay's drain reports would have left it unsynchronized for the whole outage, and so hidden its later boots from the cluster.

`relay remove --force` now also takes a relay of 0.2 while an epoch waits for one. Any two of those may share copies, so a second such removal marks the epoch: upgrade a relay before its removal to avoid that.

**Tests.** In `crates/cluster/src/metadata/relays/tests.rs`: `relay_that_is_added_beside_a_dead_one_does_not_delay_the_close`, `readmitted_relays_lose_nothing_with_the_disks_that_they_had_emptied` and `close_does_not_wait_for_a_relay_of_release_0_2_that_was_removed_by_force`.

**Cost.** A join takes one more commit and poll. Two fields of the metadata, from cluster version 4.

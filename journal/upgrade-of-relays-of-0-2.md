# Two gaps in the upgrade of relays of 0.2

**Found by** an independent, model-run test of upgrades, from the code.

| Symptom | Cause | Fix |
|---|---|---|
| A relay was added while one of 0.2 was down, and the close did not wait for that one | The cluster knows only the size of a fleet of 0.2, and counted any member as an upgraded relay | Every relay reports the size of its configured fleet. While one of 0.2 is missing, the close waits for the largest size. |
| A relay of 0.2 deleted an undelivered epoch while it was cut off, and its upgrade left no mark | Only release 0.2 read its record of such losses | The first start after the upgrade adopts the record, and reports it |

**Tests.** `added_relay_does_not_count_as_an_upgraded_relay_of_release_0_2` in `crates/cluster/src/metadata/relays/tests.rs`, and `loss_that_release_0_2_has_recorded_is_reported_after_the_upgrade` in `crates/spool/tests/spool/files.rs`.

**Cost.** A relay that is added during that upgrade must start, or be removed by force, before the epoch can close.

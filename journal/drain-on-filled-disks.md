# With relays, an epoch did not close on disks that another program had filled

**Found by** an independent, model-run test of the cluster.

**Symptom.** The nodes had 99 MiB free, and the relays held one report. The epoch kept draining, so its sealed data was not deleted.

**Cause.** A drain lowers the reserve to 2/9 of `disk_reserve_mib`, by default 227 MiB. Below that, the cluster refused a batch of any size.

**Fix.** If the cluster is below its reserve when a drain starts, the fraction applies to the space that is free then, but to at least an eighth of the reserve. By default a drain thus stops at no less than 28 MiB.

**Not fixed.** With less than that, or if the disks fill during the drain, the close still waits for space or for `force-close`. Nothing is lost meanwhile. Releasing the `reserve` file for the drain was
rejected without a trial: the backlog or the other program could take the only space in which a forced close can write its results.

**Tests.** `epoch_drains_into_an_eighth_of_the_reserve`, and `known_issue_epoch_with_relays_closes_on_completely_full_disks`.

**Cost.** Such a drain leaves less space for the reveals that it causes. A node that restarts during a drain starts from the space that is left.

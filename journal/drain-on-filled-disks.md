# With relays, an epoch did not close on disks that another program had filled

**Found by** an independent, model-run test of the cluster.

**Symptom.** The nodes had 99 MiB free, and the relays held one report. The epoch kept draining, so its sealed data was not deleted.

**Cause.** A drain lowers the reserve to 2/9 of `disk_reserve_mib`, by default 227 MiB. Below that, the cluster refused a batch of any size.

**Fix.** If the cluster is below its reserve when a drain starts, the fraction applies to the space that is free then, but to at least an eighth of the reserve.

That did not help on completely full disks, or if they filled during the drain. Releasing the whole `reserve` file would let the backlog take the only space in which a forced close can write its results.
With relays, the file therefore has a separate part for the drain, by default 32 MiB. A node releases it when a drain has less than 1/24 of the reserve, and the drain then stops at 7 MiB.

With real processes, default settings and completely full volumes, an epoch with a backlog of 3 MiB closed with all 2,364 reports. Before, it stayed open.
Of 80 MiB, 24,102 of 59,708 reports fitted, and `force-close` still worked. Such a backlog waits at the relays until space is freed, as does one whose space the other program takes again.

An independent, model-run test of that fix found that more free space could be worse than none: a drain stopped if another program left between 1/24 and 2/9 of the reserve after its start.
Lowering the limit to whatever is free would let a flood take the space of the reveals. So a drain that has stopped gets one extension of 1/16 of the reserve, and then its part of the file.
The node charges the extension with twice its own log writes, and not with the fall of the free space, so another program's writes do not use it up, however gradual they are.

**Tests.** `epoch_drains_into_an_eighth_of_the_reserve`, `epoch_with_relays_closes_on_completely_full_disks`, `epoch_closes_although_the_disks_fill_during_its_drain`,
`epoch_closes_although_the_disks_fill_partly_during_its_drain`, `epoch_closes_although_the_disks_fill_gradually_during_its_drain`, `space_that_is_freed_during_a_drain_does_not_stop_it`
and `backlog_that_exceeds_the_extension_of_a_drain_leaves_space_for_the_close`.

**Cost.** With relays, each storage node allocates another 1/32 of the reserve. Such a drain leaves less space for the reveals that it causes. A node that restarts during a drain starts from the space that is left, with a new extension.

**Not fixed.** `backlog_above_the_drain_space_waits_at_the_relays_until_space_is_freed` shows a backlog that does not fit.
Accepting it would take the only space in which the close can write its results. A reserve file that grew with the relays' backlog would not be enough either,
because the relays keep confirming reports after the disks have filled.

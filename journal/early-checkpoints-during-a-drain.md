# Early checkpoints took the space of a drain

**Found by** an independent, model-run test of the fixes for full disks.

**Symptom.** Another program had filled the disks, and the epoch had 90 to 230 MiB of log. The space that the `reserve` file released for the drain was gone within 5 s, before the relays delivered, so the epoch stayed open.

**Cause.** [Early checkpoints](catch-up-without-space-for-the-log.md) had to leave a quarter of the current reserve, which such a [drain](drain-on-filled-disks.md) lowers to 7 MiB.
They freed nothing, because the shared log shrinks only after every shard has written one.

**Fix.** Their limit is a fraction of the configured reserve, also during a drain or a close.

**Test.** `early_checkpoints_leave_the_drain_space_to_the_backlog`.

**Cost.** During a drain, a node with less than half of `disk_reserve_mib` free writes only its regular checkpoints.

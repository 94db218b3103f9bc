# A connection reset restarted the wait after a boot

**Found by** an independent, model-run test of the nodes.

**Symptom.** Two of three nodes returned from a power loss, and their connections were reset for half a second, 135 s later. A value appeared after 619 s, instead of 483 s without the reset.

**Cause.** The [8 minutes](rollback-detection.md) ran only while a majority was up, and any tick without one restarted them.

**Fix.** Such a tick only pauses the timer.

**Test.** `short_partition_does_not_restart_the_wait_after_a_power_loss`.

**Cost.** None. A restart of the waiting process still restarts its timer.

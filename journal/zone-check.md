# One zone could stop the cluster after an accepted change

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `node remove` counted a replacement that had never started, and the admin API accepted a replication factor that `settings` refused. The loss of one zone then stopped the cluster.

**Cause.** The check was in the command, and counted planned nodes.

**Fix.** The admin API checks every added node, removal and replication factor. Only nodes that have started count, and a replication factor must also suit the planned ones.

**Tests.** `node_that_has_never_started_does_not_count_as_a_zone_in_the_admin_api` in `crates/asterism/tests/cluster/membership.rs`.

**Cost.** The check reads the status before the command commits, so it does not order two requests that arrive at the same instant.

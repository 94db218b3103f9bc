# A recovery during an upgrade used the rules of the earlier release

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two nodes of release 0.3.0 closed an epoch while the upgraded third was down, and were then lost. After `recover`, their restored result files did not replace the survivor's incomplete results.

**Cause.** The cluster version rose only after the recovery had removed the lost nodes. So the recovery recorded no lost history, on which restored files depend.
By the code, the marks that need it were missing too, such as those of epochs that ended without the survivor.

**Fix.** Each node's survey has the version of its build. If every remaining member is upgraded, the recovery raises the cluster version first.

**Test.** `recovery_completes_an_upgrade_only_if_every_survivor_is_upgraded` in `crates/cluster/src/metadata/recovery.rs`.

**Cost.** One more field in the survey, which is not sent to earlier releases.

**Mixed releases.** A node of an earlier release cannot store the lost history. A test of this fix found that such a node with an empty disk silently brought back the old rules.
So the recovery of the metadata group is now refused, with the nodes to upgrade. The command reads `/metrics` to select an upgraded node, because an earlier one would not refuse.
The test is `recovery_is_refused_while_empty_nodes_run_0_3_beside_an_upgraded_survivor`. The cost is that the outage lasts until those nodes are upgraded.

**Limit.** A request that reaches only nodes of an earlier release follows the rules of that release.
An independent, model-run test showed that this includes nodes with empty disks. `recover` does not refuse such a mix: a node of the earlier release may be the one that runs the command.

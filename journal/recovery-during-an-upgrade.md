# A recovery during an upgrade used the rules of the earlier release

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two nodes of release 0.3.0 closed an epoch while the upgraded third was down, and were then lost. After `recover`, their restored result files did not replace the survivor's incomplete results.

**Cause.** The cluster version rose only after the recovery had removed the lost nodes. So the recovery recorded no lost history, on which restored files depend.
By the code, the marks that need it were missing too, such as those of epochs that ended without the survivor.

**Fix.** Each node's survey has the version of its build. If every remaining member is upgraded, the recovery raises the cluster version first.

**Test.** `recovery_completes_an_upgrade_only_if_every_survivor_is_upgraded` in `crates/cluster/src/metadata/recovery.rs`.

**Cost.** One more field in the survey, which is not sent to earlier releases.

**Limit.** A survivor of an earlier release cannot store the lost history, so its rules apply. The operator upgrades the survivors before `recover`.
An independent, model-run test showed that this includes nodes with empty disks. `recover` does not refuse such a mix: a node of the earlier release may be the one that runs the command.

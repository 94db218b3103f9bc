# `relay remove` refused a relay whose removal a recovery had undone

**Found by** an independent, model-run test of the recovery.

**Symptom.** After `recover`, deletions waited for a removed relay. `relay remove 4 --force`, which `status` recommends, failed with "relays.json has no relay-4".

**Cause.** In a directory with both parties' files, the command checked the relay operator's step before it ran the cluster's.

**Fix.** If `relays.json` lacks the name, the command runs only the cluster's step.

**Test.** `relay_that_only_the_cluster_lists_can_be_removed`.

**Cost.** None.

# Removing the last collector made `node add` fail

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a cluster with `--storage-only`, the only collector died and was removed before its replacement was added. `node add` then failed, and `status` was healthy without any collector.

**Cause.** The removal disabled the only configuration that `node add` can copy. `no_collector` needs a member without storage.

**Fix.** `node remove` refuses the only collector-only member while the cluster directory has no other collector, and names the command to run first.

**Test.** `last_collector_is_removed_only_after_its_replacement_is_added`.

**Cost.** None.

**Limit.** The admin API does not know the directory, and still accepts that removal. `status` then lacks `no_collector`, but `node add` works.

# Documented steps left no collector, no seed or no usable service

**Found by** an independent, model-run test.

**Symptom.** Five ordinary steps succeeded, or could not be repeated:

| Step | Effect | Cause |
|---|---|---|
| `node remove` of the last node with both roles | No collector remained | Only collector-only nodes were checked |
| `randomness import` of a service without a named schedule | No client could report | Only the default schedule was compared |
| `randomness remove` of the first replica, during `schedule add` | The schedule never got a seed | Only that replica had `generates_seeds` |
| A killed `node add` | Its repetition failed | It wrote the directory in place |
| The systemd files with a shared mount | Only one node could write the log | Each machine chose its own user ID |

**Cause.** See the table.

**Fix.** `node remove` checks every node's configuration. The import asks the cluster for its schedules. A removal passes `generates_seeds` on. `node add` renames a complete directory. `sysusers.conf` has the container image's user ID.

**Tests.** `last_storage_node_with_a_collector_is_not_removed`, `import_refuses_a_service_without_a_named_schedule_of_the_cluster` and `removal_of_a_replica_passes_on_the_generation_of_seeds`. The last two rows have no test in the suite.

**Cost.** An import while no node answers still compares only the default schedule, and says so. A machine that already has the user keeps its ID.

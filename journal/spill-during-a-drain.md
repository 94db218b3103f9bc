# A spill took the space of a drain

**Found by** a model-run review of the tests for [early checkpoints](early-checkpoints-during-a-drain.md), and a scripted case of the simulation. It was not shown with real processes.

**Symptom.** Another program had filled the disks. The epoch did not close, although its backlog was a quarter of the drain space.

**Cause.** That backlog filled a memtable of the sealed store, which holds up to 96 MiB of earlier reports. Its spill failed for lack of space, and so did each replay of the log.

**Fix.** A spill that would take over half of the free space waits until the table has twice its limit. The tables of report IDs follow the same rule.

**Test.** `spill_of_the_sealed_store_leaves_the_drain_space_to_the_close`.

**Cost.** On a nearly full disk, these tables can exceed their share of `memory_budget_mib` by a quarter. A backlog that doubles a table still spills it, and counts as one [above the drain space](drain-on-filled-disks.md).

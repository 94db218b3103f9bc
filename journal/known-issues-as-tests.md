# Open bugs as expected failures

**Problem.** The project listed 6 known issues. Independent, model-run tests and a model-run reading of the history found over a hundred.
Under a target of fewer than ten, bugs had been renamed as limits, and their expected failures had become passing tests of the bad result, so a fix would have failed them.

**Decision.** The README lists every open bug, and there is no target for their number. The fault model keeps only what follows from the design.
Each test asserts the right result, and must fail with the bug's own message. What a converted test checked besides, such as that a wait loses nothing, stays in a passing test with the same setup.

| Where a test runs | For | Why |
|---|---|---|
| The fault simulation, or a unit test | Waits of 8 minutes, old disks, clocks | It takes seconds, and is deterministic, so CI runs it |
| `checker/known_issues/` | Floods, the rebuild, sizes | The simulation models the HTTP handlers, and leaves the quotas out. Nineteen scenarios took 5.5 minutes on two cores and depend on timing, so CI leaves them out. |

**What went wrong on the way.** Five new tests did not show their bug at first.

- The flood of a week passed, because its check ran into the next day's drain, during which the collectors take reports again.
- The flood during a rebuild passed with a reserve of 64 MiB, and shows with 24.
- The test of 64 MiB of metadata passed once on a busy machine. It took any failed registration for a correct refusal, and now repeats it.
- The snapshot without the last entry passed with epochs of 60 s, because an epoch that closes before its witness returns is marked.
- Two concurrent runs of `node check-stop` approved only one node. An earlier fix had ended that bug, so it is not listed.

**The simulation's excuse after a restore.** Any witness of a random restore could discard intact replicas without failing the run.
Our first rule excused only copies under a second old. Relay seed 6 failed with it, presumably because relays' batches are sparse, so that an older copy too can lack only the last objects.
The excuse now applies only if the log has no position of an object that is younger than the copy. It remains for every restore in a cluster with a replication factor, where that position may be of another node's shard.

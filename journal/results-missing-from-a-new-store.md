# `status` was healthy while a new store lacked the closed epochs' results

**Found by** an independent, model-run test, as a lead from reading the code.

**Symptom.** After a store is added or replaced, the leader uploads the result files one at a time. Nothing showed that, although a loss of the disks in that time loses those results.

**Fix.** The leader lists those epochs under the warning `results_not_logged`, by the same condition that selects the uploads.

**Test.** `cluster_is_degraded_until_a_new_store_has_the_closed_results`.

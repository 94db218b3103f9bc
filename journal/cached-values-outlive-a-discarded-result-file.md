# A node served the values of a discarded result file

**Found by** an independent, model-run test of the queries.

**Symptom.** `epoch force-close` discarded a result file of an epoch that was already incomplete. One node still listed 35 values, while the others and its own export had 30.

**Cause.** The key of the cached lists did not change, and a closed epoch's list has no maximum age.

**Fix.** The view has the number of a closed epoch's shards without a result file. It is part of the key, and a read during which it changes fails with 503.

**Test.** `loss_of_a_result_file_in_an_incomplete_epoch_replaces_the_cached_values`.

**Cost.** None.

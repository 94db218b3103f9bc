# A hidden row stayed in other views

**Found by** an independent, model-run test.

| Symptom | Cause | Fix |
|---|---|---|
| `rows hide` succeeded, and the metric's trend still showed the row's 70 clients from a superseded metric | Each version applied only its own list | A hidden row applies to every version that has its attributes. The command names each version, and what it may still show. |
| `counted` kept a hidden row of the first attribute, so a subtraction gave its count | The totals were the shards' counters | The reports of such rows move to `sealed`, in the totals of the metric and of the epoch |
| A connected node showed a row just after the 204, once in 450 reads | Only reads of a final epoch confirmed the metadata with its leader | Every read of a metric's results does |

The second fault also made the shares of an epoch from release 0.1 too high, because its total was the visible rows plus `sealed`.

Copying the row into the other versions' lists would have needed a new metadata change, and would have missed a version that is registered later. So each scan derives the patterns from the lists. A version with another order of attributes gets a wildcard for each attribute in between.

**Tests.** `row_that_is_hidden_in_one_version_is_hidden_in_the_other`, `hidden_first_values_count_as_sealed_in_the_totals` and `row_that_another_node_has_just_hidden_is_not_shown` in `crates/query`, and `commands_name_each_version_and_what_it_still_shows` in `crates/asterism`.

**Cost.** A read of an open epoch takes one more round trip to the metadata leader, and waits up to 2 s for a leader that has just failed. With hidden first values, the totals take at least one more read per shard.

**Limits.** A node without a leader still serves a row that was hidden meanwhile. The epoch's totals in an archive's manifest ignore hiding, because nodes compare them to identify the results. So do the epoch's totals for a private metric's rows, whose stored counts are secret.

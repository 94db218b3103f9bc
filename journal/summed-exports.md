# An exported breakdown did not say that it was a lower bound

**Found by** an independent, model-run test of the clients and queries.

**Symptom.** The API marked the counts of a breakdown as lower bounds, and its export had the same counts without a mark.

**Cause.** The column `is_lower_bound` was written only for private metrics and with labels.

**Fix.** An export that sums over attributes has the column too.

**Tests.** `breakdown_is_exported_with_one_summed_row_per_value` and `rows_of_a_single_value_metric_add_up_to_distinct_clients` in `crates/query/tests/api`.

**Cost.** One more column, after those of release 0.3.0.

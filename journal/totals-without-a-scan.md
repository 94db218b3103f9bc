# Reads of a metric's totals stopped the counting

**Found by** an independent, model-run test of the queries.

**Symptom.** After one burst of 3,000 requests for the totals of a metric with 500,000 spilled rows, no report of the epoch was counted for minutes.

**Cause.** A shard answers reads on the thread that applies its log. Each of these reads scanned the metric's rows at depth 1 in key order, from disk, and nothing limited their
number. The reads of lists and exports are limited by their scan pools and page sizes.

**Fix.** A shard keeps the indexes of each metric's rows at depth 1, and sums their counts, which are in memory. It keeps the sum until the next command, and a job
runs its reads after its commands. So the totals of one job visit each row at most once, however many reads wait, and a queue with deadlines was unnecessary.

**Test.** `spilling::metric_totals_read_no_spilled_row` in `crates/shard`.

**Cost.** 4 bytes of memory per row at depth 1.

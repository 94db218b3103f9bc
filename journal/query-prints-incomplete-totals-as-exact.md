# `query` printed the totals of an incomplete epoch as exact

**Found by** an independent, model-run test of the queries.

**Symptom.** With 2,000 acknowledged reports and a discarded result file, it printed "The metric has 1500 accepted reports".

**Cause.** That line ignored `is_incomplete`.

**Fix.** Each total has `≥`, as in the dashboard.

**Test.** `close_without_the_relays_is_incomplete_for_good`.

**Cost.** None.

# Two values had the same text in a CSV export

**Found by** an independent, model-run review of the queries.

**Symptom.** A value that starts with a tab, and the same value after an apostrophe, were both exported as the latter.

**Cause.** The test for a leading tab or carriage return did not skip apostrophes, as that for an operator does.

**Fix.** Both skip them.

**Test.** `distinct_values_remain_distinct` escapes every string of up to 4 of 10 characters.

**Cost.** None.

# `query --json` succeeded for a reordered page

**Found by** an independent, model-run review of the queries.

**Symptom.** With `--json` and a cursor whose list was reordered, `query` exited with 0. A script that relied on the documented failure missed values.

**Cause.** The command returned before the check.

**Fix.** It prints the page, and then fails.

**Test.** `query_fails_if_the_list_of_its_cursor_was_reordered`.

**Cost.** None.

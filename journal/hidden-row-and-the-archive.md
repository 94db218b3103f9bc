# The expiry deleted the only copy of a hidden row

**Found by** an independent, model-run test.

**Symptom.** A row was hidden while its epoch was archived, and unhidden later. The expiry accepted the archive, which lacked the row. And a repair of one file rewrote the others without a row that had been hidden after the first write.

**Cause.** The manifest did not record which rows a file lacks.

**Fix.** Each file's entry has a keyed digest of each hidden row. A file is rewritten if one of those is no longer hidden, and a rewrite copies the old files to `_replaced/` if further rows are hidden now. The expiry first confirms the metadata with its leader.
One digest of the whole list would have rewritten every such epoch after each `rows hide`.

**Tests.** `unhidden_row_returns_to_the_archive` and `rewrite_keeps_a_copy_of_a_row_that_was_hidden_after_the_first_write` in `crates/query`.

**Cost.** After each change of the hidden rows, a node compares the manifest of every closed epoch. An unhide rewrites each epoch that was archived meanwhile.

**Limit.** An earlier manifest has no digests, so its files count as whole.

# Small lists evicted the list of a cursor

**Found by** an independent, model-run test.

**Symptom.** A program listed the children of each of 1,100 values. Its next page then had `is_reordered`, and one value was on no page.

**Cause.** The cache held at most 1,024 lists, because each lookup searched all of them.

**Fix.** The cache has an index, and only `cache_mib` limits it. Each list counts 2 KiB besides its values and its selection.

**Test.** `list_of_a_cursor_outlasts_many_other_queries` in `crates/query`.

**Cost.** Many small lists can now fill `cache_mib`.

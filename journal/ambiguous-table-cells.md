# Distinct values looked equal in a table

**Found by** a review of the code.

**Symptom.** `query` printed a line break and the two characters `\n` alike. Values that differed in a trailing or zero-width space looked equal too.

**Cause.** Only control characters were escaped.

**Fix.** `query` and `trend` also escape backslashes, invisible characters and outer spaces. Different letters with the same shape remain, and `--json` has the exact values.

**Test.** `distinct_values_have_distinct_table_cells`.

**Cost.** A backslash is printed twice, so such a value cannot be copied into `--prefix` unchanged.

# Sorted and concatenated CSV files were still misread

**Found by** an independent, model-run test of [the first fix](csv-misreads.md).

**Symptom.** `sort` put 60 rows with an empty attribute above the header, and `submit` skipped them as titles. A second header that named the key column differently became a row, and the attributes below it were swapped.

**Cause.** A title counted as data only if it filled the same cells as a row below it. A line counted as a header only if it had the key's name.

**Fix.** A line above the header is also data if its key is an identifier, as the keys below are, or if more than 10 lines fill the same cells. A line is also a header if it names the other columns and its key has no digit.

A third test found that three such rows with keys without a digit still passed, and that `12,5` became `12` if every line ended with a comma, which looked like an unnamed column.
A line that shares a value with a row is now data too, and a row may not be wider than a header with an unnamed column.

A fourth test found that 64 sorted rows whose keys start with `#` were skipped as comments. Only lines of one cell, or with a space after the `#`, are now exempt from the limit of 10.

**Test.** Seven cases of `concatenated_sorted_and_truncated_files_are_refused_with_the_line`.

**Cost.** A row whose key has no digit and whose values equal the names of the columns is refused.

# Concatenated, sorted and truncated CSV files were misread

**Found by** independent, model-run tests of the clients and of the reports' path.

**Symptom.** Files of 50 rows were accepted with 8, 30 or 51 reports, with swapped attributes or with a truncated value. `12.500` in a German sheet with tabs
became 12.5, and one column filled the attributes `v1_1` and `v11`.

**Cause.** The reader skipped whatever preceded its best header, and took whatever followed for data unless it equalled the header.

**Fix.** A line that could be either is refused with its number: a title that looks like a row or a header, a second header that differs, and a repeated header
after a title. A byte order mark in a repeated header is ignored. The text may not end inside quotes, and no column serves two names. The check for grouped thousands covers
every delimiter but the comma. `plan` shares the reader.

Refusing every title with the header's number of cells was too strict for titles such as `Export,by,week,and team`. So one line above the header still passes as a title if none of its
cells equals a cell below it, or has digits like one. A file that is truncated inside an unquoted last value cannot be told from one without a final line break.

A second test found that `plan` took a data row for the header if the last column had no name, that `"Pixel" 7` became `Pixel 7`, and that files with CR line breaks had only line 1.
Such a column is now ignored, text after a closing quote is refused, and lines are counted under each kind of break. An unpaired surrogate in UTF-16 still becomes U+FFFD, as the decoding library has it.

**Tests.** `csv_file::tests` and `measurement_file::tests`.

**Cost.** Some files with unusual titles are now refused.

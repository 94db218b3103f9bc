# A byte order mark made a second client

**Found by** an independent, model-run test of `submit`.

**Symptom.** After two files with byte order marks were concatenated, the second without a header, a value of 49 clients was published.

**Cause.** The second mark became a part of its row's `client_id`.

**Fix.** The file is refused, with the line number. Removing the mark would leave the quotes of a quoted ID, and change the digest of an interrupted import, which still resumes.

**Test.** `client_id_with_a_byte_order_mark_is_refused`.

**Cost.** Such a file must be corrected.

**A gap,** found by another such test: if an attribute was the first column, the mark became a part of its value. That is refused too (`first_value_with_a_byte_order_mark_is_refused`).

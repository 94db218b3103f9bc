# Summary rows became clients, and surplus fields shifted values

**Found by** an independent, model-run test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| `submit` published a value of 25 clients whose file had a subtotal per client, and one of 49 beside `Gesamtergebnis` or `All`. | Only five English labels counted as summary rows. | The form of the client ID decides. It is refused if it is the previous ID and a word, or if it is among at most 5 rows at the ends of the file that are not one word with a digit like all others. |
| `7,1,250,` under `client_id,ms,note` was published as 1 ms. A file with unnamed row numbers made 50 clients of one. | Any number of empty surplus fields was allowed. | A row may not have more fields than the header. |
| Values kept the NUL bytes of UTF-16 without a byte order mark, or a trailing `;;`. | Column names match despite any punctuation. | A header with a NUL byte, or with another delimiter at either end like a row, is refused. |
| Without a `client_id` column, `plan` took a value with a semicolon for the header, and the header for a title. | The delimiter that split the most rows won. | A first row that has as many fields as all others wins. A file that may have one column or a title needs `--delimiter`. |
| `plan` skipped the rows `""` of a file with one column. | They counted as empty rows. | They are the empty value. |

A summary row is still accepted if nothing distinguishes it from a report: its label is not a known one, and the other client IDs have no digits or are fewer than 10.
Without a `client_id` column, a row of several empty fields is still an empty row.

**Tests.** `summary_rows_and_notes_are_refused_in_any_language`, `client_ids_need_no_digit`, and one test for each other row in `csv_file::tests`.

**Cost.** Some valid files are now refused, with their line: those whose rows but not whose header end with a delimiter, and those whose only client without a digit is first or last.

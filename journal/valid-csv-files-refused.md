# The stricter CSV checks refused valid files

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** `submit` refused a file with 11 comment lines that had a comma each, one with the client ID `Wai Sum`, and one whose unused last column was named `"|delta|"`.

**Cause.** Only a line of one cell counted as a comment. Any summary label counted as the last word of a client ID. The check for a stray delimiter looked only at the header.

**Fix.** A line that starts with `#` and a space is a comment. `Sum` marks a summary only alone, after `Grand` or after the previous client ID. A delimiter at an end of the header is refused only if a row of the sample has one too.

**Tests.** `delimiter_in_a_comment_or_at_the_end_of_only_the_header_is_accepted`, `client_ids_need_no_digit`, `summary_rows_and_notes_are_refused_in_any_language`.

**Cost.** A subtotal of another column with a client ID such as `linux Sum` is a report if it is between other rows.

# A stated contract for CSV files

**Problem.** `submit` and `plan` guessed which lines of a file were titles, notes and summary rows, from the form of the neighboring rows.
A line's meaning therefore depended on its position: the `client_id` `\N` was refused at the end of a file, and counted as the 50th client in its middle.
An independent, model-run test found that. Each earlier misread had added another guess, and a summary row with an unknown label still counted.

**Options.**

| Option | Result |
|---|---|
| More guesses | `Everyone,50` is a summary row in one file and a client in another, so no rule is right for both. |
| RFC 4180 only | It refuses the semicolons, titles and byte order marks that spreadsheets write, and still counts `NULL` and `Total` as clients. |
| A contract (chosen) | A short list of forms is refused with the line and the cause. Every other well-formed row is a report. |

**Decision.** The contract is in [`commands.md`](../docs/commands.md#submit). Whether a `client_id` is a marker, a label or a note depends on its own row alone.
Skipped title lines produce a warning, so no line with text is dropped silently, apart from comments and exact repeats of the header.

**Cost.** A title with as many fields as the header, and a value under an unnamed last column, were accepted and are now refused.
A summary row with an unlisted label is a report. It adds one client to its own values, which seldom equal those of real clients.

**Runs of 0.3.0.** `submit` no longer resumes an import despite a refused row, or under the digest that 0.3.0 computed. It stops for every file while such an import is
unfinished and matches none, until `--unconfirmed resend`. That release also left no record of the clients outside a private sample, so `7.0` after `7` sampled them again.
Those records cannot be recreated. A submission is now refused if it would send new reports while one of its clients has reported in the other notation.
A file with none of the sampled clients still passes, in the one epoch of the upgrade.

# Submitting a CSV file

## Problem

An acknowledged report cannot be withdrawn, so a misread file stays in the counts. People save CSV files with
other delimiters, title lines and summary rows.

## Decisions

- **Validate the whole file first.** Streaming would leave half a file counted after an error on a late line, and
  two passes would exclude pipes. The rows wait in one packed buffer: 2 M rows take 1.1 s and 165 MB.
- **Detect the header by its names.** Each delimiter is tried on the first 100 rows, and the row with the most
  required column names wins.
- **Never reinterpret a value.** Real clients compare bytes, so `12.0` stays `12.0`.

Of 61 generated variants of one file, one was silently misread: a spreadsheet's `Total` row became a client. It is
now refused. Of 26 variants of a metrics file, 12 gave the same metrics and 14 were refused with their cause.

## Speed

2 M rows, each its own client, with 3 attributes and 100,013 distinct prefixes, against a local three-node cluster.
The machine had 32 cores and was shared.

| Load average | Wall time | CPU time of `submit` | Peak memory |
|---|---|---|---|
| About 50 | 40 s | 42 s | 1.3 GB |
| Above 150, on 9 of the cores | 58, 55, 61 s | 32, 35, 39 s | 1.4 GB |

In the first run, all 7,225 published rows equalled a separate count of the file. A profile of a further 500,000
rows had about a quarter of the CPU time in curve arithmetic, and another quarter in the kernel zeroing new pages.
The probable source of those pages is the client state, 96 MB here, which is rewritten twice per 64 MiB of reports.
That cost is quadratic in the file size. An append-only state file would remove it, and was not built.

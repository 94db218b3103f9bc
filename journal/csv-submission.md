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

## Speed of the first version

2 M rows, each its own client, with 3 attributes and 100,013 distinct prefixes, against a local three-node cluster.
The machine had 32 cores and was shared.

| Load average | Wall time | CPU time of `submit` | Peak memory |
|---|---|---|---|
| About 50 | 40 s | 42 s | 1.3 GB |
| Above 150, on 9 of the cores | 58, 55, 61 s | 32, 35, 39 s | 1.4 GB |

In the first run, all 7,225 published rows equalled a separate count of the file. A profile of a further 500,000
rows had about a quarter of the CPU time in curve arithmetic, and another quarter in the kernel zeroing new pages.
The probable source of those pages is the client state, 96 MB here, which is rewritten twice per 64 MiB of reports.
That cost is quadratic in the file size.

## Appending shares in segments

Chunks that grow with the state would also make the cost linear, but would hold as many sealed reports in memory as
the state has bytes. Instead, a share stays with its report in the outbox until the acknowledgement, and then moves to
an immutable segment file. The state has only the number of segments, so it still commits in one write. The same
change seals each chunk on all cores, and serializes a report as one byte string instead of byte by byte.

The builds ran alternately on fresh clusters. The files had one client per row and three attributes; the smaller one
had 13,302 distinct prefixes. `submit` and the cluster shared 6 cores with other work, at load averages of 27 to 142.

| Rows | Build | Wall time | CPU time | Written | Peak memory |
|---|---|---|---|---|---|
| 2 M | Before | 58, 58, 61 s | 55, 50, 54 s | 1.84 GB | 1.2 to 1.3 GB |
| 2 M | After | 18, 29, 27 s | 24, 31, 29 s | 0.83 GB | 0.8 GB |
| 6 M, one run | Before | 260 s | 179 s | 11.08 GB | 2.7 GB |
| 6 M, one run | After | 128 s | 84 s | 2.48 GB | 1.5 GB |

Both builds gave equal exports, and that of 2 M rows equalled a separate count. The bytes written are the segments'
own gain, and are now linear. The gains in time were not separated, and include other commits between the two builds.
The guess that the quadratic term dominated was wrong at these sizes: three times the rows had cost only 3.4 times
the CPU time.

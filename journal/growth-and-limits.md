# What grows, and which fixed limits it can meet

After [the metadata outgrew a frame](large-metadata.md), a model-run review listed the constants of the servers, and what grows toward each.

| What grows | With | Limit | At the limit |
|---|---|---|---|
| The definitions | Metrics, retired ones too | 16,384 metrics, 96 MiB, and 12 MiB of active ones | The registration is refused |
| The metadata's epochs | Closed epochs and their shards, until they expire | A frame of 1 GiB | By extrapolation, millions of epochs. The CPU time comes first. |
| Hidden rows | Commands | 256 KiB | The command is refused |
| Relays | `relay add` | 128 | The command is refused |
| Incidents | Faults | 256 | Not tested |
| A replica's timelines | Elections | 4,096 | The oldest is forgotten, and counts as no fork |
| The report log's snapshots | Changes | The last 256 | Each has the whole metadata, so 96 MiB of definitions can take 24 GiB |
| A ping's list of missing result files | Closed epochs, after a disk is replaced | None | Not tested. The files are fetched one at a time. |

## Closed epochs

Three nodes ran with epochs of 1 s, 12 shards and no reports. They shared four cores with other work.

| Epochs | CPU seconds per minute, busiest node | Its memory | Epochs that are not closed |
|---|---|---|---|
| 63 | 11 | 101 MiB | 7 |
| 304 | 17 | 204 MiB | 7 |
| 786 | 37 | 309 MiB | 7 |
| 1,208 | 44 | 353 MiB | 14 |
| 1,330 | 51 | 657 MiB | 90 |

That run changed the metadata several times per second, which no real schedule does, and it does not separate the cost of a change from that of a tick.
By the code both grow with the shards of all closed epochs. Each change copies and saves the metadata. In each tick, the leader compares it with the last snapshot and looks for a result to upload, and every node looks for its missing data.
An hourly schedule with 12 shards reaches 1,200 epochs in 50 days. Nothing was changed. An attempt to measure the ticks alone, with slowed clocks, failed because the relays did not work under them.

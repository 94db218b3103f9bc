# Many open epochs

## Problem

`--epoch-length 60s` with the default grace period kept 1,441 epochs open. Each poll and tick visited every replica,
every group sent heartbeats, and every frame carried the position of every log.

## Options

| Option | Flaw |
|---|---|
| Refuse such schedules | `--epoch-length 60s` alone is the obvious way to try the system. |
| Stop idle groups until an event wakes them | One missed event stops a group for good. |
| **Tick idle groups every 1 to 2 s, and poll them only after an input** | The cost still grows with the number of groups. |

Pings stand in for the heartbeats, and their interval grows to 2 s with the number of epochs. The metadata group and the current, next and
closing epochs are never idle.

## Measurements

Three nodes ran on five cores of a heavily shared machine, at 2,000 single reports/s. Steps of a faked clock opened the epochs.
Each row is one run.

| Code | Open epochs | Idle CPU of a node | Acknowledgement p50 / p99 |
|---|---|---|---|
| Before | 125 | 26 to 31% | 25 / 328 ms |
| Slow ticks | 124 | 6 to 9% | 9 / 19 ms |
| Longer ping and controller intervals too | 124 | 4% | Disturbed by a build |
| | 1,359 | 9 to 11% | 8,900 / 14,200 ms |
| An index of the memory accounts too | 1,411 | 12 to 14% | 18 / 144 ms |

We blamed the job threads for the seconds of latency, but a limit of 64 instead of 256 changed nothing. A profile then showed that
each batch sorted the memory accounts of all replicas.

## With 1,411 epochs

After a node failure with 1,411 epochs, the elections took 32 s, in which the current epoch's acknowledgements took seconds. Ticking busy old epochs
only every 400 ms stretched that to 60 s or more and still left seconds of latency, so it was removed.

An idle node with those 1,411 epochs used 3 GB of memory. So [`init` now allows 120](open-epoch-limit.md).

# A flood through relays, and the close that needs space

## Problem

Random tags through the relays filled the disks to `disk_reserve_mib`. That refused the next epoch too, and the close that would have freed the space
waited for relays that could not deliver. A commit that took over 5 s also never succeeded, because each attempt timed out and was repeated.

## Options

| Option | Assessment |
|---|---|
| Refuse a batch that consists mostly of the flooded metric | A relay could learn an envelope's metric from the verdict. |
| Drop the flooded metric's reports | They are confirmed. |
| A replicated queue of deferred reports for each metric | Not built. Storing a random tag is all the work that it causes, so the queue would only write it twice. |
| Let a draining epoch ignore the reserve | A backlog that does not fit would stop the next epoch until the drain timeout. |
| **Stop the largest epoch at 1.5 times the reserve, and divide the reserve by 3 during a drain** | The next epoch has space even if the drain stops. No replicated rule changes. |

`test_overload.py` floods disks of 144 MiB directly and through relays. With the earlier code, its relays were still refused after the close was due.

Two limits remained. Once the epoch was stopped, its other metrics waited at the relays too, which the [resource budget](resource-budget.md) has ended. And a backlog beyond the released space still needs a
larger volume, or the epoch closes as incomplete.

## Slow commits

An attempt now lasts until its intake's deadline, and a hedge covers a lost frame. We first gave a relay's batch 25 s, to cover two log writes at their timeout, and the
relay's request 30 s. That was wrong twice: with fsyncs of 6 s the shards lose their leaders anyway, and a simulated relay then delivered 3 s later than its bound.
The deadline is 14 s, which fits the timeout of released relays. It helps on slow links, where heartbeats still pass.

# What the fixes of release 0.3.1 cost

Commit `06972c2`, which has most of them, alternated with `9215673` (0.3.0) on an idle VM with 32 AMD EPYC vCPUs. Each ran `asterism benchmark --reports 2400000 --rate 40000` three times, and every run passed verification.

| | 0.3.0 | With the fixes |
|---|---|---|
| Reports per server CPU-second | 12,523, 11,441, 12,506 | 13,681, 12,646, 13,029 |
| Confirmation p99 in ms | 61.6, 61.7, 61.8 | 61.1, 61.6, 61.7 |
| Session p99 in ms | 83.5, 84.6, 84.1 | 82.2, 82.9, 84.1 |

No cost shows at this rate. No fix aimed at speed, and the medians differ by less than the range of 0.3.0, so this is no gain either. The peak rate was not measured again.

The same comparison of commit `eaa46ef`, on a busier host, gave 9,424, 9,188 and 9,279 reports per CPU-second against 9,380, 9,829 and 9,506 for 0.3.0. The ranges overlap, and the median p99s are within 1 ms.
The three nodes used 963 to 990 MiB of disk instead of 860 to 888. [The drain's part of the reserve file](drain-on-filled-disks.md) should account for 96 MiB of that.

Commit `4f91e37`, which has [two fsyncs per log write](damaged-sync-marker.md), gave 12,915, 12,641 and 14,136 against 13,682, 12,320 and 11,601, again with median p99s within 1 ms.
Relays send those confirmations, so they do not show the second fsync. With an injected 150 ms per fsync, the median acknowledgement by the nodes rose from 0.3 to 0.5 s, in one run each.

Commit `77e2525` gave 11,835, 12,258 and 11,710 reports per CPU-second against 12,777, 13,031 and 13,692. That is 9% less, and the ranges do not overlap. The median p99s are within 1 ms, and the nodes used 12% more disk.
The [notice to a third relay](third-relay-as-witness.md) adds a request to each commit, but no run has isolated its share.

The other costs are in availability. Each of these now waits where it used to guess:

| What waits | For |
|---|---|
| [A close](drain-timeout-keeps-waiting.md), and with it the deletion | The relays, or an operator |
| [A relay's batch](stale-collector.md) | The metadata group's majority |
| [A node on copied files](copy-without-a-witness.md) | Its witnesses, or an operator |
| [A close after an outage](node-clocks-ahead.md) | The randomness service, or the outage's length |
| [A replica that restarts alone](missed-reseed.md), for the next epoch | A peer, or an operator |
| [An expiry](expiry-and-archives.md) | Every node |

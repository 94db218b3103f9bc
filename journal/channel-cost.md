# The fixed cost of channels between all shards

## Problem

47 nodes used 26 cores for 90,000 reports/s, which three nodes handle with about two. Each shard cut a batch for every other shard
ten times a second. Its acknowledgements left at the same moment but on the control connection, so a node sent 920 frames a second
with a few reports in each. We had also suspected the key feed, but it made only about 35 reads a second.

## Measurements

48 one-core virtual machines took 90,000 `girasol` reports/s in batches of 50. Each figure covers 4 s of one run. The machines'
total includes the user-space tunnels of their network.

| | Channel frames per second and node, computed | Cores of the nodes | Cores of the machines |
|---|---|---|---|
| Before | 940 | 8.1 | 27.3 |
| Acknowledgements share the frame of the opposite batch | 470 | 7.8 | 24.3 |
| Also 8 ms instead of 2 ms per shard between exchanges, up to 250 ms | 188 | 6.8 | 20.3 |

## Choice

Both. A shard returns to the short interval when it has 64 KiB of backlog per channel, so the backlog limit does not cap its rate,
and while it closes. Clusters of up to six shards are unchanged. An interval above 250 ms was rejected, because a reveal
through eight layers takes 11 exchanges and should take less than 3 s.

The gain is smaller than we expected. Most of the rest is probably each node's own small commits, which no pairing of shards affects.
Routing through intermediate shards would cut the frames further, but doubles the exchanges of a reveal; it was not built.

## Keepalives

A saturated node among 96 sent twice the packets of one among three. We had expected channel frames, but the counters of its 570 peer sockets
showed only about 420 of them among 2,900 segments a second. Each end of a connection sent a keepalive per second unless it had data, and the receiving end never has.
With their TCP acknowledgements, keepalives were about 770 segments.

| Option | Result |
|---|---|
| A longer interval on every connection | Not built: a dead peer would be noticed later. |
| One connection for both directions | Not built: it needs a tie-break between dialers and a new handshake, and saves about half. |
| 15 s on the bulk and transfer connections | Chosen: 20% fewer packets per report, and [11% more reports per second](scale.md#the-third-series) in the steady state, partly from faster machines |

The control connection still detects a dead peer in 4 s, and its failure ends the other two. `TCP_USER_TIMEOUT` detects one broken connection in the same time once
it has data to send; behind a TCP proxy, that can take 60 s. The ends negotiate the interval by ALPN, so a node of 0.2, or one without that socket option, keeps the short one.

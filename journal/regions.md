# Regions on one machine, and near relays

## Problem

The benchmark had no distance, so every figure across regions came from scripts or from 46 machines. Clients selected a relay in any region: a confirmation took 681 ms at the median, and after the loss of a region
a third of the clients waited 3 s for a dead relay, for as long as it stayed down. Nobody had counted which bytes cross regions.

All runs here used 4 cores of a shared machine for the servers, the clients and the router, with BBR. Each is a single run, and passed verification unless stated.

## Emulating the distance

| Option | Assessment |
|---|---|
| A TCP proxy that delays bytes | Needs no privilege, so the checker uses it. It hides the handshake, slow start and loss from TCP, which were the causes of every delay that we found. |
| `netem` | Many kernels, including ours, lack it |
| **A network namespace per server, and a router between TUN devices** | The servers run the configuration of `init --hosts`, and the router knows the role of both ends of each packet |

Segmentation offload makes the router cheap, but a lost packet would then be up to 64 KiB. So it is off with `--loss-percent`.

## Near relays

| Option | Assessment |
|---|---|
| The client remembers the fastest relay | A fixed choice helps that relay to link sessions. A client has one session a day, so it learns slowly, and a browser cannot time a connect. |
| Staggered connects to all regions | Three relays see every session, and a browser's `fetch` makes each a full handshake |
| One geographic name for the fleet | A retry reaches a random relay, which cuts the linking figure of a duplicate from 410 guesses to 16 |
| Several geographic names, each for one relay of the nearest region | Needs no change of the client. But after a region's loss all names are dead until DNS notices. By the client's rules, it then fails three times in 20 s, and waits another 30 to 150 s. |
| **The same, plus fallback names for the second nearest region** | The client has no state and measures nothing. A failed region costs 3 s per session, until DNS notices. |

A relay learns nothing new, because the client's address already shows its region. The collector does: the relay that delivers a report shows the region. Each relay has as many clients per day as before, so the linking model is unchanged,
but they now share one time zone, and the relay's night is quieter. A retry with an unknown outcome goes to the next name of the same set, so one relay's duplicates still reach one other.

The simulator's DNS keeps a failed relay for 30 s. That is an assumption: two checks at an interval of 10 s, and a TTL of 10 s.

| `benchmark --regions` | Confirmation p50, p99 in ms |
|---|---|
| Release 0.3.1, any relay, 15,000 reports/s | 615, 1,221 |
| 342d210f with `--geographic-dns` | 192, 272 |
| The same with 6 relays and 8,000 reports/s, before the loss of region c | p99 241 to 249 |
| The first 30 s after it | p99 3,660 to 3,785 |
| Afterwards, with a third of the clients 120 ms from their relay | p99 614 to 659 |

The uploads that were in flight at the loss took up to 32 s, because an upload is never hedged.

## Bytes across regions

These are bytes of TCP payload per report, with three servers of each kind, at 15,000 `girasol` or 6,000 `catalog` reports/s.

| Hop | 0.3.1, `girasol` | 342d210f, `girasol` | Its floor | 342d210f, `catalog` |
|---|---|---|---|---|
| Clients | 461 | 0 | 0 | 0 |
| Copies between relays | 962 | 426 | 401: one copy of 26 envelopes per 25 reports | 586 |
| Deliveries and the relays' polls | 274 | 5 | 0 | 15 |
| Evaluations | 17 | 1 | 0 | 4 |
| Nodes | 467 | 344 | Two copies of each log entry | 955 |
| **Sum** | **2,180** | **776** | | **1,559** |
| The report log, if its bucket is in one region (two thirds of its size, computed) | None | 211 | 211 | 240 |

So `girasol` has 0.36 of the bytes of 0.3.1, or 0.45 with the log. If the clients' traffic is left out on both sides, it has 0.45, or 0.57 with the log.

No hop has a detour left. The copies exceed their floor by the padding of each commit to a page and by headers, which is 25 B at 5,000 reports/s per relay.
Fewer bytes need smaller envelopes or [log entries](node-traffic.md). A copy in another data center of the same region would save half, but would lose confirmed reports with the region.

A relay also uses far collectors while the near ones take over 2.5 s. With 1% packet loss the commits take that long everywhere, and 50 to 240 B per report crossed regions for no gain.
We kept that rule, because the relay cannot tell this case from an overloaded region.

## A release day

We expected a collapse, because a client that a relay refuses twice opens connections to the replicas, and each refused session tries three relays. We found none.

| Bottleneck | Offered reports/s | Goodput |
|---|---|---|
| All servers on 2 cores, `catalog` | 37,500 | 11,800 reports/s during the burst. At that run's 244 µs per report, the cores sustain 8,200, and the spools took the difference. The last session ended 200 s after the start. |
| The replicas on one core, `catalog` | 30,000, twice their capacity | 139,000 to 141,000 evaluations/s, against 155,000 with few refusals. They dropped up to 1,400 connections/s. |
| The relays on 40% of a core, `hot` | 75,000 | 29,000 envelopes/s at 14 µs each, while they dropped 6,500 connections/s |

Only the first run was verified; the others were stopped after the burst. The simulator has at most 6,000 sessions in progress, so in the first run some started 10 s late, which softens the burst.
The confirmations of `catalog` lag behind its evaluations, because many sessions get one or two of their three evaluations before they back off.

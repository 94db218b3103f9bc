# Confirmations while a region fails

## Problem

In the [run at full size](time-profile.md), the confirmation p99 of a surviving region's clients was 67 s just after the loss of another region. The relays' counters, by second, showed three steps:

1. The relays that copied to the lost region started no commit once one was overdue. They took its age for a slow link of their own, and refused all clients for 4 s, although their other successor was idle.
2. Those clients moved to the third region, whose relays also took over the lost files and the lost region's clients. Their commits became slow but kept ending. An old commit blocked new ones all the same, so their queues filled, and they refused for 2 s.
3. A client that met three refusals waited for 30 to 150 s.

## Changes

| Change | Reason | Rejected |
|---|---|---|
| A journal whose successor is slow or silent is *bypassed*. Its commits block no later ones, and count for neither the window nor the age of the queue. | New uploads go to the other successor, so those commits say nothing about them | No refusal while a peer is unreachable: a poll needs 2 s to show that |
| It goes to the other successor after four round trips without an answer instead of ten, or three times the last commit's duration, in requests of 1 MiB | One request of 8 MiB needs four more round trips of slow start | Sending every commit to both, which doubles the bytes |
| Only silence blocks further commits | The window already limits a slow link | |
| Of two slow successors, the one that was slow earlier is used | A tie chose the dead one | |
| A third refusal with status 503 and `Retry-After: 1` gets one more attempt after 2 to 5 s, at the same server | Its connection is open. A server that is short of CPU time drops connections instead, so it gets no further handshake. | A shorter first backoff for all refusals, which doubles the handshakes of an overload |

The changes were not measured apart. In virtual time at 150 ms, no upload is refused, and the slowest waits less than 1.1 s: `loss_of_a_distant_successor_refuses_no_upload_and_delays_only_those_in_flight`.

`benchmark --regions --geographic-dns --relays 6 --workload hot --rate 30000 --max-delay-ms 4000 --fault region --fault-node 3` on 4 cores, one verified run each with the new client:

| Relays | Failed requests | p99 in ms in the 10 s of the loss: region a, b, and the lost c |
|---|---|---|
| Before | 934 | 1,225; 2,617; 32,080. A compiler shared the cores during the load, so these are too high. |
| After | 61 | 181; 1,044; 31,277 |

At this size, the refusals before the change did not reach the third relay of a session, so one machine reproduces the first step but not the tail of minutes.

## What remains

An upload that is in flight to a relay when it dies waits for the client's timeout of 30 s, because it is never hedged. That is over 1% of the lost region's sessions in those 10 s. Its other sessions lose 3 s each until DNS has noticed.

## A loss that the new timing exposed

A simulated seed then lost an upload without a mark. Both holders returned to a snapshot of the last second, and the writer had been cut off from [the third relay](third-relay-as-witness.md) for 2.3 s, which is a stated limit.
The other neighbors now get the commit notices while the third relay is two poll intervals behind them. Waiting for its poll to time out was our first attempt, and was 0.2 s too late for that seed. The limit remains for the first second of a partition.

## The parts of a confirmation

A distant client needs four round trips: TCP, TLS, the configuration and the upload. The upload is sealed with that configuration, and a resumed TLS session would link two sessions. The first session of a client has a fifth for a long metric list,
which is the first 17 s of the run at full size. The commit should add one round trip between relays, but took over two there. [BBR's pacing](packet-loss.md#pacing) explains that on one machine.

## One killed server on one machine

`benchmark --rate 25000 --max-delay-ms 2000 --fault kill` ran for 10 to 12 s on 4 cores, with a disk that other work shared. These are the confirmation p99 in ms of all verified runs, in their order.

| Killed | Release 0.3.1 | Now |
|---|---|---|
| A relay | 75 | 339, 76 |
| A replica | 76 | 105 |
| A node | 74, 91 | 172, 76, 80 |
| A node, on tmpfs | 72 | 75 |

The first run of each kind exceeded the allowed rise of a quarter, and the later ones did not. We suspect the shared disk, but did not show that. The median was about a fifth higher in most runs, of which 3 ms precede the upload.

With one of three regions down, 150 ms between the others and clients without delay, 35,000 reports/s had a p50 of 197 ms and a p99 of 242 ms, in one verified run of 15 s.

# Pipelined deliveries

## Problem

A relay sent one step of at most 16 MiB, and read the next when all of it was committed. Across regions a commit takes 0.3 to 0.9 s, so a backlog left at about 47,000 envelopes/s while every server idled.
A relay with a backlog also handed it to a neighbor, and two thirds of all batches went to a collector in another region.

## Design

Steps of at most one segment's size follow each other without waiting, and are released in order, because a file's released envelopes are a prefix. A takeover repeats at most the 16 steps in flight.

The limit on the bytes in flight starts at 16 MiB. It doubles per round trip, up to 128 MiB, while batches take less than 1,250 ms plus six times the fastest recent one, and otherwise falls back toward 16 MiB.
The usual rule of twice the bandwidth-delay product was rejected on paper: each growth opens new connections, whose handshake and slow start take about nine round trips and would look like a queue.

The transport stays HTTP/1.1 with one connection per batch. It has no window besides TCP's, and a lost packet delays one batch.

## Measurements

One relay drains a backlog of random envelopes of 384 B through a delay router with BBR. All processes share 4 cores. Mock collectors confirm each batch after 300 ms, because real ones on these cores take only 48,000/s.
The rates are envelopes/s from 50% to 95% of the backlog, and in parentheses from 1% to 99%, which includes the ramp.

| Round trip | 78918b20, two runs | Pipelined, two runs |
|---|---|---|
| 2 ms | 82,000 (94,000); 105,000 (81,000) | 984,000 (863,000); 965,000 (804,000) |
| 150 ms | 37,000 (29,000); 50,000 (27,000) | 518,000 (324,000); 432,000 (300,000) |
| 150 ms, 1% of the packets lost | Not run | 232,000 (187,000), one run |

The backlog was 4.5 million envelopes, 3 million with loss, and 0.6 to 1 million for 78918b20, which handed 9 to 44% of it to a neighbor. The two pipelined runs are of different commits. The router loses whole offloaded packets of up to 64 KiB.

With collectors of unlimited speed, the rate at 150 ms is not 90% of that at 2 ms. Both are at the limit of 128 MiB per commit time, and the longer round trip and new connections lengthen that time. A higher limit would raise both rates and not their ratio, and a collector has 192 MiB for all bodies.

A step now opens a segment only when its buffer is empty, and passes runs of envelopes instead of one counted reference each. The relays' CPU time per delivered envelope, with TLS and the peers' erasures, went from 1.05 to 0.94 µs in one run each at 2 ms with a commit time of 50 ms, which is within the noise of these runs.
What remains is mostly four copies (disk, decryption, shuffle, socket) and two passes of AES-GCM. One job reads a step's segments in turn, 128 KiB at a time, so a disk with 1 ms per read limits a large backlog to about 330,000 envelopes/s. Concurrent jobs would give each batch a subset of the segments, which shrinks the set in which a report hides.

## With a real collector

The mocks answered every batch after the same time. A real collector answers a small one in milliseconds, but holds others for up to a second to fill its intake. The limit's allowance was then 250 ms, so those
batches counted as a queue, and a near relay stayed at 16 MiB. The allowance now includes that second.

One relay on one core drained 1.56 million envelopes of `hot` to one node on three cores, after an outage in which its batches had timed out. The node's limit is about 370,000/s.
The rates are from 30% to 95% of the backlog, and in parentheses from the first delivery to 99%. Each is one run.

| Round trip | Allowance of 250 ms | 1,250 ms |
|---|---|---|
| 2 ms | 55,000 (56,000) | 409,000 (228,000) |
| 150 ms | 239,000 (101,000) | 215,000 (105,000) |

**The rate at 150 ms is 53% of that at 2 ms, and misses the 75% that we wanted.** We had expected 90% with real collectors. But this backlog ends before the limit has grown: it starts at 16 KiB after the timeouts, and each
growth needs new connections with their slow start. A backlog that outlasts those 12 s did not fit on the disk. A relay delivers at that distance only while its region has no collector.

## The connections of the batches

At the limit of 128 MiB, the rate is that limit divided by a batch's time. A batch used the general HTTP client, where BBR [paces it over a further round trip](packet-loss.md#pacing). It now uses the pool of the relays' copies,
which asks for BBR, restarts it, and prefers connections that have carried a large request. The batches use the most recent connection, or the 96 of a backlog would stay open forever.

One relay drained 3.5 million envelopes to mock collectors that confirm after 600 ms, in one run each. The rates are from 50% to 95%, and in parentheses from 1% to 99%.

| Round trip | The general client | The pool |
|---|---|---|
| 2 ms | 462,000 (405,000) | 497,000 (409,000) |
| 150 ms | 249,000 (206,000) | 345,000 (218,000) |

**That is 69%, and still misses 75%.** With this collector the window allows at most 600 / 750, or 80%. The ramp did not improve: from the limit of 16 KiB after an outage it takes about 15 s at 150 ms, and 5 s at 2 ms.
A batch on a new connection takes over 1,250 ms, so the limit only doubles. A higher threshold for that, or opening the connections ahead, was not tried.
Real nodes on the same 4 cores took 80,000 to 110,000 undecryptable envelopes/s at either distance and with either client.

## Wrong guesses

- **A new step only once half of it is due**, so that a relay on schedule has one step to repeat. When the nodes began to hold batches for a second, an envelope waited for two commits. Now a step starts at each tick, unless nothing was committed for 1.5 s.
- That alone let six refused steps pile up, because a step counted as healthy while its retry was in flight. `early_checkpoints_leave_the_drain_space_to_the_backlog` found it.
- **The size of a step** was estimated from the time since each segment's next departure, without that envelope. With hundreds of sparse segments a step was several times its limit.
- **The lag in seconds** grows whenever a backlog leaves more slowly than it arrived, so it caused the handovers. A relay now yields only if the overdue bytes grow too, or its batches have timed out and still take seconds.
- The first version of that rule counted the timeouts alone. An outage causes them too, and left the limit at 16 KiB, so the neighbor delivered 93% of the backlog. Fast batches now also quadruple a reduced limit.

## Near collectors

The round trip is the fastest of the last 16 health checks. The time of a batch cannot serve, because a collector holds it on purpose. A relay uses the collectors within 10 ms of the nearest one that has not failed or taken over 2.5 s in the last 5 s, and all nearer ones.
So one near collector takes a region's whole load until its queue shows. Spreading earlier would save that node CPU time, and cost traffic between regions.

## Starts and polls

A start read every segment before the relay was ready. It now waits only for a segment that is too short, or that replaces a file which is still on the disk. A scrub reads the others at 32 MiB/s.
Damage that it finds takes the path of damage at run time, so the price is a longer time in which a damaged copy counts as good.

With 98 and 826 MiB, a restart took 1.5 to 1.6 s to `/healthz`, three times each. So did 78918b20 with 94 and 887 MiB, because this disk reads that much between two polls. These sizes therefore show no gain, and a larger spool was not measured.
`relay_is_synchronized_after_a_boot_before_it_has_read_its_segments` shows it in virtual time. The start still reads each header.

A poll named every file, in 20 bytes each. Both neighbors now keep the last answer, and exchange the differences, which are none while a backlog waits. Polling only recently changed files would also save the scan of the table, but the ownership rules assume that each answer covers every file. After a failed poll, the next one is whole.

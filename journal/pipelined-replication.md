# Copies between relays at any distance

## Problem

A relay had one commit and two repairs in flight. At a round trip of 150 ms, its uploads fell from 316,000 to 43,000 envelopes/s, and the restoration of an erased relay from 237 to 21 MiB/s. Every envelope crossed the link twice, in a
journal and in a segment. A relay on a slow link kept its clients until 8 MiB waited, which set the p99 of [thirty relays](thirty-relays.md).

All figures are from one shared machine: 4 cores for the servers, the load and a router that delays packets between network namespaces, with BBR. Other work loaded the same disk. Each is a single run unless stated.

## The successor builds the segment

It gets the header, the ranges of the inputs, the seed of the shuffle and a digest. Its result then takes the path of a full copy, so no rule about ownership or release changed. The digest covers the header and the blocks' GCM tags,
so it needs no pass over the data. The successor keeps a journal's pages in memory for 2 s, because reading them back would fill the page cache.

The network carried 787 B per envelope of 386 B before, and 421 to 428 B after, which is 0.54. The rest is TCP, TLS and HTTP, the polls, and 2 KiB of padding per commit. **Not tried:** leaving the padding out of the request. It is under 1% at the
peak, but several percent on a quiet relay.

Release 0.3.1 ignores bytes after a poll's answer, so a relay announces the new operations there. A neighbor of that release gets one commit at a time and whole segments.

## Commits

The successor holds a commit until the bytes before it are durable, and writes those that have arrived meanwhile together. That exposed an old defect: after a power loss, a torn write of several commits looked like damage, because
a later page ended with a marker. Now only the last commit of a write keeps its marker.

| Step, at 150 ms | Envelopes/s |
|---|---|
| One commit at a time | 43,000 |
| Pipelined, with the HTTP client's own pool (a debug build, 3 s after the start) | 62,000 |
| With the pool below (400 clients, 4 s after the start) | 235,000 |
| With commits of at most 1 MiB (1,000 clients, 12 s after the start) | 505,000, against 549,000 at 2 ms |

The last step also has more clients and a longer start, so its own gain is unknown. A jump from nothing to that rate still takes seconds: 3 s after the start it was 197,000.

A lost successor leaves all commits in flight unknown, and their clients repeat them. So no commit starts while one is overdue, and the waiting uploads can still be refused. The first version sent an overdue commit to the other successor, with the
journal so far. In the simulation of a slow link, that made the polls time out. Now it only ends the journal, and a second copy needs a successor that has stopped answering.

## Connections

Commits end in order, so the slowest request delays all. A script sent 260 kB every 15 ms at 150 ms for 35 s. These are the times until a request and all earlier ones had ended, in ms:

| Connections | p50, p99 after 3 s | p99 of the whole run | p50, p99 after 3 s with 1% loss |
|---|---|---|---|
| One, multiplexed | 205, 893 | 1,172 | It fell behind by 23 s |
| One per request, the last used first | 213, 409 | 1,163 | 503, 904 |
| One per request, idle for 250 ms between two | 215, 241 | 1,166 | |
| The same, opened in advance | 212, 237 | 1,096 | 488, 942 |

HTTP/2 was the first guess, and is the worst. The stalls come every 10 s, which is when BBR measures the round trip with an almost empty window; an idle connection escapes that. Opening connections in advance does not shorten the start,
because the time goes into slow start. So the pool also sends padding through them, which equally prepares the second successor for a failover.

With one of three regions down, 150 ms between the other two and 40,000 reports/s, the confirmation took 244 ms at the median and 322 ms at the p99, without a refusal. Release 0.3.1 had 291 and 1,288 ms at half that rate.
The median is above the round trip because BBR paces a request over half of one. **With 1% loss** at 20,000 reports/s it was 472 and 1,218 ms, without a refusal: most commits lose a packet, and each waits for the slowest before it.
Only commits that end out of order, or redundant packets, would change that.

## Repairs

The window is what the link carried in ten round trips, and at least two transfers, so a near peer gets what it got before. At 150 ms, a spool of 500 MiB was restored at 141 MiB/s, and its second half at 260; one of 400 MiB at 134 and 199.
At 2 ms it was 417 to 516 MiB/s, against 328 before. The first seconds are the slow start of new connections.

## Refusing by age

An absolute limit on the age lowers the throughput when all relays are slow, and a client that three relays refuse waits for a minute. So the limit is relative to the second fastest neighbor, and only a poll from after the start of the delay counts.

One of 12 relays had 4 Mbit/s, and needed about 11, for 30 s at 20,000 reports/s:

| Rule | Confirmation p99 in ms | Without the slow link |
|---|---|---|
| Refuse for 2 s, after 2 s of late confirmations | 577 | 165 |
| After 750 ms of an old queue | 138 | 87 |
| The same, and each further period is twice as long, up to 8 s | 263 | Not run |
| The same on tmpfs | 92 | 87 |

The shared disk moved these figures by more than the last rule did, so its own gain is unknown. In the first seconds, the slow relay's predecessor can refuse too. With a `max_delay` of 16 s, the slow relay fell below `min_sources`, which delayed its envelopes.

## CPU

Three relays took 1,200 uploads/s each on open connections, and delivered nothing. In three alternating runs, an upload cost 206, 195 and 176 µs in release 0.3.1, and 149, 135 and 135 µs now. That includes the new client listener, and the
changes were not measured apart. The p99 went from 25 to 37 ms to 36 to 37.

- A commit costs about 1 ms on its two relays, whatever its size. A busy relay now commits every 25 ms instead of 15. A longer interval would save more, but the p99 may rise by only a quarter.
- The mix took each envelope's length from cold memory, which was 3% of the profile. The lengths are now recorded while a batch is in the cache.
- The pool polls hyper's connection in the request's own task, and parses no URL per request.

| A durable append of 160 KiB on ext4, 250 times each | µs of CPU |
|---|---|
| Open, write, `fdatasync` and close, as today | 187 |
| The file stays open | 172 |
| And `RWF_DSYNC` | 161 |
| And preallocated | 144 |
| And written in advance | 138 |

Preallocation would save 3 µs per session at the peak, and was not adopted. The file's size shows a torn write and locates the footer, and opening the file for each commit notices that someone has removed it.

What remains above the floor is the fixed cost of a commit (two fsyncs, two requests and four thread wake-ups), and copying: an upload is copied three times on its relay and three times on the successor, besides TLS and the kernel.

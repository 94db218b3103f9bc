# Request memory counts until it is free

## Problem

A collector with `request_memory_mib = 256` reached 613 MiB under slow uploads ([earlier attempts](connection-limits.md#memory)), and
2 GiB under idle HTTP/2 connections.

## Method

Peak resident memory of one node on loopback, on a busy 32-core machine. 0.2.0 is a release build that holds 80 MiB when idle;
the changed code is an optimized development build that holds 90. Each upload omits its last byte. A temporary counting
allocator separated live bytes from the allocator's free memory.

| Load | 0.2.0, MiB | After |
|---|---|---|
| 8,000 uploads of 200 kB that arrive while the node is paused | 446, 496, 536 | 252, 260, 298 |
| 16,000 of them over TLS, 4,000 per second offered | 313, 315, 339 | 290, 327, 334 |
| The same, 16,000 per second offered | 414 | 377 |
| 2,000 of 4 MB over TLS | 374 | 280 |
| 400 HTTP/2 connections, idle after 4,000 concurrent requests each | 2,062 | 151, 217 |
| The same in groups of 50 (before) or 250 (after), answered before their bodies end | 764 | 117 |

## Slow uploads

The first guess was that doubling buffers fragment the heap. It was mostly wrong: with blocks of 8 KiB, the burst still had 343 MiB
of *live* allocations, among them about 3,000 read buffers where the limit admits 1,024. An eviction subtracted a connection's
memory and woke its task, which ran only after the thousands of new requests before it in the queue.

| Step, cumulative | Burst, MiB | Live |
|---|---|---|
| Blocks of one size, counted once | 448 | 343 |
| While evicted connections hold an eighth of the limit, evict the running request, which closes at once | 368, 372, 374 | 264 |
| Count each block twice, for its copy in the complete body | 252, 260, 298 | |

Counting blocks once admitted twice the payload of 0.2.0, and raised the second load to 383 to 412 MiB. Pausing reads until the
evicted connections close was rejected on paper, because one that drains would pause the listener for seconds.

What remains above the idle process plus the limit, in the third load, are connections that have no request yet: about 85 MiB
of small allocations. `max_connections` bounds them.

## HTTP/2

The stream tables of `h2` never shrink: a connection kept 1.3 kB per stream of its peak. A stream that is answered before its
body ends also stays for 5 s, so low concurrency fills the tables too.

| Option | Assessment |
|---|---|
| Fewer concurrent streams | A relay has one connection, and each of its requests waits for a commit. |
| A short idle timeout | The memory then depends on the rate of connections. |
| Count the peak and the early answers, and evict such connections like incomplete requests | Chosen |

Frames that `h2` consumes without a request reaching the service, such as malformed heads, [count too](memory-before-a-request.md).

`h2` also closed a connection at 21 streams that were reset before the server had accepted them. A relay's clients can cancel that many
at once, so this limit now equals the stream limit, and those streams count like others.

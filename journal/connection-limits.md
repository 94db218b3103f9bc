# A full listener evicts, and a rate limit finds the client

## Problem

The benchmarks used a few busy connections. Browsers open many, use each once or twice, and keep it for two minutes. Every
listener treated a connection as free and permanent, so connections, descriptors, memory and CPU each ran out.

## Method

`crates/http/examples/connection_load.rs` against one node, one randomness replica and two relays with TLS on loopback. Each row
is one run of a release build on a 32-core machine that other work kept busy. "Before" is commit da12868.

| Load | Server | Before | After |
|---|---|---|---|
| 300 connections/s that stay open 12 s, `max_connections = 2000`; the relay's two requests are 3 s apart | Relay | 2,000 of 4,500 served | 4,500 |
| | Collector | 2,863 of 4,500 | 4,500 |
| Open-file limit 1,024, 100 such sessions/s | Relay | 482 of 1,500 got 503, and the logs had "Too many open files" | 1,500, and no such line |
| 4,000 uploads of 512 KiB without their last byte; peak resident memory, limit 256 MiB | Relay | 2,836 MiB | 296 MiB |
| 16,000 of 200 kB, limit 256 MiB | Collector | 2,520 MiB | 613 MiB |
| 16,000 of 32 KiB, limit 128 MiB | Randomness | 1,729 MiB | 173 MiB |
| 8,000 handshakes/s offered to one core; p99 and maximum of 10 established connections | Relay | 749 ms, 1.8 s | 5 ms, 8 ms |
| | Randomness | 279 ms, 2.2 s | 9 ms, 24 ms |
| | Collector | 31 ms, 47 ms | 15 ms, 29 ms |
| 1,000 clients of 75 evaluations from one address in 10 s | Randomness | 55 served | 1,000 |

An idle process has 35 to 60 MiB of the resident memory. Without the flood, the p99 is 3 to 7 ms.

## Which connection to evict

| Option | Assessment |
|---|---|
| A short idle timeout | It must exceed a load balancer's, and any fixed value is too long at some rate. |
| Close after each `POST` | A session may have a second upload, and relays and proxies would pay a handshake per request. |
| Least recently used | A client that is computing between its `GET` and its `POST` is older than thousands that have finished. |
| The same, with 10 s of credit for a connection that will probably be used again | Chosen |

Each listener has its own share of the descriptors, so clients cannot starve peers or the operator. A busy connection on the
fast path enters the eviction queue only at the timeout check, so its requests take no lock.

## Memory

The collector counted bodies, but each stalled connection also held well over 100 kB of buffers. Reads are now below
16 KiB, which keeps hyper's buffer from growing, and an incomplete request is charged for it. At the limit the oldest incomplete
request is evicted. Answering 503 instead would let 512 slow uploads stop a relay.

The first version counted only a body's current buffer, and the relay reached 506 MiB. A body now also counts the buffers that it has
outgrown, which the allocator may not have reused yet.

The collector's resident memory still exceeded its limit; [request-memory.md](request-memory.md) has the cause. That change took it from 536 to 446 MiB on two cores, but
on 32 it measured 485 and 519 MiB before and 613 MiB after. On two cores, limits of 32 and 512 MiB gave 147 and 563 MiB, and turning off huge
pages gave nothing. Returning free memory at once gave 394 MiB on 32 cores.

Not bounded by these limits: the 35 kB of each idle connection. Handshakes [count now](memory-before-a-request.md).

## Handshakes

A flood put thousands of handshakes into the run queue in front of each request. Now a thread holds a lock and yields before it
computes one, so it polls its sockets between any two. While 128 wait, the listener accepts nothing. Otherwise the waiting
handshakes would fill it and evict the established connections.

## The client's address

| Option | Assessment |
|---|---|
| The last entry of the header | A balancer that appends the client's address and then its own gives all clients one limit. |
| Skip private addresses | That balancer's own address is public, and a client on a private network could forge entries. |
| A configured count | Chosen, as `proxy_entry_count`. A wrong default would stop the fleet, so it has none. |
| The fewest entries seen | Used in 0.2, on the wrong guess that a list can only be lengthened. One request that skipped a proxy gave all clients the quota of that proxy until a restart. |

A balancer that writes no header cannot be told from one client. With the PROXY protocol it names the client. If a configured header
is missing, [the connection's address has the limit](open-defaults.md).

The randomness service's burst rose from 4,096 to 262,144 and its rate stayed at 10/s, so the guesses of one address per week rose by
only 4%. A request may borrow tokens if it is of a larger size class than the last one admitted. Letting every request borrow
would give the most frequent sender every token, and always preferring large requests would starve small ones.

The measurement also found a defect. The relay's highest quota made a token cost 0 ns and so the burst 0, and 4 of 6,000 uploads got
429 when two threads read the clock in one order and took tokens in the other.

## The configuration

`/v1/config` with 525 metrics of three attributes has 87,759 bytes, and 5,032 with gzip. A list of metric IDs would be no smaller,
and gzip also serves released browser clients on the direct path. An `ETag` would save more, but a server could give each client its own.

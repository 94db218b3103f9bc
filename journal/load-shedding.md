# Shedding TLS connections

## Problem

Excess connections waited in the kernel's backlog of 8,192. An overloaded server then completed handshakes after their clients had hedged,
which doubled its handshakes and prevented recovery.

## Design

The accept loop records when the backlog was last empty. After 250 ms it closes every connection for which the handshake queue has no room, until the
backlog is empty again. A burst is thus queued, and a standing queue is refused before any cryptography.

All figures are single runs on an idle machine of 8 cores with IFMA. The build without shedding is a few commits older.

## Replicas: adopted

One replica on one core, loaded by `crates/http/examples/connection_load.rs` with 19 elements per connection. Its capacity is about 2,200 to 2,500
connections/s. Latencies include the handshake. Only the status of each response was checked.

| Load | Without shedding | With |
|---|---|---|
| 2,400/s for 3 s, from a cold start | p50 453 ms, p99 509 ms, no failure | p50 64 ms, p99 249 ms, 11% refused |
| 7,000/s for 6 s | p50 4.4 s, p99 15.7 s, 329 MiB | 2,330/s succeed, p50 137 ms, p99 326 ms, 75 MiB |
| 1,100/s, from 1 s later | p50 315 ms, p99 490 ms | p50 10 ms, p99 17 ms, 1 of 2,200 refused |

Without shedding the generator ran out of local ports in the last two rows, so it offered less.

## Relays: the first attempt failed

`asterism benchmark --reports 520000 --rate 26000`, with the three relays pinned to one core (90% busy) and paused for 2 s. Both runs were verified, and
neither recovered before the load ended.

| | Without shedding | With |
|---|---|---|
| Reports/s from 10 to 20 s | 22,483 | 18,088 |
| Connections and hedges per session | 2.0 and 1.0 | 7.8 and 2.4 |
| Whole session p50, p99 | 6.4 s, 8.6 s | 6.2 s, 28.5 s |

The guess that a cheap refusal suffices was wrong. A refused client tries the other relays at once, and each again within a second, so refusals multiply the
connections. They also saturated the simulator, which may exaggerate the loss. A queue of 16 with 50 ms gave 19,403 reports/s, and one of 32 with 150 ms gave 22,975; these
two ran at the same time and overloaded the machine, and were stopped unverified after two minutes.

## Relays: adopted with the clients' backoff

A client now treats a failed handshake as a refusal, waits 30 to 150 s after three refusals, and hedges its configuration request only after 3 s. With that, the same rule works.
Three relays on one core confirmed 39,700 reports/s of 44,000 offered, which is their capacity below. These are single runs of 396c63c, and of b86c6b2 for the pause.

| Load | Result |
|---|---|
| 32,000/s, paused for 2 s | Normal latency from 2 s after the pause; 1.2 connections per session, and no hedge at a relay. Verified. |
| 78,000/s for 30 s | 33,900/s after the first 10 s, or 85% of the capacity. No hedge, and no admitted session above 2 s. Verified. |
| 14,400/s, and a second simulator with 79,200/s for 30 s | 34,400/s, or 87%. No admitted session above 1.3 s. The full rate returned within 1 s. Unverified, because the second simulator was killed. |

**The goodput misses its target of 90%.** A refusal costs about 25 µs here, by the difference, and each refused session causes three. On loopback that includes the client's side of the reset.

Relays that were pinned only after their start had up to seven threads each on that core. A flood then had a goodput of about 24,000/s and latencies of 7 s.

# Clients under overload

## Problem

Clients kept overloaded relays overloaded: with [shedding](load-shedding.md) a session took 7.8 connections, because each relay was retried within a second, and the configuration was hedged after 600 ms.
A failed handshake also counted as an unknown outcome, so the retry had `repeat` set and waited for hours.

## Decisions

These are from reasoning, and were not measured one by one.

| Rule | Reason | Rejected |
|---|---|---|
| After three refusals, the whole pool waits a random 30 to 150 s, doubling | 30 s at 2.6 times the capacity refuse 48 s of work. Over 120 s that is 0.4 of the capacity. | A long backoff per relay: the earliest of several draws is short, and 30 relays get 30 connections |
| A [short refusal](silent-successor.md) first gets one more attempt | A failover refuses for seconds | |
| `flush` skips that backoff | The application is waiting, often to exit | |
| The hedge starts after 3 s | A pause of 2 s causes none | No hedge: a frozen relay would cost a timeout of 10 to 30 s, and so a short run's only session |
| TypeScript asks a relay for its configuration before it fails over an upload to it | `fetch` does not say whether it sent anything, but that request stores nothing | Error codes alone, which only Node has |
| The store records that every attempt of an upload was refused | The long backoff moves more retries to a later run, which set `repeat` for every sealed report | |

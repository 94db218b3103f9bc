# Several attribute orders

This feature is [withdrawn](withdrawn-features.md). Commit `bdba765a` has its code.

## Problem

An attribute is revealed only inside all earlier ones. In a model of 40 million clients with 240 segments between the country and a feature, a true adoption of 2.0%
was known as 1.20% to 2.00% in the 20th country, and as 0.60% to 13.1% in the 100th. With a further order `country, feature` both are exactly 2.0%
(`adoption_in_rare_countries_is_exact_with_an_order_by_country`, which computes the rows and reads them through the API).

## How an order is represented

| Option | Result |
|---|---|
| In the definition's digest, with one report that has several chains of layers | Changes the nodes' hot path and the stored formats. A shipped metric could never get an order. Not built. |
| A metric of its own, and an annotation that names its first order | Needs a new field in the cluster's metadata, in the client's configuration and in the generated code of five languages. Not built. |
| **A metric of its own, recognized by its name and definition** | No format changes. The name is in the digest, so the relation is as immutable as the definitions. |

Only retirement needed a rule in the cluster. A private metric is refused: a split budget would need another sampling rate, which is fixed in the protocol.

## When a client copies a measurement

The first plan was to copy in `record`. That is wrong after an update that adds an order during an epoch. A counter at 5 that then adds 3 would report 8 in the first order and 3 in the new one.
A single value that was already sent would be followed by another value in the new order. Both orders would have equal totals, so no query could notice.

The copy is therefore made when a session first considers the measurement, after totals are final and further single values are dropped. One stored flag prevents a second copy.
Without the flag, a measurement that moves to the next epoch would be copied again, although its first copy may have been sent. `submit` sends the orders first, and leaves out a client that has the first order's single value.
Its parts end in one write, because a run that is repeated after a crash between two ends would send one order twice.

## Clients that send only the first order

| Option | The 100th country, if 1% of the clients lack the order |
|---|---|
| Answer for the order's own reports | 2.0%, but of another population than the query names. Updated clients are no random sample. It remains available by the order's name. |
| Count all missing reports as possibly selected | True, but the 400,000 missing reports are seven times that country |
| **Also limit them by the first order's upper bound of the selection** | 1.98% to 2.97% |

The last helps only as far as the first order reveals the filtered attributes. The missing reports are the difference of two totals, so reports that only a further order has would cancel as many.
Conforming clients cause that only if a measurement's reports fall into different epochs. `bounds_hold_the_plaintext_whichever_clients_send_an_order` checks 648 queries against biased fleets.

A choice by the definitions alone would need no second scan, but is wrong during a rollout, when the first order is often tighter. So every applicable order is scanned.
The choice is made in the cache's one entry point, so every route has it, and a trend chooses for each epoch.

## Hidden rows

A reader could confirm a guess of a hidden row: a query with that prefix said that rows are hidden, and one with a wrong guess did not. The notice now depends on a prefix's values only if its row is shown.
The price is that every unpublished prefix of that depth is `unknown` instead of `below_threshold`. The time of a scan over hidden descendants can still differ.

## Speed

`series` scanned once per group, and took up to 1.7 s without any ingest. The groups differ in one filter value, so one scan now hands each row to its group.

`large_results --page-count 200000 --order` has 1,001,001 rows, and 800,000 in an order that is never tighter. One node, the queries and `simulate --rate 20000` shared three cores, in the dev profile.
Each figure is the median of five requests in one run.

| Query | Idle, orders in turn | During ingest, orders in turn | During ingest, orders concurrently |
|---|---|---|---|
| Breakdown with a filter | 173 ms | 375 ms | 210 ms |
| `compare` | 159 ms | 383 ms | 206 ms |
| `trend`, one epoch | 132 ms | 359 ms | 205 ms |
| `series`, 11 groups | 342 ms | 752 ms | 406 ms |
| `series`, 20 groups | 255 ms | 553 ms | 466 ms |

During ingest, each scan also waits about 105 ms for the shards' deltas, and a series with groups has two scans per order. Concurrency overlaps the orders' waits. The slowest request of any route then took 552 ms.

## Grafana

Neither Debian nor conda-forge has Grafana. A real Prometheus scraped two `series` jobs of the analysis guide's sample. Each of the four panels' queries returned series through `promtool query instant`,
and `ReleaseRegression` became pending for version 1.1. The panels' layout is unchecked.

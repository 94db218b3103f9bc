# Ranking values without letting a count decrease

## Problem

`values` orders the children of a prefix by `clients`. Shards index rows by key, and the children of one
prefix lie on all shards, so the first page needs every child. A cache is the usual remedy, but a reader who
gets 301 from one node and a cached 300 from another has seen a count decrease.

## Options

| Option | Result |
|---|---|
| Scan and sort for every request | Correct. With 10 M rows in the epoch: p99 5 to 12 ms for 1,000 children, median 166 to 203 ms for 1 M children. |
| Cache for a second | Not built: counts could decrease between nodes. |
| Cache the order, and read only the page's counts afresh | Not built: a value that one node has listed could be missing on the next. |
| Ask each shard for its highest counts | Not built. Equal values on several shards are summed, so the result would be inexact, and the sealed remainder needs the total anyway. |

## Choice

An open epoch is scanned for every request. Requests share a scan only if it started after they arrived.
The sorted list is kept and reused in three cases that cannot mislead: the epoch was closed before the scan,
the request continues that list's cursor, or it sets `max_age_s`. Reuse turns the first request for 1 M values
of a closed epoch (472 to 593 ms) into a median of 0.2 to 0.4 ms.

A cursor holds the last value, its count, and the list's total of `clients` as a version. Counts only
increase, so a node that never had the snapshot can tell from its own total whether the order is unchanged.

There is no sealed remainder for the first attribute. It would need a report count per metric, which for a
metric with one rare value is that value's count.

## Limits

The figures come from `examples/large_results.rs` in `crates/query`, on one node of a shared machine at a load
average of 30 to 90 on 32 cores. The goal of 200 ms at p99 is missed for a single prefix with 1 M children
whenever it must be scanned: the slowest of 20 requests in an open epoch took 217 to 419 ms. With generated
pages in place of shards, one list of 10 M values took 3.2 to 4.0 s, and the process peaked at 900 MiB.

Values are stored contiguously in rank order so that a search is one pass. We expected that always to take
milliseconds. It does for a rare substring (9 ms in 1 M values), but a search that starts like every value
(`page-…`) takes a median of 57 to 79 ms.

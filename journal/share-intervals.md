# Shares as intervals, and one source of figures

## Problem

A feature that 10% of the clients of every locale had on came out as 4.6 to 8.9% by locale, or was absent: the rare answer is sealed more often than the
common one, and analysts divided published counts by each other. Each view also derived its own figures. `trend` printed a private row as `5981 ± 226`
where `query` printed `≥5981`, and the dashboard showed a constant 1,500 clients as +12.8% and -9.0%.

## Choices

`crates/query/src/figures.rs` now derives every figure, and the views only format them. None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| A share of what? | Clients: one that changes its value is in several rows, so the parent minus its children bounds nothing, and the root has no client count | Reports, which add up |
| Which upper bound in a breakdown? | Per value, without the remainders of rows under which the value is published. It is tighter for common values, but needs a join of two depths and another number per cached value. | The whole sealed remainder: one width per list, which `plan` predicts and SQL can reproduce |
| A private metric? | The share of the published rows, as the dashboard showed: that is the biased ratio | None, because the denominator is secret |
| How is "not collected" known? | From each metric's first epoch alone, which existing clusters lack | No accepted report in an ended epoch, or the retirement. For a private metric, zero reports against one would disclose a client, so its stored first epoch replaces the count. |
| How does an incomplete export say so? | A comment or trailer line, which breaks readers | The label columns, on every row |

The trend had a second path that looked up single rows, and only the first knew that a private row is a sum. It is gone, because the share of an
unpublished value needs the sum of its siblings. A trend now scans one list per epoch, once for a closed epoch.

A closed epoch can become incomplete later. The cache of lists treated closed as immutable and kept answering `is_incomplete: false`, and the archive
took the changed flag for another cluster's results. The flag is now part of both keys.

## Open epochs

At first a published child's share was the plain ratio of the counts so far. That is no bound: with 50 of a child's 120 reports counted and all 200 of its parent's,
it gave exactly 25% for a true 60%. A child can be off in both directions:

- It lags while its layers are in transit or being revealed. Those reports are in the parent's remainder, so the remainder now widens every share until the close.
- It leads when a collector has opened both layers, whose deltas then travel on separate channels. Reading the parent last does not prevent that. A query now
  reads the children, waits until every delta that existed then is applied, and reads the parent. After a timeout, the parent has no upper bound.

Two options were rejected on paper. Showing no share before the close leaves a week without any. The epoch's counters give the first layers in transit,
but only summed over all metrics, and they omit the deltas.

Three nodes on a loaded machine took repeated `submit` runs of 3,000 rows without a sealed remainder, while one client polled `values` with a prefix for 15 s. One run each:

| | Answers | Children exceed the parent | Median latency | Maximum |
|---|---|---|---|---|
| Without the wait | 443 | 36 | 18 ms | 83 ms |
| With it | 194 | 0 | 41 ms | 236 ms |

Under `deep` at a steady 3,000 reports/s, the median rose from 15 to 131 ms. There neither build showed children above their parent, which a sealed remainder can hide.

During a rolling upgrade, a node retried the progress query against leaders of release 0.2 until the timeout, so six of six requests took 3.0 s. A query
that the cluster's version lacks now fails at once, and the same six took 15 to 117 ms. After a node was killed, one request took 2.5 s, and the next 18 ms.

## Evidence

On a running cluster, six sites with 2,640 clients had the feature on in exactly 10%. The published counts give 190 / 2,530 = 7.5%. `query`, the dashboard
and DuckDB over the archive all gave 7.1 to 11.4%. `crates/query/tests/api/figures.rs` compares every interval with the plaintext share for seeded fleets.

## Cost

Seconds to export 2 M rows, at a load average of 70 on 32 cores. The new build is a development build with only the query crate fully optimized, so the differences are upper bounds.

| | JSONL | CSV | Parquet | Parquet with labels |
|---|---|---|---|---|
| Release 0.2, 3 runs | 0.58 to 0.79 | 0.71 to 1.00 | 1.01 to 1.05 | 1.17 to 1.35 |
| With shares, 6 runs | 0.68 to 0.97 | 0.75 to 1.03 | 1.13 to 1.49 | 2.66 to 3.16 |

Labels now add six more columns and a second scan for the parents. The archived file grew from 10.6 to 11.1 MB.

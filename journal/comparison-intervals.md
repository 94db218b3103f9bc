# Intervals for filters, means and comparisons

## Problem

An effect of +3.6% read as +5.3% when it was computed from bucket midpoints, and a rare country's adoption read far too low. Both estimates treat the
published reports as a random sample, which they are not: rare values are sealed more often.

## Filters

The denominator of a filtered share is itself partly sealed. Three upper bounds of the matching reports were considered:

| Bound | Result for `locale=de` in the test `sealed_reports_that_cannot_match_do_not_widen_a_filtered_share`, where 200 match |
|---|---|
| The matching rows plus every sealed report | 310 |
| Minus the reports whose revealed attributes do not match | 280 |
| Also minus the sealed siblings of a complete row, after the close | 200 |

The last is used. It costs one more scan for each filtered attribute, and a pass over its parents. The excluded reports are read before the prefix's total,
so that in an open epoch the total includes them.

## Constant attributes

The tightest simple lower bound sums the largest row of each combination of constant values, which needs memory for every combination. Rows arrive in key order, so leading and
trailing constant attributes can be summed in constant memory. One between two varying attributes is treated as varying, which is true but looser.

Enforcing the declaration in the client would put it into the definition's digest, so a shipped metric could not get it. As an annotation it can be wrong. Only the lower bound of clients depends on it.

## Means

A mean with an unbounded bucket has no bound as soon as one report is sealed. So the figure is the mean of the numbers limited to `min` and `max`.
Without `integer_attributes`, buckets of width 1 leave a difference uncertain by 1 in each direction, which exceeds most effects on a count.

## Comparisons

The true difference of the two samples is within the extremes of their bounds. The interval widens those by 1.96 times an upper bound of the standard error.
The variance is bounded by the largest possible mean square around the centre of the bounds, plus one client at each end of the range, so that a sample without a rare extreme does not claim certainty.
The divisor is the lower bound of the distinct clients, because one client's reports are correlated. The relative difference is Fieller's interval at the same extremes.

Imbens and Manski's interval would use 1.64 instead of 1.96 where the bounds are wide. It was not built: there the bounds, and not the margin, make up the width.

`confidence_intervals_contain_the_true_effect` runs 300 seeded experiments per scenario through the HTTP API, with threshold 50 and buckets from 0 to 20.
In all 1,500, each group's bounds held its plaintext mean. The table has the fraction of the intervals that held the true effect:

| Scenario | Clients | Difference of means | Relative | Difference of a share | Found higher |
|---|---|---|---|---|---|
| No effect, nothing sealed | 6,000 | 98.3% | 98.3% | 95.3% | 1.0% |
| +8%, three equal reports per client | 6,000 | 98.3% | 98.3% | 95.3% | 98.7% |
| +60%, sealed tail | 6,000 | 100% | 100% | 99.3% | 65.3% |
| +3.6%, six segments before the branch | 3,000 | 100% | 100% | 100% | 0% |
| +3.6%, buckets of width 4 | 3,000 | 100% | 100% | 97.7% | 0% |

The third scenario was expected to be conclusive almost always. It is not, because the few sealed reports may each be as high as `max`. The price of bounds that always hold is
power: small experiments with small effects are inconclusive. Clients with very unequal numbers of reports were not simulated, and the interval does not cover them.

## Hidden rows and series

Hiding is one check in the scan that every route and export uses, so a hidden row is indistinguishable from a sealed one in all figures. Only `absence` changes, because the value is not below the threshold.
Series are a route and not a part of `/metrics`: the scrape's parameters need no configuration on the nodes, and limited tokens, which `/metrics` refuses, apply unchanged.

## Cost

The example `large_results` with `--page-count 200000` published 1,001,001 rows on one node, in the dev profile, on a busy shared machine. The epoch was open, so no answer came from the cache, but no reports were arriving.

| Query | Time |
|---|---|
| Breakdown by the sixth attribute, median of 5 | 50 ms |
| With one filter, and with three | 87 ms, 170 ms |
| `compare`, three runs | 106 to 117 ms |
| `series` with 5 groups, and with 11, three runs | 390 to 423 ms, 758 to 1,720 ms |

The groups of `series` were scanned one after the other in that run. Four at a time, in a later run on the same busy cores, they took 570 to 611 ms and 1,094 to 1,234 ms, and `compare` 177 to 301 ms.
So concurrency showed no gain there, and many groups exceed 1 s. One scan now [fills every group](attribute-orders.md#speed).

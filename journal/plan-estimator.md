# Estimating the revealed share from a small sample

## Problem

`plan` gets a sample of perhaps 10,000 clients and must predict a fleet of 40 million. A value at the fleet's threshold
of 50 is then expected 0.0125 times in the sample, so the answer depends on values that the sample has once or lacks.

## Options

The figures are the share of reports revealed at the last depth, for 10,000 of 40 million clients.

| Estimator | `girasol` | `deep` | `singletons` |
|---|---|---|---|
| Truth, from the plaintext model | 95.5% | 64.3% | 47.7% |
| Apply the threshold to the sample | 70.4% | 0.0% | 34.7% |
| Scale the sample's counts by 4,000 (by construction) | 100% | 100% | 100% |
| Empirical Bayes over tail models, mean of 10 samples | 95.4% | 68.5% | 47.7% |

An assumption-free estimator cannot do this: a sample of that size looks almost the same whether its singletons have 10
or 100 clients in the fleet. So the tail must be assumed, and the output must show how much the assumption matters.

## Choice

The density of a report's log rate is a power law, a log-normal, or a power law plus values that never repeat. About
7,500 such models are weighted by their likelihood for the counts of prefixes seen 1 to 20 times. Each model's
predictions depend only on the sampled fraction and the threshold, so they are computed once, and the search over
attribute sets costs one sort per set. With the whole fleet as the sample, the result is exact.

## What is still wrong

The ranges are too narrow when the model family is wrong and the sample is large. They held the truth in 60 of 60
trials for `girasol` and for [`singletons`](plan-range.md), and 55 of 60 for `deep`. The output therefore says "likely range" and states no confidence level.

## Accuracy

The table compares the estimate at the last depth with the [simulator's](../docs/simulator.md) plaintext model. Each sample size has the largest error
of 10 disjoint samples, in percentage points, and in parentheses the number of ranges that held the true share.

| Workload | Fleet | True share | Sample of 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|
| `girasol` | 1 M | 89.5% | 1.4 (10) | 0.4 (10) | 0.2 (10) |
| `girasol` | 40 M | 95.5% | 2.6 (10) | 0.8 (10) | 0.1 (10) |
| `deep` | 1 M | 20.6% | 8.7 (10) | 0.7 (10) | 0.3 (10) |
| `deep` | 40 M | 64.3% | 12.9 (10) | 7.5 (8) | 1.0 (7) |
| `singletons` | 1 M | 44.5% | 2.8 (10) | 0.6 (10) | 0.1 (10) |
| `singletons` | 40 M | 47.7% | 3.5 (10) | 0.5 (10) | 0.2 (10) |

`cargo run --release -p asterism-simulator --example plan_accuracy` reproduces it. The rows for 40 M were computed against the rounded true shares of an earlier run.

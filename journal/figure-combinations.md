# A property test for combinations of query features

## Problem

An independent, model-run test made 170,000 checks of single features against the plaintext, and found no difference. Its wrong answers all combined two features, such as a filter with a superseded metric. Each feature's own tests had missed them.

## Options

| Option | Assessment |
|---|---|
| Real nodes | Each closed epoch takes seconds, and a mark needs a lost file, so a run would cover a few combinations |
| The API alone, on rows in memory | It misses the commands, which merge responses and had a wrong answer of their own |
| **The real listener on rows in memory, and the real commands against it** | About 0.3 s per seed |

`crates/asterism/tests/figures` draws up to three versions with their own attributes, orders, labels and fallbacks, signed numbers, constant attributes that some clients change, hidden rows, and three epochs that may be open, marked or unconfirmed.
It parses pages, trends, series, comparisons, exports and the commands' tables into one form, and compares that with the plaintext. The routes get the dashboard's parameters. The rendering in Chromium has separate tests.

## Results

The test was written after the fixes, so each fault was put back to see whether it finds it.

| Fault | First failing seed |
|---|---|
| A hidden row applies to one version | 1 |
| A hidden row stays in `counted` | 1 |
| A version with an unknown filter value is skipped | 2 |
| The command keeps the first value's share | 6 |
| The bounds ignore the reports that may match such a value | 9 |
| The relative difference is cut at -100% | 10 |
| A contradicted constant attribute is applied | 19 |

CI runs 60 seeds, which took 19 s. The next 940 found no further fault.

Our first run did not end within 10 minutes, because a command waits 5 s for a confirmed answer. The commands therefore skip the seeds with unconfirmed epochs.
The test does not draw private metrics, aggregates or limited tokens. It also accepts a lower bound of clients that is too high because of a change that [no check can find](contradicted-constant-attribute.md).

## Two suspicions that are no wrong answer

The same independent test noted that eight stalled downloads make a node refuse further exports for 120 s, and that `plan --metrics` refuses the mode `single_value`. Both end with an error that names the cause and give no figure. Neither is changed.

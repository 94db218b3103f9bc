# A trend across the versions of a metric

## Problem

Definitions are immutable, and an enumeration makes that more visible: one further label is a new metric. Its trend then started from nothing, and while both
versions were in the field, neither showed the fleet. An expired metric could not be collected again, and `client-config` dropped it, so the next build's `record` failed.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where do versions meet? | In the tags, so that both count toward one threshold. A client that reports both would be two shares. | In the trend route, on published figures. The threshold holds per version. |
| Is `supersedes` in the digest? | Yes: a forgotten line could never be added | No. It is an annotation, and applies to past epochs. |
| How are cycles prevented? | A search at each change | A metric supersedes only one that was registered before it |
| Joined clients | The sum, which is too high by the clients that were updated during the epoch | From the largest version to the sum. The existing bounds of row sums carry them to the command, the dashboard and the change. |
| Renewal | Ending a retirement. The epochs in between would need a state of their own, and a client orders metric lists by their count of retired metrics. | A new name with `supersedes` |
| A retired metric in the next build | A list of retired names, which both clients would have to parse | `client-config` keeps the definition, so a new build behaves as an installed one does |

A label is not always the same value. If version 2 adds `blue`, version 1 counted those clients under its fallback `other`. So `blue` is unknown in version 1, and the two
`other` rows are not joined. Numeric attributes are joined only with equal buckets.

## Not done

- The lower bound of clients is loose when both versions are large. Declaring that a client reports one version per epoch would make it exact.
- The mean and the quantiles are unknown in an epoch with several versions.
- `values`, `breakdown` and exports show one version. So do the default values of `trend`.

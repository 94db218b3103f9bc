# A contradicted constant attribute was still applied

**Found by** an independent, model-run test.

**Symptom.** 400 of Monday's 1,000 clients reported two countries, although `country` was declared constant. The breakdown by country noticed that. The breakdown by day printed exactly 1,400 clients for Monday.

**Cause.** The check compared only the selection's lower bound with its upper bound. The excess was smaller than the gap between daily and weekly clients, which is the usual case.

**Fix.** The lower bound adds up the children of a row at each constant depth, so the check now compares exactly those sums with their parents. It covers the whole metric, hidden rows included, so that all selections of an epoch agree. The notice names only the attributes that vary.
An incomplete epoch skipped the check, so a mark brought the wrong bound back. It now ignores the declaration too, without a notice, because the parent may have lost the clients.

**Test.** `contradiction_anywhere_in_the_metric_applies_to_every_selection` in `crates/query`, and the [property test](figure-combinations.md).

**Cost.** A node scans two depths of the whole metric once per closed epoch and constant attribute, also for a query with a narrow prefix. The second scan after a contradiction is gone.

**What no check can find.** The first attribute has no parent. Clients that change a value also stay unnoticed while they are fewer than the parent's clients in no published child, and before the close, when a child can lead its parent.

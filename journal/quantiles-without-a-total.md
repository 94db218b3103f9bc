# Quantile intervals excluded the truth without a metric's total

**Found by** an independent, model-run test of the queries.

**Symptom.** In an epoch that release 0.1 created, 260 clients reported 0 or 1 tabs. Every final quantile interval started at 2.

**Cause.** Such an epoch only bounds a metric's reports, by the sealed ones of all metrics. The histogram used the upper bound as the number of reports.
If the lowest bucket that can hold sealed reports is above a quantile, each of them raises its lower bound, so the fewest are the extreme case.

**Fix.** Each bound of a quantile is the extreme over the lowest and the highest number of reports. It is monotonic in that number, so those two suffice.

**Tests.** `quantiles_without_metric_totals_allow_for_no_sealed_report`, and a further case of `quantile_intervals_contain_true_quantiles`, in `crates/query`.

**Cost.** None. With a total, both numbers are equal.

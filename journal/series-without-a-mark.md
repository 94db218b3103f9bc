# Result series did not show the mark

**Found by** an independent, model-run test.

**Symptom.** After the loss of a result file, a private metric's series fell from 60,562 to 46,343 estimated clients, with the same names and labels.

**Cause.** The route emitted the epoch's number, but not its finality, and of a private row only the estimate.

**Fix.** The series `finality`, `standard_error` and `is_lower_bound`, and a Grafana panel for the first. Answering 409, as an export does, would have raised the alert for a failed scrape and left the last values on the chart.

**Test.** `private_series_have_the_finality_and_the_error_of_their_estimates` in `crates/query`.

**Cost.** One series per scrape, and two per value of a private metric.

# `plan`'s likely range missed the truth

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** For the `singletons` workload, the range held the true share in 39 of 60 trials, and in none with 100,000 of 40 million clients.

**Cause.** The fitted fraction of values that never repeat is a fraction of prefixes, but was applied to reports. Such a value has one report there, and a rare value has several, so too many reports counted as sealed.

**Fix.** The prefixes that can repeat get the number of reports per client that other rare values have, and the unique ones get the rest. The range now holds in 60 of 60 trials, and the largest error fell from 6.0 to 3.5 points.

**Test.** `range_holds_the_share_if_half_of_the_reports_have_values_that_never_repeat` in `crates/simulator/tests/plan.rs`.

**Cost.** None. With one report per client, the estimate is unchanged.

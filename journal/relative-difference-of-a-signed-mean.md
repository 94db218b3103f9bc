# A relative difference was cut at -100%

**Found by** an independent, model-run test.

**Symptom.** For numbers from -10 to 10, a baseline mean of 1 and a difference of -2.8 to 0.8, `compare` printed a relative difference of -100% to +80%.

**Cause.** The ratio is limited to 0, which is right only if the treatment's mean cannot be negative. The test for that ignored the sampling error.

**Fix.** If the range has negative numbers and the treatment's confidence interval reaches below 0, the relative difference is unknown.

**Test.** `mean_that_may_be_negative_has_no_relative_difference` in `crates/query`.

**Cost.** None.

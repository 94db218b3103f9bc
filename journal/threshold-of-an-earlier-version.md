# A joined trend showed "<50" for 80 clients

**Found by** an independent, model-run test.

**Cause.** In an epoch with only reports of an earlier version, the trend had that version's point. Its `below_threshold` meant 100, and the dashboard printed the newest version's threshold.

**Fix.** Such an absence is `unknown` if its version has the higher threshold.

**Test.** `value_below_the_higher_threshold_of_the_old_version_may_be_above_the_new_one`.

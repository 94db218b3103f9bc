# A filtered trend dropped the earlier version

**Found by** an independent, model-run test.

**Symptom.** `usage2` supersedes `usage` and adds the label `nightly`. With the filters `channel=beta` and `channel=nightly`, the trend showed exactly 100 clients for a truth of 900, and "not collected" for the epoch before.
Two related faults: `trend --value light --value system` gave the new label `system` a share of exactly 0% for a truth of 30%, and neither the command's default values nor the dashboard's search found a value that only the earlier version had.

**Cause.** A version was skipped if any one filter value did not mean the same in it. The command requests each value separately, and kept the first response's `absence` and `unpublished_share`, which depend on the value in a joined trend. The dashboard did the same for long values.
Both looked for values in the newest version only.

**Fix.** An earlier version gets two selections. The reports with its common filter values certainly match, and those of the selection without that filter may match. The difference counts as a sealed remainder, so the existing rules give the bounds, shares and quantiles.
Merged responses keep the weakest absence and the widest share. The route `trend-values` lists the values of all versions.

| Option for a filter value that the version lacks | Assessment |
|---|---|
| Refuse the trend | It loses the history for which `supersedes` exists |
| Assume that only the fallback can hide it | Narrower, but wrong if the application used to record another label for it |
| Only mark a lower bound | One scan, but no share, although the example's is exactly 90% |
| **A second, wider selection** | Exact where no other report exists |

**Tests.** `filter_value_that_the_old_version_lacks_may_match_any_of_its_reports` and `trend_values_include_those_of_the_old_version_with_the_same_meaning` in `crates/query`, `merged_absence_and_unpublished_share_hold_for_every_value` in `crates/asterism`, and the [property test](figure-combinations.md).

**Cost.** A second scan per epoch of such a version. In an open epoch it ignores `max_age_s`, because it must not be older than the first.

# A fast clock during `recover` cost an epoch its grace period

**Found by** an independent, model-run test of the fixes to `recover`.

**Symptom.** One node's clock was past the current epoch's close during `recover`. Long after its correction, that epoch answered 503 to all 50 direct reports of its grace period.

**Cause.** The recovery takes the fastest clock, so that it misses no close that the lost nodes may have made. Nothing withdrew that mark.

**Fix.** The mark is withdrawn when the times of both the cluster and the randomness service are before the epoch's close. A first fix compared only epoch numbers, and so missed an epoch that was already in its grace period.

**Tests.** `fast_clock_during_a_recovery_does_not_cost_the_grace_period` and `fast_clock_during_a_recovery_in_the_grace_period_does_not_cost_its_rest`.

**Cost.** None.

# A fast clock during `recover` cost an epoch its grace period

**Found by** an independent, model-run test of the fixes to `recover`.

**Symptom.** One node's clock was past the current epoch's close during `recover`. Long after its correction, that epoch answered 503 to all 50 direct reports of its grace period.

**Cause.** The recovery takes the fastest clock, so that it misses no close that the lost nodes may have made. Nothing withdrew that mark.

**Fix.** Once the randomness service has confirmed the current epoch, the mark is removed from it and from later ones, unless they are closed.

**Test.** `lost_history::fast_clock_during_a_recovery_does_not_cost_the_grace_period`.

**Cost.** None.

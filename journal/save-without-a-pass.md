# A failed save was never repeated without a pass, which undid an opt-out

**Found by** an independent, model-run test.

**Symptom.** With `sendsAutomatically = false`, writes failed for 1 s, and the application was killed 20 s later. A measurement of that second was lost without a notice. An opt-out was forgotten, and the next start uploaded the value that it should have erased.

**Cause.** Only a pass reported and repeated a failed save.

**Fix.** The recorder's thread does both, after 1 s and then up to every 32 s. A failed `save`, `disable` or `enable` starts that thread.

**Tests.** `failed_save_is_reported_and_repeated_without_a_pass`.

**Cost.** None.

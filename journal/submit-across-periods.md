# A resumed `submit` published one file of totals under two periods

**Found by** an independent, model-run test.

**Symptom.** `submit` of 30,000 totals was killed, and repeated after the rollover. 8,007 clients were published for the right week, and 21,993 for the following one.

**Cause.** An import had no epoch, so each chunk took the current one.

**Fix.** An import of totals stores the epoch of its first chunk, and stops in any other. `--unconfirmed skip` gives the remaining rows up. An unfinished import of an earlier release gets the store's last epoch.

**Tests.** `import_of_totals_continues_only_in_its_first_epoch`.

**Cost.** The remaining rows cannot be sent, because the randomness key of their epoch is destroyed. The store has version 5.

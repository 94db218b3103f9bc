# `relay add` reused a removed relay's name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the last relay was removed and its directory deleted, an added relay got its name, and answered 503 because the cluster refuses that name.

**Cause.** Only the directory recorded that the number had been used.

**Fix.** `relay remove` records `max_removed_number` in `relays.json`. A name that an earlier release has removed still needs `relay readmit`.

**Test.** `added_relay_does_not_get_the_name_of_a_removed_one`.

**Cost.** An optional field in `relays.json`.

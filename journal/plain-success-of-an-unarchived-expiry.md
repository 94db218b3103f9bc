# An expiry without an archive printed plain success

**Found by** an independent, model-run test of the archive.

**Symptom.** While S3 hung, `epoch expire --allow-unarchived` printed the same message as after a complete archive.

**Cause.** Only the node's log has the failures that the option overrides.

**Fix.** With that option, the message says that an archive may lack the results. The response stays 204, which programs expect, so the command cannot name the epochs.

**Test.** `results_are_restored_from_a_backup_until_they_expire`.

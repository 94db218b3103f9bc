# No documented step used the former recovery key

**Found by** an independent, model-run test.

**Symptom.** All disks were lost after `report-log set --replace-recovery-key`, before any node had restarted. The machines got the new configuration, and `recover` refused both keys as another cluster's. Nothing was lost, but only an undocumented edit of every configuration helped.

**Cause.** A node took a log for its own only if the log had the public key of its configuration, and the command sent only the current key.

**Fix.** A log that the command's key opens is accepted too. After a rejection, `recover` tries each `former-recovery-key-*.json`. The recovered cluster then wraps the open epochs' keys to the new key.

**Test.** `former_key_recovers_the_log_for_nodes_that_have_only_the_new_one`.

# `--allow-unarchived` did not override a failing archive

**Found by** a review of the code.

**Symptom.** With an unwritable archive on every node, `epoch expire --allow-unarchived` failed, and advised adding `--allow-unarchived`.

**Cause.** The option skipped only the check of the other nodes' archives.

**Fix.** With the option, the node still tries to repair its own archive, but only logs a failure. It tries no further epoch after 30 s of failures.
The setting `allow_unarchived_expiry` still waits for the node's own archive, so only an operator's command gives those results up.

**Test.** `only_a_request_with_allow_unarchived_overrides_a_failing_archive`.

**Cost.** An operator who passes the option because a node is down is no longer stopped by a failure of the answering node's archive.

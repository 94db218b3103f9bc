# `--allow-unarchived` did not override a failing archive

**Found by** a review of the code.

**Symptom.** With an unwritable archive on every node, `epoch expire --allow-unarchived` failed, and advised adding `--allow-unarchived`.

**Cause.** The option skipped only the check of the other nodes' archives.

**Fix.** With the option, the node still tries to repair its own archive, but only logs a failure. It stops after 90 s.
The setting `allow_unarchived_expiry` still waits for the node's own archive, so only an operator's command gives those results up.

At first the limit was 30 s from the first failure. An independent, model-run test of the operator's tools found that it never started while S3 left a large upload unanswered,
because such an upload may take 900 s. The command timed out on every node, and nothing expired. The limit now starts with the request.

**Tests.** `only_a_request_with_allow_unarchived_overrides_a_failing_archive` and `allow_unarchived_overrides_an_archive_that_never_finishes_a_response`.

**Cost.** An operator who passes the option because a node is down is no longer stopped by a failure of the answering node's archive, or by a repair that needs over 90 s.

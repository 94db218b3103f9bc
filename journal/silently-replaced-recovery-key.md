# `report-log set` silently replaced a recovery key that was kept offline

**Found by** an independent, model-run test.

**Symptom.** The operator kept `recovery-key.json` elsewhere, and repeated `report-log set` to replace the bucket's credentials. The command created a new key, with the output of a run that changes none. After the loss of the nodes and that machine, the backed-up key opened nothing.

**Cause.** A missing file was the request to replace the key.

**Fix.** The command refuses if the file is missing or matches no node's public key. `--replace-recovery-key` replaces it, and keeps the former key in a file, because only that opens the log until a node restarts.

**Tests.** `recovery_key_is_replaced_only_on_request`.

**Cost.** The documented replacement needs that option.

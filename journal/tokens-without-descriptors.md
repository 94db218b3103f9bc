# A node without free descriptors refuses valid tokens

**Found by** an independent, model-run test of the nodes.

**Symptom.** With 64 shards and an open-file limit of 128, which is below the [documented minimum](../docs/sizing.md#open-files), a node answered a valid token with 401 during a close.
Commands said "the bearer token is not valid" instead of showing `open_file_limit`.

**Cause.** A node reloads its token files every 500 ms. While a read fails, here with `EMFILE`, it refuses the file's tokens, because they may have been revoked.

**Workaround.** The node logs "cannot read token file" with the cause. Restart it with a higher limit. The tokens are valid again after the next successful reload.

**Not tried.** The node could keep the previous tokens after `EMFILE` and `ENFILE`, which would delay a revocation, or answer 503.

**Fix.** See the [resource budget](resource-budget.md).

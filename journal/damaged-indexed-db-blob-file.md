# A damaged blob file of IndexedDB made `Client.open` reject permanently

**Found by** an independent, model-run test of the clients.

**Symptom.** Chromium stored a state of 85 kB in a file of its own. After that file was deleted or truncated, `Client.open` rejected with `store` at every start.

**Cause.** Reading the record fails, and every update reads first.

**Fix.** The `NotReadableError` of a missing file counts as a lost state. Chromium aborts that transaction, so a second one replaces the record.
A counter keeps a concurrent tab from replacing it again.

A truncated file is still open. Chromium does not report its error as permanent, and replacing the record after a transient error would destroy an intact state, including an opt-out.

**Tests.** "a state whose blob file is missing is lost" and `known_issue_truncated_blob_file_blocks_the_store` in `browser-store.test.ts`.

**Cost.** One more small read per transaction.

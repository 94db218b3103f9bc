# A damaged blob file of IndexedDB made `Client.open` reject permanently

**Found by** an independent, model-run test of the clients.

**Symptom.** Chromium stored a state of 85 kB in a file of its own. After that file was deleted or truncated, `Client.open` rejected with `store` at every start.

**Cause.** Reading the record fails, and every update reads first.

**Fix.** The store makes three attempts to read, 500 ms apart. The `NotReadableError` of a missing file then counts as a lost state. Chromium aborts that transaction, so another one replaces the record,
unless the state's generation has changed.

A truncated file yields the same `UnknownError` as a file that cannot be opened for the moment, and replacing an intact state would destroy its measurements and its opt-out.
So the store saves the time of the first such failure, and each successful update removes it. A failure a day later counts as a lost state.

Two alternatives avoid the blob file with records below 64 KiB, and were not built. Tabs of 0.3.0 could not read a state that is split into such records.
They would not update a split copy beside the state either, so restoring it could undo a secret.

**A regression.** A review of the code found that the first fix replaced the state after a single `NotReadableError`, even if the file was back by then. The repeated read and the generation prevent that.

**Tests.** In `browser-store.test.ts`: "a state whose blob file is missing is lost", "a state whose blob file is missing for one read is kept" and "a state whose blob file stays truncated for a day is lost".

**Cost.** Two more small reads per transaction. With a truncated file, the client rejects for a day. A file that is missing for over a second, or unreadable at every use for a day, is given up even if it would have returned.

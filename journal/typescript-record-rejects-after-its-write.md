# The retry of a rejected TypeScript `record` counted twice

**Found by** a review of the code.

**Symptom.** `FileStore` failed to remove an obsolete file after it had linked the new state. `record` rejected, the application repeated it, and two reports were sent.

**Cause.** A store's write can fail after it has taken effect. The Rust client retracts the measurement then, but the TypeScript client kept it.

**Fix.** Before `record` rejects, it removes the measurement in a second write. If that fails too, the instance omits the measurement from every read and update until one is durable.
Another process that reads the store before then can still send it.

**Tests.** "the retry of a record that fails after its write counts once" and "a rejected record is not sent if its retraction fails too" in `persistence.test.ts`.

**Cost.** One more attempt to write after a failed `record`.

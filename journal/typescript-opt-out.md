# An interrupted opt-out in the TypeScript client

**Found by** an independent, model-run test of the clients.

**Symptom.** After `disable` met a full disk, the same process uploaded values from before and after the call. After a kill during `disable`, the previous generation
of the `FileStore` kept the values and the secret, even after another `disable` succeeded.

**Cause.** The opt-out existed only in the store. And only an update that changed the state removed old generations, which no update of a disabled client does.

**Fix.** After a failed write, the client applies the opt-out to every read and update until one is durable. Every update of the `FileStore` removes the old generations that it finds, and fsyncs the removal.
The Rust and C clients keep their state in memory and have one temporary file, so they had neither mistake.

**Tests.** `opt-out.test.ts`.

**Cost.** One more fsync of the directory per write of the `FileStore`.

**A gap.** An independent, model-run test showed that a pass during a pause of the relay path wrote nothing, so the next start uploaded the values from before a failed opt-out.
Each pass now retries that write first, and the next follows within 5 s while it fails. The test is "a failed disable is retried during the pause after unreachable relays".

# A flush slept for up to an hour

**Found by** an independent, model-run test of the clients.

**Symptom.** If another thread recorded during the upload of a Rust `flush`, the flush neither uploaded that measurement nor returned. A TypeScript `flush` did the same when another process recorded in its `FileStore`.

**Cause.** In Rust, one notification served all waiters, and the pass in flight or a concurrent `run` consumed it. In TypeScript, only tabs notify each other, and processes do not.

**Fix.** Each Rust loop has its own subscription to changes, from before its pass, and a flush also ends when another pass empties the queue. A waiting TypeScript flush reads the store every second.

**Tests.** `flushes.rs` and `flushes.test.ts`.

**Cost.** One read of the store per second while a TypeScript flush waits.

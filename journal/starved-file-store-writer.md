# A frequent writer starved another process of a TypeScript `FileStore`

**Found by** an independent, model-run test of the clients.

**Symptom.** While one process recorded every 50 ms, another delivered none of 256 measurements in 60 s, and its `flush` ignored the abort signal.

**Cause.** An upload is sealed in one update. That took longer than the other writer's interval, so it lost every compare-and-swap, up to 1,000 times in one call.

**Fix.** After two conflicts, a writer creates the file `priority`. The others wait up to 5 s for its removal, and then remove it themselves. Atomicity does not depend on the file.

**Tests.** The last two of `persistence.test.ts`.

**Cost.** A `record` may wait for another process's update, and once for 5 s if that process was killed in it.

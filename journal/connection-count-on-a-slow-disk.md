# A test counted more connections on a slow disk

**Found by** a run of the TypeScript tests on a very loaded machine.

**Symptom.** "A session's reports share a connection" saw 5 connections instead of 1, and `cluster.test.ts` then reached its timeout of 170 s.
With 450 ms added to each of the client's fsyncs, it saw 10 and reached the same timeout.

**Cause.** The test. Node's `fetch` closes a connection after 4 idle seconds, and the fsyncs of the `FileStore` between two requests took longer.
In Node 20 the timeout covers the whole file, whose next tests open and flush over 100 clients in sequence.

**Fix.** The counting proxy adds `Keep-Alive: timeout=100` to responses, which also protects the count in `relays.test.ts`. With that alone, the count is 1 under the same delay.
`cluster.test.ts` keeps its clients' states in memory. The packed examples and `relays.test.ts` still use the `FileStore` against real clusters.

**Test.** The assertions, counts and timeouts are unchanged. The test still fails if the client sends `Connection: close` to the relay.

**Cost.** None.

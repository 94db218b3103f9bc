# In Node, a stalled response body had no timeout

**Found by** an independent, model-run test of the clients.

**Symptom.** A response stalled in its body while the application allocated memory. The TypeScript client retried after 300 s instead of 30 s.

**Cause.** After a garbage collection, the `fetch` of Node 20 no longer passes an abort on to the body.

**Fix.** `FetchTransport` pipes the body under its own abort signal.

**Test.** "an abort ends a stalled response body after a garbage collection" in `slow-links.test.ts`.

**Cost.** One more stream per response.

**A regression.** An independent, model-run test showed that every response with a Latin-1 reason phrase then failed, because the constructor of `Response` refuses what `fetch` had decoded.
The copy now omits the phrase. The test is "a reason phrase may have Latin-1 bytes".

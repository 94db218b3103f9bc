# Pages of earlier releases changed the totals of a shared store

**Found by** an independent, model-run test of the TypeScript client, with a page that stays open over a deployment.

| Symptom | Cause | Fix |
|---|---|---|
| After a page of 4e64663c had called `set`, an earlier call's value was published | That release changes the first part of a total, and the last part decides | A part remembers its update ID when a later one is added. If that ID changes, its values move to the last part. |
| `enable()` in a page of 0.3.1 erased all totals without a notice | That release counts every `enable`, and leaves the totals at an opt-out, so the count is all that shows one | The totals are still erased, for privacy, and `onDrop` is told |

A state version that earlier releases refuse would end both. It was rejected, because such a page could then no longer store an opt-out, and a site that is rolled back could open no user's store.

**Tests.** "the call of a page of release 0.4.0-dev is the last, although it changes the first part" and "an opt-in by a page of release 0.3.1 erases the totals, and the application is told".

**What remains.** The page of 4e64663c writes nothing if its value equals that of the first part, and it takes the last part if it ends the period itself.

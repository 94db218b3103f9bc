# An opt-out in an outdated database was forgotten

**Found by** an independent, model-run test of the [generation marker](indexed-db-rollback.md).

**Symptom.** A page with the client of 0.3.0 recreated a deleted database, and the user opted out there. The next page with the current client collected again.

**Cause.** A database that is older than the marker was replaced as a whole, by a state that is enabled. A rollback to a state with an opt-out had the same effect.

**Fix.** The store returns such a state as damaged text, and the TypeScript client keeps an opt-out that is legible in any damaged text.

**Test.** "a database that is older than its marker keeps its opt-out" in `browser-store.test.ts`.

**Cost.** A rollback that undoes `enable` leaves the client disabled. It reports `state_lost`, and `isEnabled` returns false.

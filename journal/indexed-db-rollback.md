# A truncated IndexedDB log gave one client a second secret

**Found by** a review of the code.

**Symptom.** The LevelDB log of a Chromium profile was truncated after a delivery. At the next visit the client reported no error, and sent a report under a new secret in the same epoch.
A measurement in the truncated part disappeared without notice.

**Cause.** LevelDB takes a truncated log for an interrupted write, and returns an earlier state, whose checksum is valid.

**Fix.** Each change increments a generation in its transaction. After the commit, the store copies it to its marker in the Cache API. A database behind its marker holds a lost state.
The marker is read before the transaction, so a concurrent write cannot look like a rollback, and again before that verdict, because the site's data may have been cleared.
Earlier releases change neither number, so their tabs can share the store, but a rollback of only their writes is not detected.

**Test.** "a truncated log yields no second share" in `browser-store.test.ts`. No loss was reported with six concurrent tabs of 0.3.0 and 0.3.1, 25 reloads and 7 kills of Chromium during writes, or site data that was cleared under an open tab.

**Cost.** One write to the Cache API per change. `record` takes 15 ms, against 8 ms in 0.3.0 (medians of three runs of 100 calls, at a load average near 60 on 32 cores).
A rollback that has lost no secret also suspends reporting until the next epoch.

**A regression.** An independent, model-run test cleared the site's data during a loop of `record`. In 14 of 54 trials the page's client hung until a reload, against 3 of 54 before this fix.
Chromium never settles a Cache API call that is in progress then, nor any later one of that page. The store now waits at most 2 s for a write of the marker, and repeats a read every 2 s.
After 10 s it continues as without the Cache API, so it detects no rollback. With the timeouts alone, each later `record` took 2 s, so the store does not wait again until a call settles.
The tests are "Cache API calls that never settle block no record" and "only the first record waits for a Cache API that hangs".

**A regression of the timeout,** found by another such test: a read of 13 s beside a deleted database counted as "no marker", and the profile got a second secret.
A page's first read now rejects after 30 s instead. A later one that has seen the cache returns the previous marker. The tests are in `generation-marker.test.ts`.
The cost: a page whose site data is cleared during its first read gets `store` errors until it is reloaded.

**A later read,** found by a review of the code: if `caches.has` took over 10 s, that still counted as "no marker". A database that was deleted under the open page then gave the profile a second secret.
Every later read that times out now returns the marker that the page has last read or written. The test is "a later read that cannot tell whether the cache exists returns the latest marker".
The cost: a page whose site data is cleared during a call reports `state_lost`, and the profile's measurements wait for the next epoch.

**A regression of that,** found by an independent, model-run test of the clients: after site data was cleared, a tab whose Cache API hung compared its old marker with the database that another tab had created.
It took that for a rollback and erased the other tab's measurements, in 6 of 6 rounds. If a read cannot confirm that the cache exists, the marker now only exposes a database without a state.
The test is "a tab whose Cache API hangs keeps the state of a new client". The cost: a rollback under an open page goes unnoticed while `caches.has` takes over 10 s.

An independent, model-run test measured the cost of keeping the latest marker, with three Chromium tabs on a loaded machine. Clearing site data during a recording gave `state_lost` in 39 of 190 rounds, against 20 of 226 without it.
The rule was kept: `state_lost` only defers the profile's reports to the next epoch, whereas a hang beside `deleteDatabase` gave it a second secret in 4 of 4 rounds, and so counted it twice.

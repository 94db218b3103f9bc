# A damaged IndexedDB made one client count twice

**Found by** an independent, model-run test of the clients.

**Symptom.** One bit of a Chromium profile's IndexedDB files was flipped between two visits. The client reported no error, and its value was published with 2 clients at a threshold of 2.

**Cause.** Chromium deletes a damaged database instead of returning its bytes. `IndexedDbStore` took the recreated database for a new store, so the client created a second secret in the epoch.

**Fix.** A database whose `upgradeneeded` event has `dataLoss: "total"` holds a lost state. The client reports `state_lost`, and waits for the next epoch.
Chromium sets the field only for the first database that the origin opens, so a second test counted a client twice on a page with a database of its own.
The store therefore also creates an empty cache after its first write. A new database beside that marker holds a lost state too.

**Test.** "a database that Chromium recreates after damage is lost" in `browser-store.test.ts`, with and without another database.

**Cost.** One call of the Cache API per page load. The marker needs a secure context, and the application can delete it. After `indexedDB.deleteDatabase`, reporting resumes in the next epoch.

**A regression.** An independent, model-run test found that `deleteDatabase` during the first transaction blocked every tab: it waited for one connection, whose nested call waited for it.
A connection now closes on `versionchange`. The test is "a deletion during the first transaction blocks no open".

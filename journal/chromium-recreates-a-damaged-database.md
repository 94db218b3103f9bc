# A damaged IndexedDB made one client count twice

**Found by** an independent, model-run test of the clients.

**Symptom.** One bit of a Chromium profile's IndexedDB files was flipped between two visits. The client reported no error, and its value was published with 2 clients at a threshold of 2.

**Cause.** Chromium deletes a damaged database instead of returning its bytes. `IndexedDbStore` took the recreated database for a new store, so the client created a second secret in the epoch.

**Fix.** A database whose `upgradeneeded` event has `dataLoss: "total"` holds a lost state. The client reports `state_lost`, and waits for the next epoch.
The field is Chromium's. A deletion that a browser does not report cannot be told from cleared site data.

**Test.** "a database that Chromium recreates after damage is lost" in `browser-store.test.ts`.

**Cost.** None.

# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close. Without mixing relays, one hanging replica sufficed. The script did not show it for the Rust client with relays, but a unit test did.

**Cause.** The preparation of measurements preceded sending, and has the transport's timeout of 30 s. Without relays it had no hedge.

**Fix.** Without relays, `/v1/keys` is hedged after 1 s, and the replica that answers gets the evaluations. On both paths, sealed reports leave beside a slow request to the randomness service.
The order of a session with prompt answers is unchanged, and each separate report keeps its random time.

- Sending first was rejected: a slow upload would keep a single value from its epoch, and every session after a refusal would have two uploads.
- Without relays, an unsealed measurement still waits for the announcement, which may move it out of a closed epoch.
- With relays, unsealed measurements of the current epoch start no upload, or each session on a slow link would have two.

**Test.** `hanging_replicas.rs` and `hanging-replicas.test.ts`.

**Cost.** One more `/v1/keys` if the first takes over 1 s. One more upload if the current epoch has a sealed report and the randomness service takes over 2 s, as after a failed evaluation. Up to three requests are in flight.

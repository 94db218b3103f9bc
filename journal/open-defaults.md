# Two defaults bypassed the quotas

**Found by** a review of the journal, the tests and the documents' limits.

| Symptom | Cause | Fix |
|---|---|---|
| A public collector whose configuration `init` had not written took reports from anyone | `require_sender_token` defaulted to `false` | It defaults to `true` if the listener is not on loopback and a sender token exists. A cluster of 0.1 has none, so it stays open, and the command that creates its first token writes `false`. |
| A sender that omitted the proxy's header got a new quota with each connection | Such a request was limited by its address and port | It spends the quota of its address |

**Tests.** `public_listener_with_tokens_requires_one_by_default` in `crates/collector/src/server/senders.rs`, `first_sender_token_keeps_a_public_collector_open` in `crates/asterism/tests/cluster/credentials.rs`, and `request_without_the_entry_spends_the_quota_of_its_peer_address` in `crates/http/src/client_address.rs`.

**Cost.** A cluster that began with 0.1, already has sender tokens and still has direct clients must set `require_sender_token = false`. Behind a proxy that writes no header, all clients share one quota, and the log says why.

# A forwarded 410 was retried without a backoff

**Found by** an independent, model-run test of the clients.

**Symptom.** While relays with late clocks served an epoch whose key was destroyed, the Rust and C clients repeated the configuration and the evaluation as fast as the network allowed.

**Cause.** Status 410 ended the session, and with it the record that the relay's forwarding had failed. Only a replica's failure has a backoff.

**Fix.** After a forwarded 410 the client asks a replica, as after any other failure and as the TypeScript client does. Only a replica's 410 ends the session.

**Test.** `destroyed_key_behind_a_relay_is_retried_with_a_backoff`.

**Cost.** One more request for a session that spans a rollover.

# Idle connections to the peer listener took every descriptor

**Found by** an independent, model-run test of the listeners.

**Symptom.** With 1,024 open files, 1,100 idle connections made a node's disk writes and token reads fail.

**Cause.** The peer listener admitted 4,096 connections, with or without a certificate.

**Fix.** At most 128 connections are unauthenticated, and a new one closes the oldest of them. Refusing the new one would let idle connections exclude the peers.

**Test.** `idle_connections_are_limited_and_exclude_no_peer` in `crates/transport`.

**Cost.** If more than 128 connections of peers arrive at once, some connect a second time.

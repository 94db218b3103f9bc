# The verdict was healthy with expired certificates

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the certificates of all relays, or of all randomness replicas, had expired, no client could connect. `status` listed no cause 180 s later.

**Cause.** TLS verifies a certificate only in the handshake, and the servers keep their connections. Only the alert `CertificateExpiring` used the expiry time.

**Fix.** A relay reads its listener's certificate every 5 s. Once that has expired, it reports a fault and that it accepts no uploads, which gives `relay_unhealthy` and `no_relay`.
A collector opens a new connection to each replica every 10 s. A rejected certificate gives `randomness_replica_down`, or `randomness_unavailable` if no other replica serves.
Both change only the verdict. These options were rejected by argument:

- Closing the old connections, or a 503 on `/healthz`, would stop what still works: copies, forwarded evaluations, and uploads through a proxy that does not verify the relay.
- A new connection for each poll of the keys would lose the poll under overload, when a replica refuses new connections.

**Tests.** `verdict_names_relays_with_expired_certificates` and `verdict_names_randomness_replicas_with_expired_certificates`.

**Cost.** One handshake per collector and replica every 10 s. No format changes.

**Limits.** A relay checks its own certificate by its own clock, and neither that of its CA nor that of a proxy. Behind a proxy that accepts expired certificates, `no_relay` is a false alarm.
[The nodes check theirs too](expired-node-certificate.md).

# `status` said that clients can upload while no relay had a configuration

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The copy of `signing-key.toml` to the nodes was truncated during a rotation. The verdict stayed `healthy` while the relays had cached documents, which is up to two epochs.
Then no client could get an epoch's keys, but `status` printed "Clients can upload." and exited with 0.

**Cause.** A relay derived `accepts_uploads` from its spool alone. No cause described a collector that cannot sign.

**Fix.** `accepts_uploads` also requires that the relay serves a configuration, so the verdict is `no_relay`. A collector that cannot load the key for a relay's request raises the warning `signing_key_unusable` at once.

**Test.** `verdict_names_an_unusable_signing_key_and_relays_without_a_configuration`.

**Cost.** One event on the node per request for a configuration. Not measured.

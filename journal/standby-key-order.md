# Standby keys that were used out of order stopped clients

**Found by** an independent, model-run test of upgrades and rotations.

**Symptom.** The second standby key replaced the signing key, and later the first. Every command succeeded, and installed clients refused every configuration.

**Cause.** A client that has seen a standby key refuses all keys before it, but `cluster.json` kept offering them.

**Fix.** Using a standby key removes the earlier ones from `cluster.json`, so `rotate --standby` refuses them and `client-config` omits them. Skipping stays possible, because a file may be lost.

**Tests.** `standby_key_that_a_later_one_has_revoked_never_signs` in `crates/asterism/tests/cluster/relay_credentials.rs`.

# Replacing `replica.key` revoked nothing

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After the runbook's replacement, replicas accepted the old forwarding token and refused the new one.

**Cause.** A replica read the file only at its start.

**Fix.** It reloads the file like every other credential, for the forwarding token and for the admin listener. While the file is invalid, both refuse every request.

**Tests.** `replacing_the_secret_revokes_the_token_and_the_admin_access_without_a_restart` in `crates/randomness/tests/service/evaluation.rs`.

**Cost.** One more hash for each merged request.

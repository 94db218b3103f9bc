# `relay remove` could not undo `relay add`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** For a relay that had never started, the command failed with "is not a member (status 422)", and `client-config` kept listing its URL.

**Cause.** The command expected the status 404 for that case.

**Fix.** If the cluster refuses the removal and its status does not list the relay, the command removes it from the directory.

**Test.** `relay_that_never_started_can_be_removed` in `crates/asterism/tests/cluster/relay_lifecycle.rs`.

**Cost.** None.

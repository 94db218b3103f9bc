# Imports accepted files with which no client could report

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `randomness import` accepted a service with another epoch schedule. `relay import` accepted plain HTTP beyond loopback, which `client-config` printed and every client refuses.

**Cause.** Each file was checked only for its syntax.

**Fix.** `cluster.json` records the schedule, and the import compares it. For an earlier directory it asks a node. `relay import`, `relay update`, `relay init` and `relay set-public-urls` refuse plain HTTP beyond loopback.

**Tests.** Both tests in `crates/asterism/tests/cluster/exchanged_files.rs`.

**Cost.** In a directory of 0.3.0 or earlier, `randomness import` needs a running node.

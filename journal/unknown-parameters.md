# Routes ignored unknown parameters

**Found by** an independent, model-run test of the queries.

**Symptom.** `/v1/epochs/0/metrics/browser?prefix=linux` returned the totals of the whole metric. Admin requests ignored parameters too, so `?dry_run=true` ran the command.

**Cause.** Only the handlers that take a parameter looked at the query string.

**Fix.** One layer answers 400 to any parameter on all other routes that need a token. The dashboard's files and `/healthz` still ignore them, because
browsers and probes add their own.

**Test.** `routes_without_parameters_refuse_any` in `crates/query`.

**Cost.** None.

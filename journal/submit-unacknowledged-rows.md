# `submit` called refused rows acknowledged

**Found by** an independent, model-run test of the clients.

**Symptom.** A run was killed before its batch left. The repetition reached a collector that was cut off and lacked the metric. It printed
"acknowledged" and exited with 0, and the closed epoch had 0 of 50 reports.

**Cause.** An import stored only how many rows were sealed. Reports of an unknown metric stay in the outbox, so that they block no other
metric, and nothing connected them to their import.

**Fix.** An import records its last chunk until all of that chunk is acknowledged. `finish_import` fails before that, and `submit` first
delivers the outbox's reports of its own metric, with retries.

**Test.** `bulk::import_does_not_finish_while_a_collector_refuses_its_reports`.

**Cost.** The store has version 3, which release 0.3.0 refuses. Stores of all releases are migrated.

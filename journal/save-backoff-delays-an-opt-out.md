# The C client did not save an opt-out during the backoff of a failed save

**Found by** an independent, model-run test of the clients.

**Symptom.** A profile's disk was full for 40 s. After space was freed, the application opted out or recorded, polled until `WAIT` and exited. The next process uploaded the value from before the opt-out,
and the new measurements were lost without `DROPPED`.

**Cause.** The core returned `WAIT` for the whole backoff, which grows to an hour. Only the Rust client saves its changes regardless of it.

**Fix.** `record`, `disable` and `enable` end the backoff. A flush shortens it to 1 s, so that an application that flushes before each poll does not spin.

**Test.** `call_during_the_backoff_of_a_failed_save_starts_a_save`.

**Cost.** On a failing disk, each of these calls causes one failed save.

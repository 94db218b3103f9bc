# Expired receipts returned after their epoch's deletion

**Found by** a seed of the relay simulation.

**Symptom.** A relay removed an expired file of receipts, restarted, confirmed the epoch's deletion and lost power. The file was on its disk again.

**Cause.** An expiry does not sync the directory. The close does, but only for epochs whose files the process has seen.

**Fix.** A relay syncs that directory at its start, before it lists the files.

**Test.** `file_that_expired_before_a_restart_does_not_return_after_a_power_loss` in `crates/spool/src/state/receipts.rs`.

**Cost.** One fsync per start.

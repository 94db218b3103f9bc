# A relay that had left kept receipts after their deletion was confirmed

**Found by** the fault simulation, in seed 86004 with relays.

**Symptom.** The cluster confirmed the deletion of an epoch while a relay that had handed over its envelopes still had a file of that epoch.

**Cause.** After the handover, no deletion waits for the relay. But it erased its receipts only when it learned of the close.

**Fix.** A leaving relay erases its receipts once it holds no envelopes, and reports the handover only then.

**Test.** `leaving_relay_has_handed_over_only_when_it_holds_nothing` in `crates/spool/tests/spool/close.rs`.

**Cost.** From then on it refuses the retry of an upload that it had confirmed, like any other upload.

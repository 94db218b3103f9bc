# A report that had counted was announced as dropped

**Symptom.** A TypeScript client was killed during an upload, and started again after the close. It told the application `epoch_closed`, although the relay had stored the upload. The Rust client did the same.

**Cause.** No client can learn the outcome after the close, but the one reason read as "not counted". An application that records such a measurement again counts it twice.

**Fix.** `EpochClosed` now needs proof: the relays refused every upload of the report, which both clients already stored. Any other sealed report is `Unconfirmed`.
Without relays no refusal is stored, so the reason is always `Unconfirmed`.

**Rejected.** Asking the relay after the close: it has erased the epoch's receipts, and the request would link two sessions.

**Test.** The scenario "a report whose response was lost is unconfirmed at the close", in both clients.

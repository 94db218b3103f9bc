# A forward clock step expires a new TypeScript measurement

**Found by** an independent, model-run test of the clients.

**Symptom.** A client with a new store recorded while its clock was 8 days behind. The clock was corrected before the first session, and the measurement was dropped as `expired`. The Rust client delivered it.

**Cause.** The client takes the age from the wall clock. Without a pinned epoch, nothing shows that the recording time was implausible.

**Not fixed.** The Rust client measures the age with a clock that runs during sleep. JavaScript has none: `performance.now()` may stop. So a correction by 8 days and 8 days of sleep give
the same clock readings and the same responses, and keeping this measurement would also publish those that are really over an epoch old. The application is told of the drop.

**Test.** `known_issue_forward_correction_before_the_first_session_expires_a_measurement`.

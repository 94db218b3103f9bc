# Uploads that wait longer than 10 minutes

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** In [a run without faults](peak-on-ten-cores.md), 810 reports were held for up to 17 hours as repeats.

**Cause.** A simulated session kept its connection to the relay while it waited for the replicas, and wrote its upload to it after the relay had closed it. The outcome was unknown, so the retry was a repeat.
The shipped clients use HTTP libraries that drop such a connection.

**Fix.** The simulator checks an idle connection before it uses it.

**Test.** `upload_after_the_relay_has_closed_the_idle_connection_is_no_repeat` in `crates/simulator/src/sessions/service.rs`. The large run was not repeated.

**Cost.** One read without waiting per reused connection.

**What remains.** A real repeat still waits up to 17 hours, and an upload at a relay with few sources up to 48 minutes. A relay cannot know whether another has stored the first attempt, and
[duplicates that arrive within 8 minutes link a client's reports](upload-retries.md), as does an upload that mixes with no other. Privacy comes first, so both stay known issues, with tests in `crates/spool/tests/spool/delay.rs`.

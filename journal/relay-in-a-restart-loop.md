# A relay in a restart loop delivered late

**Found by** an independent, model-run test of [the spreading of overdue files](relay-bursts-after-a-takeover.md#a-clock-ahead).

**Symptom.** A relay was alternately up and down for less than the takeover delay. Its last report counted after 2.4 times `max_delay`.

**Cause.** A file's measured age lacks the downtime, so each start took the file for one that a clock ahead had made overdue, and extended its window again.

**Fix.** A reloaded file gets no extension. To the relay, a downtime and a clock that has moved ahead are the same.

**Test.** `restart_loop_does_not_extend_the_delay` in `crates/spool/tests/spool/delay.rs`.

**Cost.** A restart with a clock ahead sends the files at once, as in 0.3.0. So can a loop with short uptimes, at the end of the window, because each start spreads the file again.

**What remains.** With uptimes of 1.5 s, that test's relay delivers nothing, and its peers do not take over, also without the spreading:
`known_issue_relay_that_dies_right_after_each_start_keeps_its_files`. On real processes with scaled times, reports missed the 10 minutes in 2 of 4 runs, and in 1 of 2 with 0.3.0. No fix was tried.

**Later.** The known issue [is fixed](departure-schedule.md), and its test passes under a new name.

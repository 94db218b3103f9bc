# A relay that restarted with its clock behind repeated the delay

**Found by** the fault simulation, in seed 4214 with relays of commit 4e34d9f. It was not shown with real processes.

**Symptom.** A relay restarted while its clock was wrong. With a `max_delay` of 64 s, a report was committed 92 s after its receipt, 8 s after the simulation's deadline.
In seed 86404 of commit 2cfb8cc, the holder of a copy restarted with its clock 19 days behind, and then took the file over. A report was 0.8 s late.

**Cause.** A spool file stores its window in Unix time. If its receipt was in the future, the window started again at that moment.

**Fix.** The state file records for how long the relay has held each file, by its monotonic clock. A start counts at least that time as waited. No wall clock adds to it, so it cannot release an upload's envelopes together.

**Tests.** `restart_with_a_clock_behind_continues_the_delay` in the simulation. In `crates/spool/tests/spool/delay.rs`, `restarts_with_a_clock_behind_neither_repeat_nor_shorten_the_delay`
and `age_by_a_clock_that_was_ahead_does_not_outlast_a_restart`.

**Cost.** A few bytes per file at the end of the state file, which release 0.3.0 ignores.

**What remains.** No correct clock has measured the downtime, so it is added to the delay, and more than 2 minutes can miss the promised 10. Following a later step forward would release the envelopes together
whenever that step is the error. See `known_issue_restart_with_a_clock_behind_adds_the_downtime_to_the_delay`.

**A failed attempt.** 046b4d09 moved the window of a reloaded file by the lead of the peer's progress. An independent, model-run test of the relays showed that this leaks: a journal's `released_count`
is the prefix that the peer has mixed, which measures no time. The last upload of a crashed relay's journal left unmixed, 62 of its 64 envelopes in one batch. The commit was reverted, since it only cured a late delivery.

**Later.** The known issue [is fixed](departure-schedule.md), and its test passes under a new name.

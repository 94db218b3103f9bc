# A relay that restarted with its clock behind repeated the delay

**Found by** the fault simulation, in seed 4214 with relays of commit 4e34d9f. It was not shown with real processes.

**Symptom.** A relay restarted while its clock was wrong. With a `max_delay` of 64 s, a report was committed 92 s after its receipt, 8 s after the simulation's deadline.
In seed 86404 of commit 2cfb8cc, the holder of a copy restarted with its clock 19 days behind, and then took the file over. A report was 0.8 s late.

**Cause.** A spool file stores its window in Unix time. If its receipt was in the future, the window started again at that moment.

**Fix.** The state file records for how long the relay has held each file, by its monotonic clock. A start counts at least that time as waited. No wall clock adds to it, so it cannot release an upload's envelopes together.

**Tests.** `restart_with_a_clock_behind_continues_the_delay` in the simulation. In `crates/spool/tests/spool/delay.rs`, `restarts_with_a_clock_behind_neither_repeat_nor_shorten_the_delay`
and `age_by_a_clock_that_was_ahead_does_not_outlast_a_restart`.

**Cost.** A few bytes per file at the end of the state file, which release 0.3.0 ignores.

**The downtime.** A relay that took a file back from its peer also waited until its own window had caught up with the peer's progress. For a file of an earlier process, it now moves the window by that lead,
so the rest is spread over the same length of time: `restart_with_a_clock_behind_continues_at_the_progress_of_the_peer`. Repeats and files that wait for sources keep their window.
Moving the window of any file failed `peer_delivers_in_time_for_a_relay_whose_batches_all_fail`, whose files have 8 envelopes. The progress of so few is a noisy measure of time.

**What remains.** If no peer has delivered a part, or the file has few envelopes, nothing has measured the downtime. So it is added to the delay, and more than 2 minutes can miss the promised 10. Following a later step forward would release the envelopes together
whenever that step is the error. See `known_issue_restart_with_a_clock_behind_adds_the_downtime_to_the_delay`.

# A relay that restarts with its clock behind repeats the delay

**Found by** the fault simulation, in seed 4214 with relays of commit 4e34d9f. It is not fixed, and was not shown with real processes.

**Symptom.** A relay restarted while its clock was wrong. With a `max_delay` of 64 s, a report was committed 92 s after its receipt, 8 s after the simulation's deadline.
In seed 86404 of commit 2cfb8cc, the holder of a copy restarted with its clock 19 days behind, and then took the file over. A report was 0.8 s late.

**Cause.** A spool file stores its window in Unix time. If its receipt is in the future, `add_file` starts the window again at that moment. In memory the window is monotonic,
so a later correction of the clock does not shorten it. Each such restart can repeat the delay once.

**Why it is not fixed.** The relay cannot tell whether the clock was wrong at the receipt or at the restart. Following a step forward would release the envelopes of an upload together
whenever that step is the error.

**Tests.** `known_issue_restart_with_a_clock_behind_repeats_the_delay`, and its control `restart_with_a_correct_clock_continues_the_delay`.

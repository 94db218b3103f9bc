# A client's clock that stood still moved calls and single values

**Found by** an independent, model-run test, which advanced the servers' clocks by 5 days. To a client that is a paused virtual machine whose clock has not been corrected yet. Both cores had all four.

| Symptom | Cause | Fix |
|---|---|---|
| 3 was published for a total of 7 | An uptime without a step excluded the previous reading's offset. But the uptime stands still too. | Only a step of the uptime excludes an offset. The two periods are dropped with a notice if both offsets fit. |
| A maximum of 5 was published as 3 | The dated maximum of the previous period absorbed the call, because the local clock was still in the slot of the last reading | Only the bin of a call absorbs it |
| Last week's single value was published, and displaced this week's | Its age was seconds | If the clock and the uptime have both lost over 300 s since the previous announcement, a value from before the epoch's start is dropped |
| A total was published a week early, after the clock was set ahead before the first session | The uptime's offset counted only for the calls of the same process | It counts for the whole boot |

For single values, dropping whatever the local clock puts before the epoch was the first idea. A clock that is behind by a constant would then lose its value in most epochs.

**Tests.** `call_before_a_pause_of_the_clock_and_the_uptime_is_not_dated_by_the_later_offset`, `call_before_a_forward_step_and_the_first_reading_is_not_dated_by_that_offset`,
`clock_that_stands_still_with_the_uptime_moves_no_value_to_the_next_epoch`, their TypeScript equivalents, and the last scenario of `periods.json`.
The scenario of the unchanged total now makes each call once after the session, before it counts writes.

**Cost.** An unchanged total is written once more after each session.

**What remains.** A pause before a client's first session looks like a constant error. For single values the same holds before the first session of a boot, or without a boot ID of a process.
The first version kept the Rust core's previous announcement only in memory, and an independent test repeated the bug with a restart before the pause.

# Single values that missed their epoch, or counted in the next

## A running client dropped a value from after its last session

**Found by** a model-run reading of the history.

**Symptom and cause.** A single value that was recorded after the epoch's last session expired, although the application kept running. The next session was in the next epoch.

**Fix.** If no session remains in its epoch, the first value of a metric schedules a *final* session, at a random time in the second-last slot, or at once after that time.
An immediate session was rejected: it would show when the client measures, and would take only one value. Moving the last window's session to the very end would still leave a gap, and would lose the clients that exit earlier.

**Test.** The scenario "a running client delivers a single value from after its eighth session".

**Cost.** A client can exceed its 8 sessions, by at most one for each metric with one value per epoch. A value of the last slot shows the relay when it was recorded. A value at an immediate exit is [still lost](single-value-at-exit.md).

## An outdated slot moved the last window of an hourly epoch

**Found by** an independent, model-run test, from the code. A relay keeps a document for `max_delay`, by default 8 minutes, and an hourly epoch allowed only 343 s.
The client then took its clock for wrong, and planned its last window in the next hour. The windows now allow 10 further minutes.
The test is `slot_that_a_relay_has_kept_for_eight_minutes_does_not_move_the_last_window`, and its TypeScript equivalent.

## A clock that was ahead in an earlier run

**Found by** a model-run reading of the history. It was a [stated limit](single-value-and-wrong-clocks.md).

**Fix.** On Linux and Android, the Rust and Node clients store the boot ID and the uptime with a waiting value. A later process of that boot sees that the clock was set back, and corrects the recording time.
The test is `uptime_of_one_boot_shows_that_the_clock_was_ahead_in_an_earlier_run`, and its TypeScript equivalent.

**Still open** across a reboot, in a browser, in the C library and on other systems: `known_issue_clock_that_was_ahead_before_a_reboot_moves_no_single_value`.

## Further values filled the queue

**Found by** an independent, model-run test of the clients. After 4,096 calls of `record` between two sessions, the next epoch's first value was refused with `QueueFull`.
A full queue now evicts a value that follows another one of its epoch. The tests are the two scenarios "... do not fill the queue".

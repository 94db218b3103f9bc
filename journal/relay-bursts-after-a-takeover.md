# Bursts after a relay's restart or takeover

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay reloaded a partly delivered file that had waited for `min_sources`, and sent about 190 of its 256 envelopes in one batch.

**Cause.** `drawn_ms` was estimated in the header's deferred window, and lay after the end of the window that replaced it.

**Fix.** When a window's end moves earlier, `drawn_ms` is limited to the current time. Test: `partly_delivered_file_that_waits_for_sources_again_is_spread`.

## A clock ahead

**Symptom.** A relay whose clock was ahead by `max_delay` took over or reloaded a file, and sent it in one batch.

**Cause.** A header has Unix times, so the file looked overdue. A real backlog looks the same, and restarting every overdue window would delay it and change its order.

**Fix.** A new owner spreads a small file over the rest of its window instead of catching up. It extends that rest to an eighth of `max_delay`, but never beyond the file's delay counted by the time for which it has held the file.
That age is monotonic, so a backlog gets no extension. For the choice of its owner an extended file stays overdue, or the holder would yield it again to a preferred peer that cannot deliver it.

**Test.** `takeover_with_a_clock_ahead_spreads_a_file_and_keeps_the_deadline`.

**Tried and failed.** Extending a reloaded file too [made reports late](relay-in-a-restart-loop.md), so `known_issue_restart_with_a_clock_ahead_sends_a_file_at_once` remains.

**Cost.** With a copy that has arrived late, a small file can leave a minute later. With a clock ahead it is spread over that minute, not over 8.
A segment of 4 MiB or more still catches up at once, and so does a file of an epoch whose delivery deadline is within that minute or has passed, by the relay's clock.

## A file that waits for sources

**Symptom.** A relay that waited for `min_sources` stopped, and its neighbor sent all files older than `max_delay` in one batch.

**Cause.** A holder with enough sources ended the deferral of its copies too. Their windows passed while the owner still waited, so they were overdue at the takeover.

**Fix.** A holder ends the deferral only of a file that it owns, or of which the owner has released envelopes. The second condition keeps the deadline of a file whose header lacks the new window.

**Tests.** `takeover_of_a_file_that_waits_for_sources_spreads_it` and `takeover_keeps_the_deadline_of_a_file_whose_wait_for_sources_has_ended`.

**Cost.** Such a file leaves within `max_delay` after the takeover, and still within 6 times `max_delay` of its receipt.

**Later.** The known issue [is fixed](departure-schedule.md), and its test passes under a new name.

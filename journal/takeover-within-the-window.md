# A takeover after a partition sent the delivered part at once

**Found by** a review of [the fix for a completely delivered file](linkable-relay-bursts.md).

**Symptom.** A relay lost its peers, delivered half of a file, and died. Its neighbor sent that half again within one tick, and a burst of duplicates links the reports of a small fleet.

**Cause.** To the holder, all that the owner had delivered since the partition was overdue.

**Fix.** The holder starts the window again at the takeover, and keeps its end. At least an eighth of `max_delay` remains, which still fits into the promised 10 minutes.

**Test.** `takeover_in_a_partition_spreads_the_delivered_part_and_keeps_the_deadline` in `crates/spool/tests/spool/takeover.rs`.

**Cost.** Such a file can be a minute later. A collector still recognizes the duplicates, so they hide only among other duplicates of those minutes.
The holder cannot tell them from the envelopes that were never sent, so it cannot give them the hours of a repeated upload.

**A gap,** found by an independent, model-run test of the relays. The holder did so only after a partition of two takeover delays, which it had observed without interruption.
That condition now applies only to the conversion to a repeat and to a later end. For a new window with the same end, three poll intervals of reports after the owner's last answer suffice:
`takeover_after_a_short_partition_spreads_the_delivered_part` and `holder_that_restarted_in_the_partition_spreads_the_delivered_part`.

**A second gap.** The new window is only in memory, so a holder that restarted after the takeover sent the overdue part at once. Saving the window did not help: the holder can restart before the next save.
Now [every new owner spreads a small file](relay-bursts-after-a-takeover.md#a-clock-ahead) over the rest of its window: `restart_after_a_takeover_spreads_the_delivered_part`.

**What remains.** After a short or interrupted partition, a takeover at the end of the window has no rest to use: `known_issue_takeover_after_the_window_repeats_the_delivered_part_at_once`.
Extending those windows too failed `relay_that_reports_without_delivering_is_taken_over`.

**Later.** The known issue [is fixed](departure-schedule.md), and its test passes under a new name.

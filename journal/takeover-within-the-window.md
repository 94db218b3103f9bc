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

**What remains.** The new window is only in memory until the file is rewritten, so a holder that restarts after the takeover sends the overdue part at once:
`known_issue_restart_after_a_takeover_repeats_the_delivered_part_at_once`. Saving the window in the state file was tried, and did not pass that test: its holder restarts 24 ms after the claim, before the next save.
A restart before the claim would need the collectors to remember the partition.
The same burst follows a short or interrupted partition if the takeover is in the last eighth of the window. Extending those windows too failed `relay_that_reports_without_delivering_is_taken_over`.

# A takeover after a partition sent the delivered part at once

**Found by** a review of [the fix for a completely delivered file](linkable-relay-bursts.md).

**Symptom.** A relay lost its peers, delivered half of a file, and died. Its neighbor sent that half again within one tick, and a burst of duplicates links the reports of a small fleet.

**Cause.** To the holder, all that the owner had delivered since the partition was overdue.

**Fix.** The holder starts the window again at the takeover, and keeps its end. At least an eighth of `max_delay` remains, which still fits into the promised 10 minutes.

**Test.** `takeover_in_a_partition_spreads_the_delivered_part_and_keeps_the_deadline` in `crates/spool/tests/spool/takeover.rs`.

**Cost.** Such a file can be a minute later. A collector still recognizes the duplicates, so they hide only among other duplicates of those minutes.
The holder cannot tell them from the envelopes that were never sent, so it cannot give them the hours of a repeated upload.

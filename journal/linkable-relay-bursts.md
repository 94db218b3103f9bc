# Two faults made one upload arrive at once

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** The 60 reports of a lone client reached the cluster within a second or two, which links them. In one case the relay's clock was 9 days ahead for 3 s. In the other the relay lost its peers,
delivered the upload, and died, and its neighbor delivered the overdue copy again.

**Cause.** Waits shrink before a close, by the wall clock, and never grow again. And a holder that takes over knows only the progress that the owner has told it.

**Fix.** Deadlines use a clock that follows a forward step at a tenth of the elapsed time. If the cluster confirms the step by draining the epoch, the envelopes still get `max_delay`.
A holder treats a file as a repeat if its unreachable owner kept telling the collectors that it forwards, until after the file's window. Its duplicates then hide among those of retries.
That wait counts from the receipt, and lasts at least `max_delay`. Counting from the takeover left files behind in the checker's `test_partitioned_relay`.

**Tests.** In `crates/spool/tests/spool`: `step_of_the_clock_past_the_close_shortens_no_wait`, `step_of_the_clock_that_the_cluster_confirms_leaves_max_delay` and
`file_that_a_partitioned_relay_has_delivered_is_taken_over_as_a_repeat`.

**Cost.** After a correct step forward, a close can be up to `max_delay` late. If the unreachable owner had not delivered a file that it claimed to forward, its envelopes wait as long as a repeat.

An owner that dies [in the middle of the window](takeover-within-the-window.md) needed a further fix.

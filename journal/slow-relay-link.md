# A backlog never crossed a slow link

**Found by** an independent, model-run test of the relays.

**Symptom.** Over a link of 4 Mbit/s, a backlog of 20 MiB was sent again and again, and nothing was counted.

**Cause.** A relay sent all 16 batches of a step at once. They shared the link, so all exceeded the 15 s timeout together.

**Fix.** A congestion window limits the unanswered bytes, the size of a batch and the size of the next step. It starts unlimited. A failure that took at least a second sets it to a quarter of what was in flight.
Fast commits double it per round trip, and slow ones add a sixteenth. A fast refusal leaves it alone, because it says nothing about the link.

The step must shrink too: a handover drops a step, and with it the batches that were already committed.

**Test.** `backlog_is_delivered_over_a_link_on_which_concurrent_or_full_batches_time_out` in `crates/spool/tests/spool/stalls.rs`, at 500 and 20 kB/s.

**Cost.** After batches have timed out, a relay needs up to ten round trips to regain its full rate.

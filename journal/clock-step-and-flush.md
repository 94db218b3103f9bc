# A backward clock step cancelled a flush

**Found by** an independent, model-run test of the threshold.

**Symptom.** The clock was set back by 6 s after `asterism_request_flush`, and the C client waited with the measurement pending.

**Cause.** A backward step discards the session's timers, and the request for a flush was discarded with them.

**Fix.** The flush is requested again after the step. A flush that is requested while an earlier one's upload is in flight also keeps its exemption from the limit of sessions. The TypeScript client passes the flush to each pass, and was not affected.

**Test.** `backward_clock_step_does_not_cancel_a_flush` sets the clock back before each action of a flush.

**Cost.** None.

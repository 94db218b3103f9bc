# A relay on a slow link kept its files

**Found by** an independent, model-run test of [the fix for slow links](slow-relay-link.md).

**Symptom.** One relay received reports faster than its link to the collectors carried them. A value was missing 11 minutes after its 50th receipt, while idle peers held the copies and everything looked healthy.

**Cause.** Any committed batch counted as progress, and the congestion window shrinks until batches commit.

**Fix.** A relay samples how far its deliveries are behind their departure times. If that exceeds the takeover delay and has grown twice in a row, it tells its peers for 8 takeover delays that it cannot deliver,
and `status` shows a backlog. It still delivers what no peer takes. The backlog of an outage shrinks, so it causes no handover.

The handovers showed another defect: a commit that ended a stall dropped the rest of its step, because the relay's state changes only at the next tick. The step now waits for that tick.

**Test.** `peer_delivers_in_time_for_a_relay_whose_link_is_too_slow` in `crates/spool/tests/spool/stalls.rs`.

**Cost.** While the link stays slow, the files move between the two holders every 5 minutes.

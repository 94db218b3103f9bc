# A relay's lost copies were not restored over a slow link

**Found by** a review of every transfer that has a total timeout.

**Symptom.** One of three relays started with an empty disk, and all peer traffic shared 6 Mbit/s. After 300 s, 213 MiB had been sent for 39 MiB of segments, and four of six still had one copy.
At 20 Mbit/s all were restored within 30 s. With only that relay's link limited, the other two made the second copies.

**Cause.** A relay sent two segments of up to 8 MiB at once, each in one request. The spool gave a copy up after at most 20 s, and the next attempt had the same size.

**Fix.** After a copy has failed slowly, that peer gets segments in parts of 128 KiB, each with its own timeout. It assembles them in memory, and stores the segment as before, so a partial one is never a copy.
The sender returns to single requests after a large segment has taken under a second, or if the peer refuses a first part, as release 0.3.0 does.
A transfer can now take minutes, so it no longer suspends the updates of the segment's ownership, and it ends when the segment is delivered or its epoch closes.

**Rejected.** One transfer at a time only halves the rate that is needed. With a longer timeout, a lost request would delay the deletion of an epoch.

**Tests.** In `crates/spool/tests/spool/stalls.rs`: `copy_is_restored_over_a_link_on_which_a_segment_times_out`, `transfer_in_parts_starts_again_after_a_restart_of_either_relay`,
`transfer_in_parts_ends_when_the_epoch_closes` and `peer_that_refuses_parts_gets_the_whole_segment_once_the_link_is_fast`.

**Cost.** A new peer operation, and a round trip per part. The first attempt still times out. The sender does not truncate a segment during its transfer.

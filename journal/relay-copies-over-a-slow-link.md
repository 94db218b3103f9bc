# A relay's lost copies are not restored over a slow link

**Found by** a review of every transfer that has a total timeout.

**Symptom.** One of three relays started with an empty disk, and all peer traffic shared 6 Mbit/s. After 300 s, 213 MiB had been sent for 39 MiB of segments, and four of six still had one copy.
At 20 Mbit/s all were restored within 30 s. With only that relay's link limited, the other two made the second copies.

**Cause.** A relay sends two segments of up to 8 MiB at once, each in one request. The spool gives a copy up after at most 20 s and the HTTP client after 30 s, and the next attempt has the same size.

**Not fixed.** No change was attempted. One transfer at a time would only halve the rate that is needed. A longer timeout would keep the segment locked, which suspends the updates of its ownership and its trimming.
Sending a segment in parts needs a new peer operation.

**Test.** `known_issue_copy_is_not_restored_over_a_link_on_which_a_segment_times_out`.

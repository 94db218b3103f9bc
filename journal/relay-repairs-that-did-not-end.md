# Two states of a relay's repair did not end

**Found by** an independent, model-run test of the relays. Both were unreleased regressions.

**Parts.** After one pause of a peer, later restores at 50 ms of round-trip time were 7 times slower, because leaving parts required a large segment within 1 s.
The sender now also leaves them when the rate suffices for the timeout, or the last transfer has succeeded. So each repair over a slow link starts with one timeout.
Test: `repair_after_a_transfer_in_parts_starts_with_a_whole_segment`.

**Single copies.** `relay remove --force` waited until the close of an epoch whose key was lost, since no peer takes its files.
`Context::needs_copy` now exempts them in the status and the handover too. Test: `file_whose_key_is_lost_needs_no_second_copy`.

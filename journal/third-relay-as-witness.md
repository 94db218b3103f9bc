# A running third relay missed a rollback of the last seconds

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** a review of [the argument for two relays](unwitnessed-relay-disk.md). It was not shown with real processes.

**Symptom.** One holder of an upload returned from a snapshot of its last seconds, and the other did too or lost its disk. The upload was lost without a mark, although a third relay ran throughout.

**Cause.** A rollback showed only by the disk's version, which grows once per second and reaches a peer with the next poll.

**Fix.** After each commit, the writer sends the journal's name and envelope count, with both disk IDs, to the successor without a copy. That relay keeps the last notice of each neighbor in memory, and adds it to its answers to polls.
A disk that a notice names counts as old if it has fewer envelopes of that journal.

An erased journal must not look like a rollback. So the state file lists the erased journals of the last 16 versions, an erasure waits for that save, and a disk ignores older notices.
If a failed save has voided the list, or release 0.3.0 has written the file, the disk ignores every notice from before its start. A notice can only add a mark.

The receipt does not wait for the notice. That would add a round trip to each commit, and a timeout whenever the third relay fails.

**Tests.** In `crates/spool/tests/spool/copies.rs`: `third_relay_shows_the_loss_of_the_last_writes`, and `notice_of_an_erased_journal_is_no_sign_of_an_old_copy`, which fails without any of the three rules for erasures.
`incomplete_last_commit_is_a_loss_only_if_a_save_or_a_notice_has_counted_it` runs with and without the third relay. The test of the known issue stops it, because it shows that loss.
In 240 simulated seeds with relays, from 10, no intact disk lost its ID.

**Cost.** One small request per commit, and a further save for a journal that is erased before its first. A list of notices follows each answer to a poll. Release 0.3.0 ignores it and the new fields of the state file, and is sent no notice.

**Limit.** The third relay or [a substitute](silent-successor.md#a-loss-that-the-new-timing-exposed) must get the notice, and must keep running until the restored relay has polled it. Of [three further gaps](gaps-in-commit-notices.md), one is open.

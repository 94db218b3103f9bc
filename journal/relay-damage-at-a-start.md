# Damage that a start found counted as a lost disk

**Found by** a review of [the fix for damage at run time](repaired-relay-damage.md), and shown with real processes.

**Symptom.** A relay started with a damaged header or journal while a neighbor was dead. The other holder had the file, but replacing the dead relay's disk marked a complete epoch.

**Cause.** The start could not count the file's envelopes, so no peer's copy or delivery could show that nothing was lost. It replaced the disk ID at once.

**Fix.** The state file already lists each file's count. It now also says whether that count is current: always for a segment, and for a journal if its size is unchanged. Such a file takes the path of damage at run time.
The saved count of a journal that has grown is no evidence, because its later commits may have gone to the dead relay only.
So each commit also ends with the journal's count, in a footer whose checksum covers the file's name and size. It lies in the padding, so no offset changes, and release 0.3.0 ignores it.

**Tests.** In `crates/spool/tests/spool/copies.rs`: `damaged_header_beside_a_dead_relay_is_no_lost_disk`, `damaged_journal_of_the_last_second_is_no_lost_disk` and `damaged_file_that_a_peer_delivers_beside_a_dead_relay_is_no_lost_disk`.
`damage_at_a_start_is_a_loss_if_the_other_copy_is_damaged_or_erased`, `damaged_footer_does_not_hide_a_commit_that_only_a_dead_relay_has` and `copy_of_the_saved_part_does_not_replace_a_damaged_journal_that_has_grown` check that real losses are still marked.
`relay_with_an_unreadable_file_starts_and_gets_a_new_copy` now also waits for the condition of `/healthz`, because its relay stays synchronized.
`key_of_a_damaged_file_is_destroyed_on_a_full_disk` now also damages the footer, because it needs a file without a known count.

**Cost.** A few bytes per file at the end of the state file, which release 0.3.0 ignores. A real loss is marked 90 s later, or 10 minutes after `EIO`.

**What remains.** A file that was written after the last save, at most a second before the stop, has no known count if the damage includes a segment's header, or if a journal also lacks an intact footer.
The ID is then replaced: `known_issue_damaged_file_of_the_last_second_counts_as_a_lost_disk`. A save before each receipt would double the fsyncs.
The size of a peer's copy could replace the count, but the polls and the records of delivered files have no sizes. That has not been tried.

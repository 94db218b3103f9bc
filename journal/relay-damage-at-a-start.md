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

**A file of the last second.** Damage to a whole page of such a file can destroy both its content and its count, and still replaced the ID. A save before each receipt would double the fsyncs.
The relay now asks its peers for the count of a file with that name and size: two copies of a journal with one size have the same commits. A peer remembers the size of an erased file in memory.
Without an answer, the disk counts as lost after the same 90 s. Test: `damaged_file_of_the_last_second_without_a_footer_is_no_lost_disk`.
`damaged_footer_does_not_hide_a_commit_that_only_a_dead_relay_has` now waits for that time, and checks that the relay confirms nothing meanwhile. `key_of_a_damaged_file_is_destroyed_on_a_full_disk` uses a name of format version 1, for which no peer can be asked.

A review broke the first version: a torn or failed commit adds to the size but not to the count, so a peer confirmed too few envelopes, and the rest was lost without a mark. A peer now answers only for a journal whose count covers its size,
and a journal below its saved size is a loss at once. Tests: `torn_copy_does_not_hide_a_commit_that_only_a_dead_relay_has` and `damaged_journal_that_is_shorter_than_its_saved_size_is_a_loss`.

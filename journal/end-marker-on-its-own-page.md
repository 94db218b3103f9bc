# An intact journal was read as damaged

**Found by** a model-run review of the journal's format, and shown in the spool's tests. It was not shown with real processes.

**Symptom.** Two relays restarted with intact disks. Both reported a new disk, and the uploads after a certain commit were never delivered. The epoch was marked.
After the death of the writer alone, the holder of the copy delivered nothing of that journal. Release 0.3.0 has the same defect.

**Cause.** Each commit ends with a marker of 8 bytes. If its block leaves fewer in the last page, the marker gets a further page. That holds for about 1 in 500 commit sizes.
The reader expected the next block on that page. A relay usually mixes its own journals from memory, and the tests' uploads all had 8 envelopes, which rarely give such a size.

**Fix.** The reader counts the marker before it rounds to the next page. The bytes are unchanged, so the journals of release 0.3.0 open whole too.

**Test.** `journal_is_read_past_a_block_that_leaves_no_space_for_the_end_marker` in `crates/spool/tests/spool/copies.rs`.

**Cost.** None.

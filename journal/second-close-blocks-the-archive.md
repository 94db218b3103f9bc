# An epoch that an old copy closes again blocks the archive

**Found by** an independent, model-run test of the nodes.

**Symptom.** A node returned from an old copy, and the only other node with the later history returned empty. An epoch that was already archived closed again, with equal totals.
In most runs it stayed `archive_failing` with "describes other results", which blocks every expiry that includes it. Nothing is lost. Epochs that had received reports after the copy were not affected.

**Cause.** The two closes have different result digests: in the one file that was inspected, a counter differed. The archive accepts a second close only after `recover`, and otherwise takes other digests for [another cluster's](archive-of-another-cluster.md).

**Fix.** A close is [logged before it commits](logged-facts.md), so an old copy merges it and closes nothing again. Without a report log, the second close equals another cluster's, and the refusal stays.

**Workaround without a log.** Move the epoch's files out of the archive, and keep them. The nodes then archive the second close.

**Not tried.** The archive could ignore the digests if the epoch is incomplete and the totals are equal. That would weaken the detection of another cluster.

**Tests.** `restore_of_all_nodes_loses_nothing` compares the digests. `known_issue_second_close_with_equal_totals_blocks_the_expiry` has the refusal, and `second_close_is_archived_after_the_first_is_moved_away` for the workaround. Both set the second close's digest in a mock cluster.

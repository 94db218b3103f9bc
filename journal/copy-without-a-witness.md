# An old copy of a disk voted after a timeout

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** A node was restored from a file copy while the only other node with the last 40 of 100 reports was down. After 8 minutes it voted, and the count fell to 60.
If the restore had also set its clock back, nothing was marked, and the shards lost their majority when the witness returned.

**Cause.** One timeout ended every wait for a witness. And a witness ordered the starts of a disk by wall clocks alone, so it took the fork for a plain rollback.

**Fix.** A disk with signs of a copy waits until its witnesses return, or the operator runs `node accept-disk`, which marks the open epochs. A start takes its time from the first
peer too, and a witness orders the running start after all that it has admitted, whatever the clocks show.

An independent, model-run review of that fix found three gaps:

| Gap | Fix |
|---|---|
| A witness that returned with an empty disk ended the wait, without a mark | A voter without its replica is no witness. If the others do not suffice, nothing can return, so the copy votes and marks the epochs. |
| Epochs between the copy and the current one were created again, and closed as complete | All of them are marked |
| A node of release 0.3 answered `accept-disk` with 404 | The command tries the next node |

**Tests.** `copy_whose_witness_returns_with_an_empty_disk_marks_its_epoch`, `accepted_copy_marks_the_epochs_that_it_has_missed`,
`restore_loses_nothing_whenever_the_witness_returns_in_time`, `accepted_copy_votes_and_marks_its_epoch_before_the_witness_returns`,
`fork_is_found_although_the_restore_has_set_clocks_back`, and the checker's `test_witness_returns_after_the_operator_has_ended_the_wait`.

**Cost.** After a move of `data/` or a `chown -R`, with a witness down, reports get 503 until the operator acts. With a witness that is being rebuilt, the open epochs are marked although they may lack nothing.

**No fix is possible for a rollback without a trace.** After the rollback of a mounted snapshot, the two nodes that are up have exactly the bytes and the file attributes that they
would have after a plain restart with the third node dead. They must serve in that case, so they serve in both. The same holds after 8 minutes for a block snapshot, which looks like a power
loss. The loss is marked when the witness returns. The test is `known_issue_rollback_without_a_trace_loses_reports_while_its_witness_is_down`.

# A recovery replaced the final results of a closed epoch

**Found by** an independent, model-run test of recorded histories.

**Symptom.** An epoch closed with 80 clients while one node was down. After `recover` from that node it closed again with 50, and a restored backup of its result files was ignored.
Until the survivor had confirmed its downtime, the epoch also took late reports, which could reveal a value that the first close had left sealed.

**Cause.** The survivor cannot know whether the lost majority closed the epoch, and the second close counted as the only one. Its digests made the restored files look diverged.

**Fix.** The metadata records a *lost close* for each epoch whose grace period was over at the recovery. Such an epoch refuses direct reports, and takes only the relays' batches, which
the first close waited for too. A result file that a node finds at its start, and that no replica of it has computed, replaces the shard's file once. The archive follows, and a node whose metadata lags does not serve such an epoch's files.
The lost history may have used later metric indexes for other metrics, so those rows are not served.

**Tests.** In `directed_tests/lost_history.rs`: `missed_epochs_are_marked_and_get_their_results_from_a_backup`, `holder_with_older_metadata_serves_no_replaced_result_file` and `epoch_whose_close_is_lost_takes_no_late_report`.
For the archive, `restored_results_of_a_lost_close_replace_the_archived_and_cached_ones`.

**Cost.** New metadata of cluster version 4. The epoch stays marked incomplete, because the lost history may have marked it. Its replaced files stay until it expires.

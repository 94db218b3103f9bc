# A recovery left epochs with lost reports unmarked

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** An epoch closed as complete with 50 of 110 clients if the survivor's clock was in the previous epoch, or if its metadata was older than the first relay.
An epoch that the survivor had missed by more than 8 epochs answered 404.

**Cause.** The recovery decided once, from the survivor's clock and its list of relays, which epochs the lost majority could have served.

**Fix.** The recovered metadata keeps what it does not know (`metadata/lost_history.rs`). Clients can report only in epochs that the randomness service has reached. So each epoch that starts is marked
until the cluster and that service agree on the current one. A missed epoch gets a closed, incomplete record. A relay that has stored epochs but no record proves that relays existed, which marks
the epochs whose envelope keys may be lost.

The same review of the path found two more mistakes. A survivor whose removal had begun got no replicas. And the deletion of an epoch that only the lost nodes knew was confirmed before their disks were erased.

**Tests.** `epoch_that_the_slow_clock_of_the_survivor_hides_is_marked`, `missed_epochs_are_marked_and_get_their_results_from_a_backup`, `recovery_from_metadata_older_than_the_first_relay_marks_the_next_epoch`,
and `survivor_that_was_being_removed_holds_replicas_again`.

**Cost.** New metadata of cluster version 4. An epoch that starts after the recovery, but before a collector hears the randomness service, is marked without a loss. Only the last 1,000 missed epochs get a record.

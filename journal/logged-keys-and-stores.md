# A logged report needs its key, its metric and the right store

A report in the log is worthless unless the same store has the epoch's key and the metric. These bugs broke that without opening a gap, so [refusing reports during an outage](acknowledge-only-what-is-logged.md) does not end them.
Independent, model-run tests found them on real processes, except where a row says otherwise.

| Trigger | Effect | Cause |
|---|---|---|
| Only the metadata leader lacks the store, and all nodes later return from old copies | 100 published clients are 0 in a `final` epoch | The leader created the epoch without logging its key, and the final replay ignored the objects that it could not open |
| An outage lasts for a whole epoch, and all nodes are lost | The relays confirm uploads that nobody can open | The same |
| `recover` runs many epochs after the loss of all nodes (from a model-run reading of the history) | Epochs without a report are marked | An epoch without a logged key could have had reports |
| The leader has no `[report_log]`, and registers a metric | 0 of its 100 logged reports count after a recovery | Only a leader with a log wrote a metric first |
| One node's `[report_log]` names an empty directory | 60 of 100 reports count after a recovery | An empty store passed the check of the owner, and a leader even filled it |
| The log is moved, and one node keeps the former location | 60 of 160 reports count after a recovery | The former copy has this cluster's ID |

## Fixes

**An epoch is created only once a snapshot has its key.** The confirmed time stops just before an epoch that waits, because that time decides which epochs can still be created.
All other changes of the metadata go on. An outage reserves one set of keys, however long it lasts, and the epochs in between are skipped as after an outage of the cluster. Relays hear of no key that the log lacks.

The alternative was to create the epoch and hide its key. Every reader of the key would then need that check, and a long outage would create shards for each of its epochs.

**A leader without a log refuses a new metric.**

**Each object is followed by a read of the epoch's wrapped key.** Its name has the key's fingerprint, so that read proves for each acknowledgement that the object and the key are in one store.
A check at the start of the process would miss a mount that changes later. If a writer does not find the key, the leader writes it again.

**A store must have the last snapshot that the metadata has confirmed.** Otherwise the node treats it as down. Each leader writes and confirms one snapshot even without a new fact, so a former copy falls behind as soon as the nodes restart after a move.
A node with the former copy can still acknowledge until the first leader has confirmed that snapshot.

**An empty store is used only after `recover` has found it empty for every node.** The open epochs then have a gap, and their shards continue without a mark. A store that returns as an old copy needs no command, as before.

**An object that exists and cannot be decoded or decrypted marks its epoch,** also in the replay of a close. That marks a complete epoch if the last object of a stream has a flipped bit, because it looks like an object under another key.

## A bug that the new tests found

A leader noticed a rollback of the store only if the highest snapshot was lower than its own. If it wrote the next snapshot within the 5 s between two listings, the loss stayed hidden, and the log counted as complete.
It now checks that every snapshot since its last listing is still there.

## Bugs that the fixes caused

An independent, model-run test emptied the store of running nodes. The writer missed the key, as it should. But the leader then wrote the key again before its next listing, and the writer acknowledged reports into the empty store after 1 s.
A new metric did the same with a snapshot. The leader now lists the snapshots directly before it writes a key or a snapshot, which adds one round trip to each.

The same tester erased two replicas of a shard while the store was empty and not yet accepted. The log had no gap yet, so the automatic rebuild deleted the survivors and replayed nothing: 0 of 70 clients, marked.
That rebuild now starts only while the leader's requests succeed and find this cluster's log (`lost_store_starts_no_rebuild_that_would_delete_the_last_replica`).
`recover` also called the stores different if a new node had yet to read its own. It now waits for that node.

## Tests

In `directed_tests/report_log.rs`: `node_whose_store_lacks_the_key_acknowledges_nothing`, `node_with_an_empty_store_writes_nothing_there_and_opens_no_gap`, `node_whose_store_is_a_former_copy_of_the_log_acknowledges_nothing`,
`lost_store_is_replaced_by_a_recovery_and_marks_nothing`, `key_that_the_store_has_lost_is_logged_again`, `snapshot_that_follows_a_rollback_of_the_store_does_not_hide_it`, `running_leader_writes_no_key_or_snapshot_to_a_store_that_has_become_empty`, `leader_without_a_log_registers_no_metric` and
`object_that_the_final_replay_cannot_open_marks_the_epoch`. In `logged_facts.rs`: `relays_confirm_no_upload_under_a_key_that_only_the_lost_nodes_had`.

## Cost

One more read per object, one listing per node every 5 s, and one snapshot per election. After an outage of the store that lasts for a whole epoch, the next epoch starts late, and its reads answer 503 until then.

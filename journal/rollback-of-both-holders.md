# Both holders of an upload lost their last writes, and nothing was marked

**Found by** an independent, model-run test, and a model-run reading of the history. About one seed in 1,000 of the simulation with relays showed it.

**Symptom.** Three relays returned from snapshots of under a second, or one lost its disk while the files of the other were truncated. The epoch closed as complete, with 50 of 110 confirmed clients.

**Cause.** A receipt needed only the two holders. Every other server learned of a disk's progress up to 2 s later, or not at all during a partition.

**Fix.** A receipt waits until [witnesses outside the relays](relay-witnesses.md) have a version of each holder that covers the upload. With real processes, the same steps now mark the epoch.
The commit notices to a third relay, the list of erased journals, and the versions that each node saved once per second are deleted.

**Tests.** `rollback_of_all_three_relays_by_under_a_second_is_marked` and `loss_of_the_last_writes_beside_an_empty_disk_is_marked` were expected failures.
`rollback_at_the_moment_of_a_receipt_is_marked_whichever_witnesses_have_the_version` and `incomplete_last_commit_is_a_loss_from_its_receipt_on` cover the quorums and the truncation.

**Cost.** About 0.1 s per receipt, and [some availability](relay-witnesses.md#cost).

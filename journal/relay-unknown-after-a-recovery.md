# A deletion was confirmed without a relay that a recovery had lost

**Found by** seed 20039 of the relay simulation.

**Symptom.** A relay joined, stored two epochs and went down. After `recover`, the cluster confirmed the deletion of both epochs, although that relay's disk had their files.

**Cause.** The surviving metadata was older than the relay's first report, and the cluster waits only for the relays in its metadata.

**Fix.** Each relay reports the peers in its stored directive. After a recovery, a peer without a record gets one, as a joining relay. Until that commit the directive keeps the name, so that no crash loses it.
A relay that has not reported since the recovery may store any epoch of the lost history, so the deletion of each waits for its return or its forced removal.

The operator's cluster directory was rejected as the source of the names, because another party runs the relays.

An independent, model-run test of this fix found that a lost readmission was not restored, because the surviving record says that the relay was removed.
A neighbor that missed the removal names it too. So the record has the metadata version of the removal, and only a directive that is no older restores it.

If the recovery has lost every relay's name and none reports, `cluster.expect_relays` still shows that there are some. The deletions then stay pending on `(unknown relays)` until the first one reports.

**Tests.** `deletion_waits_for_a_relay_that_a_recovery_has_lost`, `deletion_waits_for_a_relay_whose_readmission_is_lost`, `recovery_restores_a_removed_relay_only_if_a_later_directive_names_it`
and `deletion_waits_for_expected_relays_that_no_survivor_knows`.

**Cost.** One field in a relay's request, one in a node's report, and a version in the record of a removed relay.

**Limit.** Without `expect_relays`, or once another relay is known, a relay that neither a surviving node nor any relay that reports has ever heard of cannot be awaited. It deletes its files when it returns.
`known_issue_deletion_without_a_log_is_confirmed_before_unexpected_relays_delete` shows it.

**Why no fix exists.** Take two histories with the same survivors. In one, a further relay has joined through the lost nodes, has stored the epoch together with other such relays, and is down. In the other, it never existed.
The surviving disks and all later messages are the same, so a rule that ever confirms the deletion in the second confirms it in the first. Only the operator can know the difference.
A join that waited for every node would fail while one is down, and a survivor on an old disk would still lack it.

**Attempt.** Keeping every deletion of the lost history pending on `(unknown relays)` ended the wrong confirmation. But those deletions were then never confirmed, even after every relay had returned and erased its files,
and four tests of recoveries failed. It was not kept.

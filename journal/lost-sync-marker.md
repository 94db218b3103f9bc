# A log that had lost its marker and its last second voted at once

**Found by** a model-written simulation of the limit of [an earlier fix](damaged-sync-marker.md).

**Symptom.** Node 3 lagged, and the other nodes crashed. Node 1's log lost its sync marker and its last 500 ms, without a boot or a new mount. Node 1 continued with node 3.
80 acknowledged reports were lost, and the epoch stayed unmarked when node 2 returned after 20 s.
With real processes whose metadata log had lost its last second too, the returning node was still unready after 120 s.

**Cause.** `node-state` has a log's position only after a second, so the shorter log passed for a torn write. The missing marker did not count as evidence.

**Fix.** A start that finds no valid marker in a log with records and a saved position continues as after a new mount: its replicas wait for their witnesses for up to 8 minutes, and catch up before they vote.

Rebuilding the replicas was rejected, because damaged markers on a majority would then cost intact logs. Treating the directory as a copy was rejected, because that wait needs an operator and can mark a complete epoch.

**Tests.** `log_that_has_lost_its_marker_and_its_last_writes_waits_for_its_witnesses`, and `lost_marker_of_a_complete_log_marks_no_epoch_when_a_late_witness_returns` for a log that lacks nothing.
The checker's `test_restore_waits_for_its_witness` has the case `lose_sync_markers`.

**Regression.** An independent, model-run test of the nodes killed one between the first record of a new log and the creation of its marker. The next start exempted the log, but saved its position,
so a second start before the next write waited 8 minutes without any disk fault. A start now creates the marker of such a log before it saves the position (`log_that_never_had_a_marker_is_no_risk_at_any_start`).

**Cost.** A damaged marker can delay service for up to 8 minutes while a witness is down. No format changes.

**Limit.** A marker that is rolled back with its log leaves no trace. If the rollback is shorter than a second and all witnesses crash, they have not saved the lost positions, so nothing detects the fork, and no mark follows.
Comparing the ends of the logs needs the answers of all voters that are up, which only a start that waits collects.
`known_issue_rollback_of_the_last_second_is_not_marked` shows it. A log in its first second has no saved position, so the loss of its marker leaves no trace either.

The known issue above ended with the report log and [timelines](timelines.md).

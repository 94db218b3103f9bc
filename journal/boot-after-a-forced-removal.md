# A boot long after a forced removal marked a complete epoch

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** the fault simulation, in seed 86394 with relays of an earlier commit. It was not shown with real processes.

**Symptom.** A relay was removed by force before its neighbors had seen it fail. Their handover waited for another relay that was unreachable. One of them booted 52 s later, and the open epochs were marked incomplete.

**Cause.** A disk that has booted is known to have a removed relay's copies only if it has the committed outage ID for that relay. A relay created such IDs only for its peers, and the removed relay was none any more.

**Fix.** The directive lists the removed peers until their handover ends, and a synchronized relay creates an outage ID for each. It takes no further copies from them, so a disk with that ID has all.

**Test.** `boot_during_the_handover_for_a_relay_that_was_removed_by_force_marks_only_a_snapshot`.

**Cost.** A further field in the directive, which release 0.3.0 ignores.

**Limit.** A boot before that ID is committed still marks the epochs: `known_issue_boot_beside_a_relay_that_is_removed_by_force_marks_the_epoch`.

**Why that mark stays.** Take two histories in which relay B boots at time `u` with its disk of time `t`, and its neighbor A is never heard after `t`. In the first, both stop at `t`. In the second, they are cut off from all other servers at `t`,
confirm an upload, and B returns from a snapshot. B's disk and every message to a surviving server are the same, and only A's disk differs. So every rule decides both alike, and the second must be marked.
A committed outage ID excludes the second history, because it shows that B outlived A. A boot beside an empty disk has the same ambiguity, and [is not marked](unwitnessed-relay-disk.md). A forced removal is the operator's choice, and can wait for A's disk.

**Attempt.** Without the rule, the known issue's epoch was unmarked. But `snapshot_from_before_unseen_uploads_marks_the_epoch_at_a_forced_removal`, the second history, closed as complete without confirmed reports. It was not kept.

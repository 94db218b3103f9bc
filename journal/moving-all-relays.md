# Moving two relays at once marks a complete epoch

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** an independent, model-run test, and shown with real processes.

**Symptom.** Three relays were stopped with SIGTERM, and started on copies of their `data/`. All 110 reports counted, but the epoch was marked incomplete.

**Cause.** A copied directory counts as a lost disk, and two neighbors that lose their disks mark the open epochs.

**Why the files cannot decide.** Two relays must confirm uploads while they reach no other server, as in an outage of the cluster and of the third relay. Take two histories in which both directories are copied at time `t`, and the relays start on the copies at `u`.
In the first, the relays are stopped in between. In the second, they run on the originals, cut off from all other servers, and confirm an upload. The copies have the same bytes, a marker of a clean stop included,
and the other servers have received the same messages: none. A client shows its receipt to nobody. So every rule decides both alike, and the second must be marked. Only the originals differ, and the relays no longer have them.

**Attempt.** A start that treated a copied directory like a boot left the move unmarked. In the second history, the epoch then closed as complete without confirmed reports, so it was not kept.
The [runbook](../docs/relay-operations.md#restart-add-remove-or-replace-a-relay) moves one relay at a time.
A [registered clean stop](relay-limits.md#without-a-fix) would exclude the second history, so the limit is a decision.

**Tests.** `known_issue_move_of_two_neighboring_relays_at_once_marks_the_epoch`, its control `move_of_one_relay_marks_nothing`, and `copies_from_before_unseen_uploads_mark_the_epoch` for the second history.

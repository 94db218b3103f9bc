# A clock that is ahead marks future epochs

**Found by** seeds 201322 and 300522 of the fault simulation. It was not shown with real processes.

**Symptom.** A node starts on a moved directory while its witness has lost its disk and one clock is a week ahead. It marks the epochs up to that time as incomplete.

**Cause.** An unverified copy marks the epochs that its metadata may lack. It takes the latest of its own clock, that of the first peer that it hears and that of the randomness service, because a restore can set its own clock back.

**Attempt.** Ignoring a time that only one node's clock has reached removed these marks. An independent, model-run test then lost 50 acknowledged reports without a mark,
with the clocks of the service and of one of two running nodes behind. So the rule was removed. A node cannot tell one clock that is ahead from [the others being behind](unmarked-epoch-that-a-copy-lacks.md).

**Tests.** `known_issue_clock_ahead_extends_the_mark_of_a_move`, and `old_copy_marks_an_epoch_that_it_lacks_if_only_its_own_clock_is_correct` for the mark that is needed.

While a moved node is unverified beside a damaged one, the random seeds exempt the epochs up to the latest current clock of a node, those up to the service's time as the moved node reads it, and the next epoch while it has no such reading.
Damage does not count if its node was healthy for 10 s before the move.

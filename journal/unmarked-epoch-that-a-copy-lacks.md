# An old copy did not mark an epoch that it lacked

**Found by** an independent, model-run test of [the marks before an epoch's start](mark-before-the-start.md). The second cause showed in the simulation of that case.

**Symptom.** A node returned from a copy that lacked the current epoch, its witness was lost, and the clocks of the running nodes were behind. 50 acknowledged reports were lost without a mark.

**Causes.** The copy marked epochs only up to the time of the nodes' clocks. And it marks a group only once it has received a Raft message, but admitted an unverified group for good before that.

**Fix.** It also uses the time of the randomness service, and waits up to 5 s for a first reading. An unverified group is examined again at the first message.

**Tests.** `old_copy_waits_for_the_first_time_of_the_randomness_service` and `old_copy_that_is_examined_before_its_first_message_marks_an_epoch_that_it_lacks`.

**Cost.** Such a start takes up to 5 s longer. If the randomness service is unreachable for longer, or its clock is behind too, the epoch is still not marked.

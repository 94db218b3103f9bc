# One node's wrong clock marked future epochs

**Found by** seeds 201322 and 300522 of the fault simulation. It was not shown with real processes.

**Symptom.** A node started on a moved directory while its witness had lost its disk and one node's clock was a week ahead. It marked the epochs up to that time as incomplete.

**Cause.** An unverified copy marks the epochs that its metadata may lack. It took the later of its own clock and that of the first peer that it heard, because a restore can set its own clock back.

**Fix.** It takes the time of the randomness service, or a later one that two nodes' clocks have reached. The earlier rule applies only while no collector reaches that service.

**Test.** `move_beside_an_empty_disk_marks_no_epoch_of_one_wrong_node_clock`.

**Cost.** A randomness service whose clock is ahead extends the marks: `known_issue_service_clock_ahead_extends_the_mark_of_a_move`. No rule can omit those,
because [nodes whose clocks are all behind](unmarked-epoch-that-a-copy-lacks.md) read the same difference, and then the marks are needed. The random seeds exempt the epochs that have started by the service's time, as the moved node reads it.
One node's clock that is ahead still marks the next epoch if its shards exist.

# One peer's wrong clock marked future epochs

**Found by** seed 201322 of the fault simulation. It was not shown with real processes.

**Symptom.** A node started on a moved directory while its witness had lost its disk and another node's clock was a week ahead. It marked the epochs up to that time as incomplete.

**Cause.** An unverified copy marks the epochs that its metadata may lack. It took the current time from the first peer that it heard, because a restore can set its own clock back.

**Fix.** It takes that time from the randomness service, and from the first peer only while no collector reaches that service.

**Test.** `move_beside_an_empty_disk_marks_no_epoch_of_a_wrong_peer_clock`.

**Cost.** The epochs that a copy lacks stay unmarked if the clocks of both the node and the randomness service are behind.
A peer's clock that is ahead still marks the next epoch if its shards exist, and the node's own marks the epochs up to that time.

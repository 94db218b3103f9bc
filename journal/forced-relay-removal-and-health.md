# A forced removal looked complete before the copies existed

**Found by** an independent, model-run test of the relays.

**Symptom.** `relay remove --force` printed "Removed", every `/healthz` was 200, and `status` was healthy. A script then replaced the next disk. None of 50 confirmed reports counted, and the epoch was marked.

**Cause.** The cluster knew that the neighbors had yet to replace the removed relay's copies, but neither the status nor a relay's health showed it.

**Fix.** The status has `relay_single_copy` until that handover is committed, and the command waits for it. If a relay is down or only one remains, the command warns instead, so that a second dead relay can be removed.
During the handover, a neighbor's `/healthz` is 503 while one of its older files has a single copy.

**Rejected.** With 503 from every neighbor until the commit, one relay that is down would take all others out of a balancer.

**Tests.** `forced_removal_has_a_cause_until_the_peers_have_other_copies` and `neighbor_of_a_removed_relay_is_caught_up_only_once_its_files_have_other_copies`.

**Cost.** Such a relay still confirms uploads, but a balancer that follows `/healthz` sends it none until its files are copied or delivered.

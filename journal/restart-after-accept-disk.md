# A restart right after `node accept-disk` undoes it

**Found by** an independent, model-run test of restored disks. It is open.

**Symptom.** A node that restarted within about 5 s of the command waited for its witnesses again. `status` lists `witness_missing`, and a second command ends the wait. Nothing is lost.

**Cause.** The node saves the marks of an acceptance, but keeps the acceptance itself in memory until its quarantine ends. That can take 5 s, because the marks wait for the time of the randomness service.

**Not tried.** The acceptance could be stored in the node's state file. A backup would then contain it, and a restore that the node does not detect as a new copy would vote without the operator's consent.

**Test.** `known_issue_restart_right_after_accept_disk_waits_for_the_witness_again`.

# `recover` timed out without a reason while a copied disk waited

**Found by** an independent, model-run review of the fixes to `recover`.

**Symptom.** One node was lost, and another ran on a moved data directory. `recover --lost-node` had printed nothing after 60 s.

**Cause.** The metadata group had a majority of intact voters, so the recovery waited for its leader. But the copy does not vote without its witness, which was the lost node.

**Fix.** The survey lists the witnesses that a node waits for. If the metadata group's majority needs such a node, the command fails at once and names `node accept-disk`.

**Test.** `recovery_names_the_copy_that_waits_for_the_lost_node`.

**Cost.** None.

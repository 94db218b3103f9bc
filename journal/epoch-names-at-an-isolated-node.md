# An isolated node resolved `current` and `last-closed` to earlier epochs

**Found by** an independent, model-run test of the clients.

**Symptom.** The first node of `cluster.json` was cut off from its peers across a rollover. `export --epoch last-closed` wrote epoch 1 instead of 2, and exited with 0.

**Cause.** The node resolved the names from its outdated view, and the commands took the first answer.

**Fix.** A node's list of epochs is stale if it reaches no metadata leader or its consensus thread hangs, and by its clock a rollover or a close is due. It then answers 503 for both names,
and marks `/v1/epochs`. The commands ask the other nodes. Epoch numbers still work, so closed results stay readable without a majority.

A full or failing disk hides the missing leader in the node's health, so such a node did not notice that its list is stale. [A later fix](last-closed-at-a-resumed-node.md) ended that, and the reliance of `last-closed` on the clock.

**Test.** `node_without_a_leader_resolves_no_epoch_name_after_a_rollover_or_a_close`.

**Cost.** If no node has a leader while a rollover or a close is due, commands need the epoch's number.

# `status` was healthy with one copy of everything

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `recover --lost-node`, the verdict was `healthy` on one node. The lost nodes' URLs stayed in `cluster.json` and in the relays' configurations.

**Cause.** Redundancy was measured against the placements, which the removal had shrunk. Only `node remove` edited the URLs, and only those of a member.

**Fix.** `redundancy_reduced` is listed while fewer storage nodes remain than `node remove` would permit. `recover` removes [the lost nodes' URLs](urls-of-the-survivors.md).

**Test.** `test_lost_nodes_are_missed_until_they_are_replaced`.

**Cost.** None.

# One clock that was behind stopped the epochs while a node was down

**Found by** an independent, model-run test of the nodes.

**Symptom.** With one of three nodes down and another's clock an hour behind, the next epoch did not start, and a report was accepted after the grace period.

**Cause.** The cluster time is the time that a majority has reached. Of two readings, that is the earlier one.

**Fix.** If a majority of the metadata group answers, but not all of it, the randomness service's clock replaces one missing reading. The result stays between two nodes' clocks, so the service alone moves nothing.

**Test.** `one_wrong_clock_beside_a_node_that_is_down_moves_no_close`.

**Cost.** While a node is down, an early close takes one wrong node clock fewer, if the service's clock is ahead too. Without the service, the earlier reading still decides.

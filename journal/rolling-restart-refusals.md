# A rolling restart refused reports on a loaded machine

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** `rolling_restart_refuses_nothing_on_other_nodes_and_rebalances_the_leaders` failed now and then, because a node that was not restarted answered 503 after its commit timeout.

**Causes.** 53 failures were traced, with eight clusters on two busy cores.

- In all of them the machine was saturated: the median commit of the collector-only node took 0.2 to 1.4 s, so the slowest passed the timeout of 1.7 s. That refusal is the documented answer to overload, and the test was wrong to forbid it.
- In two, a frame of the stopped node also arrived after its connection's end, so the node counted as up for another 1.5 s. Requests to it were dropped with the failed dial, and nothing told their sender.

The limit of 1.5 s on handing over the leaderships was reached at most once, and was left as it is.

**Fix.** The first failed dial is reported like a broken connection, so its requests are repeated at once on another node.
The test ignores a commit timeout only if the same load has a median latency above 200 ms without a restart, just before or after it. The simulation now makes the same check in virtual time, without any exception.

**Tests.** `failed_dial_is_reported_once` in `crates/transport/tests`, and `restarts::rolling_restart_refuses_nothing_on_other_nodes` in the simulation.

**Cost.** None measured.

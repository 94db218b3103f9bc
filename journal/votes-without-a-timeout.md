# Votes and reads without a timeout

## Problem

Three timeouts let a node go on without proof, in order to keep the 10 minutes of P3. A model-run reading of the history listed them, and independent, model-run tests showed each on real processes.

| Timeout | What followed |
|---|---|
| 8 minutes for a witness | An old copy voted. Without a report log, 100 acknowledged reports became 60, and the intact witness discarded the rest when it returned. |
| 8 minutes for the check of the shards | Old copies of all nodes served 60 for 100 without a mark, while the store was down. |
| 3 s for the leader's first read of the log | Old copies served their old settings and hidden rows. |

Without a log, old copies of all nodes needed no timeout at all: they looked like a power loss, and lost their later reports without a mark.

## Decision

All three are deleted. A wait ends by a proof, or by `recover`.

| State | Exit |
|---|---|
| A replica waits for a witness that is down | `recover` counts no waiting replica as a voter, so it finds the group lost and asks for `--lost-node`. It needs no leader for that. |
| The leader cannot read the log, because the store is lost | `recover` finds the store empty, promotes the most advanced replica of the metadata, and records the gap in the same step. |
| A check meets an unreadable object | `epoch force-close`, as before |

`force-close` does not end the other waits. It would give up what a witness or the log still has, so it names `recover` instead.

An epoch without a log now follows the rule of an epoch with a gap: if the voters that may have forgotten an entry are a majority, it is marked before the replica takes part. That replaced the separate
rule for copied files beside an erased witness. A voter that `recover` has removed counts as one that has forgotten.

## Options that were tried or rejected

| Option | Result |
|---|---|
| Let every restarted leader wait for the log | Not built. One restart during an outage of the store would stop all reads. A leader that running peers vouch for now skips the check, where it used to request a replay. |
| Commit the store's replacement through Raft, as for running nodes | No node has the metadata then, and a cluster of version 5 cannot encode the change. A promotion does both, and also marks the epochs that the copies lack. |
| Mark in `recover`, together with the removal | The shards' replicas have not started when the metadata waits, so the command cannot know which need a mark. It would mark a shard whose intake is closed, which is complete. |
| Mark only copied files, and trust a restart in place | The rollback of a mounted snapshot leaves no trace. |
| Trust a third node that saw both connections end | A partition by a proxy ends connections too, and the two nodes can commit behind it. |

The existing tests found three mistakes of the first version:

- A promoted leader without access to the store waited for the log, so no other node could become a voter. `recover` has just read the log, which vouches for that leader.
- The survivor of a lost majority raised `old_disk_voted` beside the marks of `recover`. A replica now marks only once another voter addresses it.
- An epoch that the recovered cluster created was marked, because the erased nodes had no replica of it at their first answer.

## Copies from before the upgrade

An independent, model-run test restored copies of release 0.3.1 while one member was down. The cluster version stayed at 4, at which the leader never read the log. So it served 0 for 100, and acknowledged reports under a second key.
A leader with `[report_log]` now reads the log at any version. If that has a snapshot of this cluster, nothing is served until every member has upgraded again, or until `recover`.

## Orderly stops

The first version marked the week of every upgrade on one machine, because `report-log set` needs a restart, and all nodes restart together there.
A node with an unlogged epoch now writes `stop-record` after its last message. A disk with that record has its whole last run, so it can lack only a later one. With `[report_log]`, that run's leader has written a snapshot, whose merge marks the epoch.
Without any log nothing shows a later run, so the record does not count.

An independent, model-run test then restored such copies together with an empty store, and got 60 of 100 reports, unmarked. `recover` now marks the epochs without a log when it accepts an empty store.
Copies from before the cluster had a log remain, beside a new one: their disks and their store equal those of the restart that adds the log. Marking both would mark each upgrade on one machine, so that stays a known issue.

## Cost

- After a restart of a majority, nothing is served while the store is down. Before, closed epochs were served after 3 s, and open ones after 8 minutes.
- Without a log, such a restart marks the open epochs, even if the disks are intact. No proof exists: the disks equal copies from the moment of the stop. That concerns crashes in the epoch of an upgrade from 0.3.1, and each such restart of a cluster that never gets a log.
- The latest clock selects the epochs that a copy may have missed, so one that is ahead marks later epochs. That failed 4 of 60 seeds with `--without-log`, once the check compared the incident's epochs. Limiting the marks to the randomness service's time would hide a loss when that service is behind, so it stays a known issue.
- Without a log, a majority that restarts beside a dead node waits for the operator.
- The first start on the files of release 0.3 is exempt, unless they were copied. Otherwise each upgrade of a single node would mark its week. A disk snapshot from before the upgrade can therefore still hide a loss, if the cluster never had a log.

The tests are in `directed_tests/waits_for_proof.rs` of the fault simulation.

# Nodes kept using the former location of the report log

**Found by** three independent, model-run tests.

## How it showed

- The log was copied to a new location, and one node's configuration was not edited. If that node led the metadata group, all nodes acknowledged reports, into two stores, and `status` was healthy. A later rebuild had 200 of 240 reports, with a mark.
- A node missed the replacement of a lost store, and returned together with that store. It acknowledged reports into it.
- Every configuration was edited, but the former copy stayed. After the loss of the cluster directory, a backup named it, and `recover` continued from it: 60 of 160 reports, without a mark.

## Cause

A copy has this cluster's snapshots and keys, so it passes every check of the content. A node noticed a former copy only by a snapshot that it lacked. A leader took that for a store that had lost objects, and wrote a higher snapshot, so each store in turn looked current.

## Options

| Option | Assessment |
|---|---|
| Compare the configured locations | Nodes may reach one store through different mounts or endpoints, and one path may lead to different stores |
| Let the first leader decide | That is the former location whenever the forgotten node leads |
| Require a majority that has proven the same store | One node that is down and one without access would then stop the third |
| **Require that majority only once two nodes disagree** | A cluster with one store never waits for long |

## Fix

- Each process creates an object with a random name in `nodes/`, once its store has passed the check of the owner. Its pings name that object, and say whether it has found the receiver's. Both directions count, because a copy of a running log has the objects of the processes that still use the original.
- A node that disagrees with any peer holds its requests, unless most members agree with it. It then counts as a node without the store: it refuses reports, has a cause and hands over its leaderships.
- A node that has just started waits up to 3 s for a peer's result, unless it already has a majority.
- `report-log set` now completes a move. It checks that the new location is another store and has every object, and deletes the former copy.

The tests are in `crates/fault-simulation/src/directed_tests/moved_logs.rs` and `crates/asterism/src/setup/log_move.rs`. On real processes, the first case now ends with 240 of 240 reports and no mark.

The first version of that command overwrote each former key before it deleted it. An independent, model-run test copied the log with hard links, so that destroyed the new keys too, and a recovery had 0 of 100 reports.
A file with a further link is now only unlinked, and a copy that reaches the former files through a symbolic link is refused.

## Cost and limits

A start costs one write, one deletion and a listing for each peer that starts. A running cluster makes no further request.

The nodes cannot know which location the operator means. If most members keep the former one, the cluster continues there, and the others refuse reports. With an even split, all refuse.
A former copy that the operator leaves after editing the configurations by hand still looks like the log to `recover`.

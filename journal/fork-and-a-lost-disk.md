# A fork and one lost disk stopped the cluster

## How it showed

4 of 800 random runs of the fault simulation never became ready: `--store-outages` 91002164, 91002231 and 91002235, and `--relays` 91003026, all at `78846f70`. Only one node lost data in each.

## Cause

All four took the same course. An old copy lacked nothing of which the report log had a position, so it voted without its witness. The copy was then erased.
The witness returned, found the fork, and left its branch. That left one replica of the metadata, of three, or two of five. Only `recover` could continue, and the runs have no operator.

The proof was also weaker than the log allowed. It compared the shards' positions, epochs and closes, but not the metadata. So a copy voted although the log had a later command or key.

## Fix

- Each snapshot names the position of the metadata group that it follows, and the voters must have that position. A version number would not do: a node knows only the version that it has applied, so an intact disk would wait.
- A node that has found a fork starts `recover` by itself after 20 s without a leader of the metadata. That run changes nothing unless every member is up, the group provably has no majority, and the log is complete.

Erased disks without a fork still wait for the operator, because they may only be unmounted.

The vote itself stays. A copy that lacks only the last object equals a crash before that object's commit, and waiting in both cases would stop each power loss beside a dead node until an operator acts.

## Which node is named

Without a saved position, the incident named every node that had voted without the witness, including intact ones. It now names a node only if that node's own log positions, or its copied files, point to it.

## Tests

`cluster_recovers_by_itself_if_the_old_disk_is_erased_before_the_witnesses_return`, `disk_that_lacks_only_a_logged_command_waits_for_its_witness` and `fork_incident_names_no_intact_node`.

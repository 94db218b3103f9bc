# Only a node with an archive expires results by default

## Problem

`operator.archive` is a setting of one node, but an expiry deletes results on all of them. A node checked its own
archive before it expired an epoch, and a node without one checked nothing. So if only node 2 had an archive, and
its store was down, `retention_epochs` on node 1 or an `epoch expire` that reached node 1 deleted the last copy.
The first version only told the operator to configure all nodes alike.

## Options

No measurement applies; the options differ in their failure cases.

| Option | Assessment |
|---|---|
| Replicate the archive setting | The path and the credentials belong to a machine, and an operator may want them on one node only. |
| Record each node's archive progress in the metadata, and refuse an expiry beyond it | Exact, but a node that is down blocks the expiry that a full disk needs, and one that has never started protects nothing. Not built. |
| A node without an archive expires only on explicit request | Needs no replicated state. A cluster without any archive needs one more setting. |

## Choice

The third. `retention_epochs` without `archive` stops the node at startup unless `allow_unarchived_expiry` is set,
and `epoch expire` tries each node until one has verified its archive, unless it has `--allow-unarchived`.
That let one archive permit the expiry for all, which [a later fix](expiry-and-archives.md) ended.

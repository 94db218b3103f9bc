# Serving only the last release, and opening all of them

## Problem

Nodes could share a cluster with every release since 0.1. About 40 conditions on the cluster version, a fence for removed nodes of 0.3.0, and several
fallbacks in the commands served only that. Four known issues existed only in such mixed clusters. But what an earlier release has stored must still open.

## Options

| Option | Assessment |
|---|---|
| Refuse to start on metadata below version 4 | The least code, but stored data would open only through 0.3.1. |
| Delete every condition | Wrong. Replicas apply stored log entries from different checkpoints, so an entry of 0.2 must have the same effect as it had then, or they diverge. |
| Keep the rules that apply a stored entry, and delete those that plan a change or address a peer | Chosen |

A node ignores frames below version 4 and logs the upgrade step. So a leader's majority has at least that version, and its first change raises older metadata to it.
No planning code then sees an earlier version. Open epochs keep the shard rules of their creation.

The tests start the servers and clients of each earlier release, stop them, and continue with this build on their files.

## What stays

`extended_metrics` and `numeric_metrics` in the documents were added for clients of 0.1 and 0.2, but 0.3.1 parses them too. The thread-local format version still selects the fields of stored values.

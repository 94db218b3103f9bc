# Changing the list of metrics under released programs

## Longer names and values

Nodes and Rust clients of 0.1 validate each definition while they decode a message. One `Vendor.Core.TabCount` in `/v1/config` would have stopped every
released Rust client for all of its metrics, so such definitions have their own list. Registration waits for the cluster version.

Names keep their letter case, because the digest covers it. Names that differ only in case are refused: they are file names in an archive and
columns in SQL engines.

## Retirement

| Question | Rejected | Chosen |
|---|---|---|
| Until when is the metric accepted? | Through the current epoch: a collector that is cut off lists it in the next one too, and a relay confirms reports that are then refused | Through the last epoch that exists. Whoever knows a later one knows the retirement. |
| How does a client learn of it? | From its absence: that is also a client that shipped before its metric was registered, whose measurements must wait | An explicit list of IDs |
| Does the client store it? | Yes: one wrong answer would end the metric on that client for good | No. After a restart, a measurement waits for one configuration. |
| How is the application told? | An error of `record`: an operator's command would make working code fail | The drop handler |

## Description, owner and expiry

They are a record in the cluster's metadata. As fields of the definition they would have reached shards and clients, and released clients refuse unknown fields.

An expiry is an ordinary retirement, which the metadata leader proposes by the confirmed time, so a jump of the clocks retires nothing. It is irreversible, so a new
expiry in the past is refused as a probable typing error. The notice is informational: a planned expiry must not make a cluster unhealthy for a month.

## A new metric

A `flush` just after `metrics apply` timed out. The relay still served its earlier list, as it must for `max_delay`, or the collector could split the
clients by the list that they saw. The Rust client took that session as complete and waited for its next window, a day or two later; the TypeScript client waited an hour.
A flush now retries with backoff. The core stops after 12 retries, because it cannot tell that its caller has cancelled. `run` does not retry: a release with one
unregistered metric would multiply the whole fleet's connections.

## Limited tokens

They have a file of their own. In `read.tokens`, a node of 0.1 would refuse the whole file, and its `tokens retire` would rewrite the newest token without
its limits. Routes are refused to a limited token unless they are listed as applying its scope. Two leaks were inside permitted responses: a cursor can select a
cached snapshot from before the close, and the lower bound of a coverage range derives from the sealed reports of all metrics.

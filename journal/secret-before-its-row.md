# A rebuild sealed published rows again

**Found by** a model-run reading of the history.

## How it showed

Twelve values opened with 50 valid shares, and then got six invalid ones each. All nodes lost their disks within 2 s. After the rebuild, 1 of 13 published rows remained, without a mark.

## Cause

A replay has another order than the arrival, so it met the invalid shares before the 50th valid one. The logged secrets exist for that case, but a shard created the row at once, and its leader logged the secret up to 2 s later. During a close it logged none.

## Options

| Option | Assessment |
|---|---|
| Hold each read until the log has the secrets of its rows | One reveal just before an outage of the store would stop all reads of its shard |
| Omit the rows without a logged secret from reads | A child in another shard would be published before its parent's secret is logged, and the counters would include both |
| Make the recovery independent of the order | [No search can do that](deep-search.md) for any number of invalid shares |
| **Keep the group sealed until its secret is logged** | Reads, counters and the collectors' keys all follow from the row, so none needs a rule of its own |

## Fix

- In an epoch with a report log, a recovery makes the secret *pending*. The group keeps storing layers, and is not tried again.
- The shard's leader reads the pending secrets, writes them as an object, reads the next generation's marker, and commits `Command::Secrets`. Only that creates rows. A new leader simply finds the same secrets pending.
- The objects now have positions in their summaries, like those of reports. So a check of old disks replays the secrets whose commit it cannot prove.
- The close and the end of a rebuild wait for pending secrets. A shard that only waits for them causes no exchanges.
- An epoch without a log creates its rows at once, as before. So does one that 0.4.0-dev has created, because its replicas must decide alike.

The tests are in `crates/fault-simulation/src/directed_tests/logged_secrets.rs` and `crates/shard/tests/state_machine/secrets.rs`.

## What failed

The end of a rebuild first waited until no secret was pending. Under a steady stream of reveals one always is, so each round of its barrier now waits only for the secrets that were pending in it.

## Cost

The time from the acknowledgement of a value's 50th report until a read showed its row, for one layer, on three nodes with a local directory as the store. Each run had 30 values, on a busy machine.
The earlier code was a release build and the new code a dev build, so the difference may overstate the cost.

| Code | Median of two runs | Slowest |
|---|---|---|
| Before | 165 and 188 ms | 247 ms |
| After | 241 and 246 ms | 295 ms |

The leader looks for pending secrets once per tick of 50 ms. A remote store adds a write, a read and the listing that confirms the marker's absence, for each layer.

A value that reaches its threshold just before an outage of the store appears only after it.

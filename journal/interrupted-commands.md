# An interrupted command could not be repeated

**Found by** an independent, model-run test that failed each rename of 16 commands, and repeated the command.

| Command | After the repetition |
|---|---|
| `signing-key retire` | Two keys were gone, and the clients that shipped with the second could no longer report |
| `randomness add`, `randomness remove` | It failed, as did every later change of the service |
| `tokens retire --role relay --force` | `gateways.json` kept the revoked token |
| `relay add`, `signing-key rotate`, `certificates add-authority` | One relay, key or CA too many |

**Cause.** Each file was replaced atomically, but the set of them was not. A repetition took the first node's file for the state of all.

## Options

Only the last was built. The others were judged by reading the commands.

| Option | Why not |
|---|---|
| Order each command's writes, and let it recognize its partial results | Every command needs its own argument, and each new command can forget it |
| Collect the writes in memory, commit a redo log, and let the next command finish it | Commands read their own writes, also through other crates, `exists` and directory listings. And a repetition that first finishes the interrupted `retire` then retires a second key, unless it guesses that it is a repetition. |
| Run on a copy of the directory, and apply the difference | The same guess. Messages would name the copy, and configured paths can lead out of the directory. |
| An undo log | Chosen. Reads need no change, and "failed" always means "not done", so a repetition is a first attempt. |

**Fix.** `files/transaction.rs`. Each write, rename or removal first appends the former content to `.undo-log`, and the commit deletes that file after the command's last output.
A failed command reverts its changes, and any command with `--directory` reverts those of a killed one. The log's lock also makes concurrent commands wait, where they used to overwrite each other's changes.
A rollback checks first that each file has a content that the log knows, and that a new directory has no other entry. So it destroys no edit, and no data of a server that was started meanwhile.

Some steps must not be undone. `node add` commits the node's directory before it asks the cluster, and records the URLs in a second transaction. `report-log set` has none, because a node may already have restarted with the new recovery key.

**Tests.** `commands/interruption_tests.rs` fails each change of 29 command lines in turn: once as an error, and once as a kill whose first rollback is killed too. The directory must then equal the former one in every byte.
A script also sent SIGKILL at each rename, and at every third fsync, of `node add` and `node remove` against a running cluster. In all 41 rounds the repetition left the right members and URLs. That run left temporary files with secrets behind, so the rollback now deletes those too.

**Cost.** One more fsync for each file. Servers on the same machine can see a change that is then reverted. A command that is killed between its commit and its exit has succeeded, and a repetition runs it again.

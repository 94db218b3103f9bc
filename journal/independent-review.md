# Independent review of the code

Tests inject only the faults that their authors thought of. So a model that wrote none of the code read
the server crates, both clients and most commands, looking for executions that break P1 to P4. It compared
the code with the sources of raft-rs 0.7, reqwest, ohttp and bhttp. For hyper, fsync, rename, RFC 9497 and
RFC 9458 it relied on its own knowledge and the existing test vectors, not on their text. It did not read the
field arithmetic, the simulator, the dashboard or the CSV reader.

## Findings, by harm

Findings 1 and 8 were reproduced by a test that fails without the fix. The others were traced through the code.

| | Execution | Outcome |
|---|---|---|
| 1 | A job commits a checkpoint, which removes the previous one's files, then meets a transient disk error. The replica reopens the previous checkpoint, finds files missing and discards itself. On a majority, as when disks fill together, the shard is lost. | The replica reads its manifest again. `cluster/tests/transient_errors.rs` fails each disk operation of a close in turn. |
| 2 | A removed node's certificate can download snapshots, run operator commands, and tell every peer that its disk is old. Nested relay frames recurse without a limit. | A removed node may only learn of its removal. Snapshots go only to members of the group, and relay frames do not nest. |
| 3 | A forced close abandons a healthy shard that has no leader in one 200 ms sample, and deletes its rows. | A shard must be without a leader for 10 s. |
| 4 | Rows never leave memory, and fake clients can create them without the randomness service. All replicas run out of memory, again after each restart, so the epoch never closes. | Intake is refused at a limit on row memory. |
| 5 | `randomness init` on loopback had no rate limit, although a reverse proxy can make it public. | Only a one-machine `init` lifts the limit. |
| 6 | Repeating a failed `submit` delivers the saved reports, then seals the same rows again. They count twice in `reports`. | The progress is saved with the outbox, and the command resumes. |
| 7 | The values `a;=1+1&` and `;` in one CSV row give the cell `=1+1&","` in a spreadsheet that splits at semicolons. | Text after the last separator is escaped too. |
| 8 | The Rust client opens a connection per report, but each resumes the TLS session of the previous one, which links them. | Resumption is disabled. |
| 9 | A collector reserves 8 times the bytes received. 48 uploads that stall after 512 KiB hold all memory for batches. | The factor is 2. Stalled uploads still hold memory until their timeout. |
| 10 | A truncated upload gets 400, on which a client drops its report. | It gets 503. |
| 11 | A sole voter wins an election during a slow fsync, and raft-rs asserts that its log is durable. | It campaigns only after the fsync. |
| 12 | A result file that reads as EIO counts as a healthy copy for ever. | It is copied from a peer. |

## Limits that remain

[The architecture](../docs/architecture.md) states each of them.

- One damaged byte in an epoch's log makes a node discard its intact metadata replica too. On a majority at
  once, the cluster must be created again. Rebuilding only that epoch's replicas would avoid this.
- If a majority of clocks jump ahead together, epochs close early and stay closed. The nodes of a one-machine
  cluster share one clock.
- A replica whose files keep reading as EIO stays paused, and is not rebuilt.

## Read without a finding

- The order of persistence, sending and applying in each raft-rs `Ready`; membership changes; the read index.
- The order of fsync and rename for manifests, result files, log segments and the tombstone.
- Exactly-once channels, deduplication verdicts and barrier rounds across leader changes.
- The reveal rule with repeated, conflicting and invalid shares.
- Lengths in encapsulated requests: ohttp and bhttp 0.9 check them before they allocate.

## Decoders

Frames, metadata and its changes, manifests, the node state, result file names and the transport's framing had no
mutation test. The test of log records stopped at the checksum. `cluster/src/decoder_tests.rs` now mutates the output
of a three-node run and recomputes checksums, and `transport/src/inbound/tests.rs` covers the framing. They found no
panic. A frame that decodes but lies is outside the [threat model](../docs/threat-model.md), and is not tested.

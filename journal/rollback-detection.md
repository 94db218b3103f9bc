# Detecting an old or damaged disk

## Problem

Raft is safe only if a replica remembers its votes and entries. A restored backup is internally
consistent, so the node cannot notice it alone. A flipped bit in the last log record looks like a torn
write, and dropping that record would silently forget an acknowledged entry.

## Options for old copies

- **A generation counter that increases every second**, remembered by the peers. This was the starting
  design. It misses a copy taken in the last second before a crash, which holds up to 90,000 reports, and
  it makes an idle node fsync forever.
- **The fsynced log position as the generation.** Every promise is a log record, and every frame carries
  the positions. So a peer that received a promise has also received the evidence for it, and an idle
  node writes nothing. This is built.

A peer compares only once per start of the other node, and stores that start's ID with the positions.
Without the ID, a peer that restarts would compare a running node's old boot positions with newer ones
and wrongly condemn it.

## Torn write or damage

After each fsync the writer puts the position into a 12-byte marker file, without fsyncing it. A log that
ends before the marker is damaged. The marker survives a crash at once and a power loss after at most a
second. Fsyncing it each time would double the fsyncs on the acknowledgement path.

## Failed fsync

Treating it as damage was rejected: a full disk or a storage outage hits all nodes together, and they
would all discard their replicas. The writer still has the unsynced bytes, so it truncates the file to
the last durable position and writes them again, which makes the pages dirty again. Meanwhile the
replicas act as if the node were down.

For the same reason damaged data is never deleted when it is found, only after its replacement has caught
up.

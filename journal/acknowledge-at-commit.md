# Acknowledging at the commit, ahead of the state machine

## Problem

A 204 must not be sent for a report that is logged after "intake closed", so the fsync alone is not
enough. The starting design answered from the result of the apply. But the apply also recovers keys,
reads cold groups, spills tables and writes checkpoints, each of which can exceed the 25 ms that an
acknowledgement may take.

## Options

1. Answer from the apply, and cut all its work into slices of a few milliseconds. Every data structure
   then needs background threads, which makes determinism harder.
2. Separate Raft groups for intake. This doubles the groups and adds a channel.
3. Split the apply. The only state that decides the answer is one flag, and it is a function of the
   kinds of the committed entries.

The third is built. Each entry has a kind; the consensus thread tracks the phase as entries commit and
answers there. The phase is in the checkpoint's manifest. The state machine is then free to be
synchronous and single-threaded, and an intake does not even wake it: intakes have no visible effect
before the next exchange, so they are applied together with it.

The apply can now fall behind the acknowledgements, so a leader counts its unapplied bytes toward the
backlog limit.

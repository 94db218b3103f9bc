# A kill made the TypeScript client drop measurements without `onDrop`

**Found by** an independent, model-run test of the clients.

**Symptom.** A process was killed in the write that removed 20 expired measurements. Neither it nor the next process reported a drop.

**Cause.** Between that write and the callback, the drops were only in memory. The Rust core stores them.

**Fix.** The write stores the drops, and a second write removes them after the callbacks. `Client.open` reports those that remain. Earlier releases ignore the new field.

**Test.** "a drop is reported at the next start after a crash in its write" in `persistence.test.ts`.

**Cost.** One more write per update with drops. A crash or another tab's start between the two writes repeats the notifications.

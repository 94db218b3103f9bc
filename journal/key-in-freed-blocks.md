# A confirmed deletion left the epoch's key on the disks

**Found by** a review of the journal, the tests and the documents' limits.

| Symptom | Cause | Fix |
|---|---|---|
| The freed blocks of the metadata's log and checkpoints had the key | The erasure only unlinked them | A removal moves such a file to `obsolete/`, and the node overwrites it there before it confirms. A truncation overwrites first. |
| A node that was added after the close had the key | It downloaded a checkpoint from before the close, and the confirmation waits only for earlier members | A replica writes a checkpoint before it serves a snapshot, if it has applied a close since its last one |

Overwriting a file under its own name was rejected: after a crash, its zeros would be a damaged log.

**Tests.** `removed_files_keep_no_key` and `node_that_joins_after_the_close_never_gets_the_key`.

**Cost.** The metadata's files are written twice. The overwrite needs a file system that writes in place, and blocks that an earlier release has freed stay as they are.

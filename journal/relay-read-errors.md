# A short outage of the storage destroyed both copies of a file

**Found by** an independent, model-run test of the relays.

**Symptom.** Reads failed with `EIO` on both holders of a file for a few seconds. Its confirmed envelopes were never delivered, although the disks were intact afterwards.

**Cause.** `EIO` was taken for a bad sector. Both relays reported a lost disk, the mixer skipped the unreadable blocks, and the file was erased. A start erased a file with an unreadable header at once.

**Fix.** An unreadable file counts as no copy, so a peer replaces it, and it is read again after each takeover delay. Only after 20 of those does the relay report a new disk.
Even then it keeps the file, and skips unreadable blocks only once the epoch drains. A start keeps such a file too.

**Tests.** `crates/spool/tests/spool/read_errors.rs`, above all `short_outage_of_both_copies_loses_nothing_and_marks_nothing`.

**Cost.** If both copies have a bad sector, the file's readable envelopes wait until the close, and both relays answer 503 on `/healthz` until then.
An outage of both copies that lasts 10 minutes, or includes a restart of both relays, marked the epoch, until [a later fix](false-marks-by-relays.md).

# A repaired file counted as a lost disk

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** One bit flipped in a relay's file while a neighbor was dead. The other holder replaced the file, but the relay counted as missing, and the dead relay's replacement marked the epoch.

**Cause.** [Any damage replaced the disk ID](spool-damage.md) at once, and a new disk must wait for every neighbor.

**Fix.** A file that fails a checksum takes the path of [an unreadable one](relay-read-errors.md): it counts as no copy, and only after three takeover delays without a replacement does the disk get a new ID.
No loss escapes in that time, because a relay with such a file neither drains its epoch nor tells a neighbor that its copies are restored.

**Test.** `damage_that_a_peer_repairs_beside_a_dead_relay_is_no_lost_disk` in `crates/spool/tests/spool/copies.rs`.

**Cost.** A real loss is marked 90 s later.

**What remains.** [Damage that a start finds](relay-damage-at-a-start.md) needed a further fix. A relay that boots within seconds of a neighbor's death still marks the open epochs if that neighbor is removed by force:
its disk may be a snapshot, and the relay that could have shown that is gone. Dropping that mark would hide real losses. [Witnesses](false-marks-by-relays.md) have since ended that mark.

# A snapshot ended the handover for a removed relay

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay lost its disk and was removed by force. The holder of its copies returned without a boot from a snapshot that was older than that relay.
The epoch closed as complete with 3 to 10 of 50 confirmed reports, although the holder detected its rollback.

**Cause.** The restored relay's first report said that all its files had copies on its peers, and its stored list of peers lacked the removed one. That ended the handover before a directive had shown the rollback,
so the cluster saw two separate losses.

**Fix.** A process confirms no handover, neither a neighbor's nor its own, until its first directive has checked the disk. The [restoration of a neighbor's disk](saved-relay-versions.md) already had that rule.

**Tests.** `unchecked_snapshot_does_not_end_the_handover_for_a_later_neighbor` in the simulation, and `restarted_relay_confirms_no_handover_before_its_first_directive`.

**Cost.** One more report after a start.

# Rollbacks that the commit notices missed

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** an independent, model-run test of the relays, with real processes, after [a third relay became a witness](third-relay-as-witness.md).

**Symptom.** One holder returned to a snapshot of its last second, and the other lost its disk. Confirmed reports were lost without a mark, although a third relay ran in contact throughout.

**Causes.**

1. A relay discarded a surplus copy as soon as a poll showed the segment on both preferred replicas. No notice covers a segment, and the new holder had not published a later disk version yet.
2. A restarted relay publishes disk version 0 at first. The notices of a journal from that time had that version, for the writer or for the holder, so the restored disk ignored them.

**Fixes.**

1. A surplus copy stays until each holder has answered a poll that was sent 3 s after its copy was first seen. Waiting for a later disk version was rejected: a holder that cannot save would stall a removal.
2. A notice has the version of the writer's last successful save, and the highest known version of the holder's disk. Neither exceeds the durable version, so the rules for erased journals still hold.

**Tests.** In `crates/spool/tests/spool/copies.rs`: `surplus_copy_stays_until_a_rollback_of_the_new_copy_would_show` and `third_relay_shows_the_loss_of_the_first_writes_after_a_restart`. Both fail without their fix.
`notice_of_an_erased_journal_is_no_sign_of_an_old_copy` also covers a commit just after a restart.

**Cost.** A surplus copy stays about 3 s longer, and a removal that moves segments takes that much longer.

**Limit.** A third gap, a segment on another holder than its inputs, [was closed later](relay-limits.md).
The delay of the first fix also assumes that the new holder saves its state within that time.

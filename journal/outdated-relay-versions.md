# One outdated collector hid a relay's rollback

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** an independent, model-run test of the [saved versions](saved-relay-versions.md), whose regression it was.

**Symptom.** A relay returned from a snapshot since which one neighbor had been down, the other neighbor lost its disk, and all collectors restarted. The first collector to answer had been down,
or unable to write, since before the snapshot. The epoch closed as complete with 50 of 110 confirmed reports.

**Cause.** The relay ignored the cluster's outage IDs if that collector had any saved version. So a saved version counted as proof that the disk is current.

**Fix.** The relay ignores them only if it also knows them all: from its record, from its last stored directive, or because it has created them since its start. Any other ID can be later than the disk,
so the remaining neighbor must be a witness.

**Test.** `outdated_saved_version_hides_no_outage_since_a_snapshot` in `crates/fault-simulation/src/directed_tests/receipts.rs`.

**Cost.** No format changes. A boot discards the stored directive, so after a further start without a collector an outdated ID is unknown. If the other neighbor has then lost its disk, a complete epoch is marked.

The outage IDs alone missed two cases, which a [committed version](committed-relay-versions.md) covers.

# The drain timeout deleted confirmed reports

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** Relays returned with intact disks after the drain timeout. The epoch had closed with 50 of 110 reports, marked incomplete, and the relays erased the rest.

**Cause.** The timeout closed the epoch, which destroys its envelope key.

**Fix.** The timeout only raises the critical cause `drain_timed_out`. `epoch force-close`, or the forced removal of the relays, gives the reports up and marks the epoch. The leader no longer proposes drain times, so this holds under any upgraded leader, and old log entries apply as before.

An unlimited wait must not spread to later epochs, which it did in two ways:

- A member counted as a holder of every new epoch, even if it had been down for weeks. The leader now commits that no node hears a relay. From that version on, no collector tells it a further epoch, and it is not added to their holders. This is safe even if the leader is wrong, because both follow from the same version of the metadata.
- Former neighbors counted as sharing copies of every epoch while any epoch of their ring was open. They now count only for those epochs.

**Tests.** `drain_timeout_raises_a_cause_and_only_the_operator_gives_reports_up`, `relays_that_are_down_delay_only_the_epochs_that_they_may_know` and `former_neighbors_delay_only_the_epochs_of_their_ring` in `crates/cluster/src/metadata/relays/tests.rs`, and the simulation's `outage_of_all_relays_across_a_close_loses_nothing_even_after_the_drain_timeout`.

**Cost.** The results are final, and the sealed reports deleted, only when the relays return or the operator acts. With an archive, the expiry of later results waits too. A relay that returns after an epoch's start admits that epoch one commit later. A field of the metadata, from cluster version 4.

# One node's clock froze the relays' configuration

**Found by** an independent, model-run test of the relays.

**Symptom.** One node's clock was ahead for seconds. The relays served slot 167 for the rest of the epoch and never listed a new metric, and clients dropped their reports of the previous epoch, which was still open.

**Cause.** A collector signed the slot of its own wall clock. A relay never returns to an earlier slot, and a client takes the signed slot as proof of a close.

**Fix.** The slot follows the earlier of the majority's wall clock and the node's confirmed clock, which ignores a step. The time that a collector tells a relay is the majority's.

**Tests.** `slot_follows_the_confirmed_time_and_not_the_collectors_clock` in `crates/collector/tests/collector/mixing.rs`, and the simulation's `clock_step_changes_neither_the_slot_nor_the_intake`.

**Cost.** After a true step of all clocks, or a long outage, the slot lags until the time is confirmed.

# Short epochs kept 1,441 epochs open

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** After `init --epoch-length 60s`, an idle node grew to 3 GB within a day, and a failover took 32 s.

**Cause.** The default grace period of 24 hours was 1,440 epochs, each with its own Raft groups.

**Fix.** `init` allows a grace period of 120 epochs, at which [an idle node took 4% of a core](idle-epochs.md), and the default shrinks to that.

**Tests.** `default_grace_period_is_a_day_or_120_epochs` in `crates/asterism/tests/cluster/setup.rs`, and the refused options there.

**Cost.** New clusters with epochs below 12 minutes have a shorter grace period. An existing cluster keeps its schedule, which its clients ship with.

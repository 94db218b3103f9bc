# A relay's former disk counted as synchronized

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay ran on a new directory, confirmed 50 reports, and returned to its former one while the holder of the copies was down. The epoch closed without the 50, unmarked, and the holder then deleted them.

**Cause.** The cluster committed the change of the disk, and then believed that disk's stored claim to be synchronized.

**Fix.** A disk can synchronize only after its ID is committed, so one that claims it at that commit is a former disk. The leader commits this fact. The cluster then ignores the disk's claims, and answers with the highest disk version, on which a relay of any release since 0.3.0 takes a new ID and synchronizes again. A collector must not decide this from its own view: one that lags would make an intact relay discard its ID.

**Test.** `former_disk_counts_as_missing_and_is_told_that_it_is_old` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** A field of the metadata, from cluster version 4.

# A reveal loaded its whole group into memory

**Found by** an independent, model-run test of the counting.

**Symptom.** With `memory_budget_mib = 32`, the 50th client of a sealed group of 600 MiB raised every node's peak memory by about twice that size.

**Cause.** A reveal's steps were charged per record, so one exchange could open gigabytes of wide records. Their inner layers waited in the outbox, which has no limit.

**Fix.** Steps are also charged for their bytes, and pause while the shard's undelivered messages have 40 MiB. A destination accepts deliveries beyond its credit, so
the pause ends. The limit is a constant because replicas must agree on it, and it is above the 32 MiB at which intake stops, so load alone cannot hold a reveal back.

This is a replicated rule. It applies to epochs of cluster version 4, so an epoch that was created before the upgrade keeps the old one until it closes.

**Test.** `large_reveals::reveal_waits_for_the_delivery_of_its_output` in `crates/shard`.

**Cost.** A large reveal runs at the speed of its deliveries. While a destination is unavailable and the outbox is full, the shard's other reveals wait too.

# An old copy lost a metric, and no relayed report counted

**Found by** an independent, model-run test of restored disks.

**Symptom.** A node returned from a copy that preceded `metrics apply`, and its witness returned empty. The relays confirmed uploads, but every batch of every metric got 503, and no epoch closed.
`status` blamed the network, and did not list `metrics_lost`.

**Cause.** A batch waits for a collector with the relay's revision of the metrics. The leader took a higher revision of its own generation as evidence only together with
[a higher metadata version](relays-after-a-rollback.md). But the restored history first commits its disk ID, the incident and the marks, so it passes the version of a short lost history.

**Fix.** The revision is evidence by itself. The leader commits the lost count, which raises `metrics_lost`, and marks the open epochs as for a lost version. The remedy says that all relayed reports wait.

This cannot be a false alarm. A relay has its revision from committed metadata, and a metric list never shrinks within a generation. A leader plans only after it has applied its whole log,
so if a later leader has registered the metric, the index of its proposal is already taken by a committed entry. A revision of a later generation is ignored.

**Not changed.** The batches still wait for `metrics apply`. A collector that opened them would discard the confirmed reports of the lost metric as junk.

**Tests.** `lost_metric_shows_a_rollback_whose_version_the_cluster_has_passed` in `crates/cluster/src/metadata/relays/tests.rs`, and `deposed_leader_reports_no_lost_metric` in the fault simulation.

**Cost.** No format changes. Below cluster version 4, the cause is raised without this mark.

//! Every cause that this release can report.
//!
//! To add one, add its entry here, and create it with [`Cause::new`] where the fact is known. The
//! metrics and the alerts need no change.

use super::{Cause, Severity};

/// How long a cause is listed.
#[derive(PartialEq)]
enum Lifetime {
    /// While a node observes it.
    Condition,
    /// From when a node first reports it until an operator acknowledges it, across restarts.
    Incident,
}

macro_rules! define_codes {
    ($($variant:ident = $name:literal, $severity:ident $lifetime:ident, $remedy:literal;)*) => {
        /// The kind of a [`Cause`]. Each variant is documented by its remedy.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum CauseCode {
            $(#[doc = $remedy] $variant,)*
        }

        impl CauseCode {
            fn get_definition(self) -> (&'static str, Severity, Lifetime, &'static str) {
                match self {
                    $(Self::$variant => ($name, Severity::$severity, Lifetime::$lifetime, $remedy),)*
                }
            }
        }
    };
}

define_codes! {
    NoQuorum = "no_quorum", Critical Condition,
        "Start the nodes that are down, with their disks, or repair the network between them. A slow \
         or full disk is not lost: relieve it, and keep its data. Only if most disks are lost for \
         good, or were restored from earlier copies, run `asterism recover`. If the cluster has \
         never run, stop each node and run `asterism bootstrap` for it.";
    StatusUnavailable = "status_unavailable", Critical Condition,
        "Ask another node. If this one does not recover within a minute, read its log.";
    NodeRemoved = "node_removed", Critical Condition,
        "Ask a member of the cluster. Stop this node and erase its data directory. Keep any \
         operator.archive.directory, which may have the only copy of expired results.";
    ShardUnavailable = "shard_unavailable", Critical Condition,
        "Start the nodes that hold the shard. A slow or full disk is not lost: relieve it, and keep \
         its data. Only if most replicas are lost or damaged for good, run `asterism recover`.";
    ResultsUnavailable = "results_unavailable", Critical Condition,
        "Start a node that holds the result files, or wait while the nodes restore them from the \
         report log. If that lacks them too, restore them from a backup, or give them up with \
         `asterism epoch force-close`.";
    EpochStopped = "epoch_stopped", Critical Condition,
        "Treat its counts as lower bounds. The next epoch takes reports again.";
    EpochRebuilding = "epoch_rebuilding", Critical Condition,
        "Wait. If the progress stops, check that the nodes reach the report log's store, and that \
         one has a collector.";
    NoCollector = "no_collector", Critical Condition,
        "Start a node with a collector, and wait until it has caught up.";
    NoRelay = "no_relay", Critical Condition,
        "Have the relay operator start two relays. If they run, their /healthz and their logs say \
         why they fail. Clients keep their reports meanwhile.";
    RelayEnvelopesLost = "relay_envelopes_lost", Critical Incident,
        "Treat the epoch's counts as lower bounds, and find out why the relays could not \
         deliver. Then run `asterism acknowledge relay_envelopes_lost`.";
    DrainOverdue = "drain_overdue", Critical Condition,
        "Have the relay operator start the relays with their disks. The close waits until they \
         have delivered their confirmed reports.";
    DrainTimedOut = "drain_timed_out", Critical Condition,
        "Have the relays started with their disks, or remove those whose disks are lost with \
         `asterism relay remove --force`. `asterism epoch force-close` gives up their reports.";
    RelayDeletionOverdue = "relay_deletion_overdue", Critical Condition,
        "Have the relay operator start the relay, which then deletes. Only if it can never start \
         again, remove it by force, and have its disk erased.";
    RecoveryNeeded = "recovery_needed", Critical Condition,
        "If these nodes were declared lost, stop them and erase their data directories. If they were \
         restored from old copies, start all of them and run `asterism recover`.";
    ReportLogForeign = "report_log_foreign", Critical Condition,
        "Give this cluster an empty directory or prefix in `[report_log]`. To continue the other \
         cluster instead, restore its cluster directory and run `asterism recover`.";
    ReportLogFailing = "report_log_failing", Critical Condition,
        "Repair the store, its credentials, the network or the node's `[report_log]`, or enlarge the \
         store if it is full. The relays keep their uploads meanwhile. If the store is lost for good, \
         run `asterism report-log set --replace-lost` with an empty one, restart each node in turn, \
         and run `asterism recover`.";
    FactsNotLogged = "facts_not_logged", Critical Condition,
        "Repair the store of the report log, or enlarge it if it is full. Delete an object only if the \
         message names it as damaged.";
    ReportLogUnreadable = "report_log_unreadable", Critical Condition,
        "Repair or restore the object in the store. If it is lost for good, give it up with \
         `asterism epoch force-close`, which marks the epoch, and keeps all other reports.";
    MetricsLost = "metrics_lost", Critical Condition,
        "Register them again with `asterism metrics apply`, before any other. If an old copy of a disk has lost them, \
         the reports of all metrics wait at the mixing relays until then.";
    DiskFull = "disk_full", Critical Condition,
        "Grow the volumes, add nodes, or run `asterism epoch expire`. A volume without free inodes \
         (`df -i`) is full too.";
    RandomnessUnavailable = "randomness_unavailable", Critical Condition,
        "Start a randomness replica. If one runs, `asterism randomness status` prints why it does \
         not serve.";
    RandomnessKeysDiffer = "randomness_keys_differ", Critical Condition,
        "Start a randomness replica that has the latest seed, and restore the connection between \
         the replicas. `asterism randomness status` shows the key of each.";
    RandomnessSeedOutdated = "randomness_seed_outdated", Critical Condition,
        "Start the randomness replicas that are down. If their state is lost, start them without \
         their data directories, and reseed.";
    RevealLag = "reveal_lag", Critical Condition,
        "Restore any unavailable shard. Otherwise add CPU or disk bandwidth to the nodes with a \
         backlog.";
    CloseOverdue = "close_overdue", Critical Condition,
        "Restore the majority of every shard of the epoch, as for `shard_unavailable`. If it is \
         incomplete and every shard has a leader, run `asterism epoch force-close`.";
    DeletionOverdue = "deletion_overdue", Critical Condition,
        "Start the node, which deletes before it serves. Otherwise run `asterism node remove`, \
         and once that has finished, erase the node's data directory.";
    ResultsDisputed = "results_disputed", Critical Condition,
        "Start every replica of the shard with its disk, so that a majority decides. An empty disk \
         copies the leader's state, right or wrong. So if all are up or a disk is lost, test the \
         nodes' hardware, and start a node without its data directory only while a tested one leads \
         the shard.";
    ResultDiverged = "result_diverged", Critical Incident,
        "The published results are the majority's. Test the node's memory and disk. Once `asterism \
         node check-stop` approves it, start it without its data directory. Then run \
         `asterism acknowledge result_diverged`.";
    CertificateExpired = "certificate_expired", Critical Condition,
        "Run `asterism certificates renew` before any node restarts. The node's connections outlast \
         its certificate, but new ones fail.";
    CurveDisagreement = "curve_disagreement", Critical Condition,
        "The node now uses the slower library. Test its processor and memory, report the defect \
         with its log, and restart it with ASTERISM_CURVE_BACKEND=library.";
    UndecodableData = "undecodable_data", Critical Incident,
        "Treat the epoch's counts as lower bounds, and report the defect with the nodes' logs. \
         Then run `asterism acknowledge undecodable_data`.";
    OldDiskVoted = "old_disk_voted", Critical Incident,
        "Treat the epochs' counts as lower bounds, and repeat the operator commands from that \
         time. Then run `asterism acknowledge old_disk_voted`.";
    WitnessMissing = "witness_missing", Critical Condition,
        "Start the named nodes with their disks, and repair the report log's store. If a node or \
         the store is lost for good, run `asterism recover`, which says what else it needs. It \
         marks only the epochs that the report log cannot prove complete.";
    DiskForeign = "disk_foreign", Critical Condition,
        "Stop the node that most others name, and start it with its own data directory or an empty \
         one.";
    RemovedNodeNotErased = "removed_node_not_erased", Warning Incident,
        "Copy any operator.archive.directory from the node, since it may have the only copy of expired \
         results. Then erase or destroy the node's disk, and run `asterism acknowledge \
         removed_node_not_erased`.";
    NodeDown = "node_down", Warning Condition,
        "Start the node, or replace it with `asterism node add` and `asterism node remove`.";
    NodeNotReady = "node_not_ready", Warning Condition,
        "Wait until it has caught up. If it makes no progress, read its log.";
    LinkBroken = "link_broken", Warning Condition,
        "Repair the network, the firewall or the MTU between these nodes. Stop no other node until \
         then, unless `asterism node check-stop` approves it.";
    DiskFailing = "disk_failing", Warning Condition,
        "Replace the disk, and copy any operator.archive.directory to the new one. While `no_quorum`, \
         `shard_unavailable` or `results_unavailable` is listed, keep the data directory, and copy it \
         too. Otherwise start the node without it.";
    CertificateUntrusted = "certificate_untrusted", Warning Condition,
        "Copy the current ca.pem and identity.pem to every node, and have the relay operator run \
         `asterism relay update` with the current gateways.json, and copy each relay's files. Restart \
         nothing until then: established connections work, but new ones fail.";
    OpenFileLimit = "open_file_limit", Warning Condition,
        "Raise the node's hard open-file limit (LimitNOFILE, `ulimit -Hn`, or the system's \
         fs.file-max), and restart it with its data directory. The disk needs no replacement.";
    DiskLow = "disk_low", Warning Condition,
        "Grow the volume, or run `asterism epoch expire`. A volume without free inodes (`df -i`) is \
         full too.";
    RedundancyReduced = "redundancy_reduced", Warning Condition,
        "Start or replace the nodes that are down. The others catch up by themselves; stop no \
         further node until then.";
    ZoneDependency = "zone_dependency", Warning Condition,
        "Start or add storage nodes in the other zones, three zones at least, or lower the \
         replication factor. The replicas then move by themselves.";
    IntakeRefused = "intake_refused", Warning Condition,
        "Clear the other causes. If there is none, add storage nodes. Clients retry meanwhile.";
    SigningKeyUnusable = "signing_key_unusable", Warning Condition,
        "Copy signing-key.toml to the node again. While no collector can sign, relays get no \
         configuration for new metrics and epochs.";
    SigningKeysDiffer = "signing_keys_differ", Warning Condition,
        "Copy the current signing-key.toml to every node. Until then relays alternate between the \
         collectors' configurations, and clients refuse those without their key.";
    RecoveryKeysDiffer = "recovery_keys_differ", Warning Condition,
        "Copy each node's current config.toml to its machine, and restart the nodes that still have \
         the former key. Start or remove those that are down.";
    RelaySilent = "relay_silent", Warning Condition,
        "Have the relay operator start or remove the relay. If it runs, its /healthz and its log \
         say why no collector accepts it.";
    RelayUnhealthy = "relay_unhealthy", Warning Condition,
        "Pass the message to the relay operator. Clients use the other relays meanwhile.";
    RelaySingleCopy = "relay_single_copy", Warning Condition,
        "Have the relay operator start the relays that are down, and stop no further one until \
         the copies are restored.";
    RelayZoneDependency = "relay_zone_dependency", Warning Condition,
        "Have the relay operator run relays in three zones at least, and restart each after \
         `asterism relay set-zones`. Copies from an earlier ring end once they are delivered.";
    RelayBacklog = "relay_backlog", Warning Condition,
        "Clear the other causes before the epoch closes. If there is none, add collectors, or \
         check the network from the relay.";
    RelaySpoolFilling = "relay_spool_filling", Warning Condition,
        "Clear any backlog. Otherwise have the relay operator grow the volume, or raise \
         relay.mixing.max_spool_mib.";
    RandomnessReplicaDown = "randomness_replica_down", Warning Condition,
        "Start the replica. If it runs, `asterism randomness status` prints why it does not serve.";
    RandomnessReplicaIsolated = "randomness_replica_isolated", Warning Condition,
        "Before the epoch ends, have the randomness operator start a peer of the replica, or repair \
         their network or replica.key. If no peer can return, run `asterism randomness confirm-epoch`.";
    RandomnessClockOffset = "randomness_clock_offset", Warning Condition,
        "Repair the time synchronization of whichever is wrong. Until then epochs may close late.";
    ClockOffset = "clock_offset", Warning Condition,
        "Repair the machine's time synchronization.";
    CloseAwaitsTime = "close_awaits_time", Warning Condition,
        "If the cluster time is wrong, correct the clocks. Otherwise run `asterism epoch \
         confirm-time --yes`.";
    VerdictMissing = "verdict_missing", Warning Condition,
        "Ask a storage node that is upgraded, or complete the upgrade.";
    ReportLogUnreachable = "report_log_unreachable", Warning Condition,
        "The store works for other nodes. Repair this node's network path or mount, its credentials \
         or its clock.";
    ResultsNotLogged = "results_not_logged", Warning Condition,
        "Wait while the nodes upload them, and start those that are down. Keep the nodes' disks and any \
         former store until then, because `asterism recover` could not restore these results.";
    ArchiveFailing = "archive_failing", Warning Condition,
        "Read the node's log, and repair its archive or its credentials. The epochs do not expire \
         meanwhile.";
    ReportLogMissing = "report_log_missing", Info Condition,
        "Give every node the same store with `asterism report-log set`, and restart each in turn. \
         The next epoch that is created is logged.";
    ReportLogGap = "report_log_gap", Info Condition,
        "Wait. The cause ends with the epoch, whose counts are exact unless it has to be rebuilt, or a \
         majority of the nodes restarts together.";
    ArchivePending = "archive_pending", Info Condition,
        "Wait. The epochs do not expire meanwhile.";
    UpgradePending = "upgrade_pending", Info Condition,
        "Upgrade the remaining nodes.";
    TimeUnconfirmed = "time_unconfirmed", Info Condition,
        "If the cluster time is wrong, correct the clocks. Otherwise it is confirmed by itself, \
         or at once by `asterism epoch confirm-time --yes`.";
    RelayFewSources = "relay_few_sources", Info Condition,
        "Values appear later until more clients upload. If there are enough, have the relay operator \
         check relay.rate_limit.client_address_header.";
    RelayZonesMissing = "relay_zones_missing", Info Condition,
        "Have the relay operator run `asterism relay set-zones`, and restart each relay in turn.";
    CollectorUnused = "collector_unused", Info Condition,
        "Send the file of `asterism relay export` to the relay operator, who applies it with \
         `asterism relay update` and copies each relay's files.";
    MetricExpiring = "metric_expiring", Info Condition,
        "An expired metric is retired for good. To keep one, postpone or remove its `expires` with \
         `asterism metrics apply`. `asterism metrics list` shows the dates and owners.";
    NodeDraining = "node_draining", Info Condition,
        "Do not stop it until it is no longer listed. The removal waits for every other node that \
         is down, so start or remove those too.";
    DeletionPending = "deletion_pending", Info Condition,
        "Start the node or the relay if it is down. It then deletes them.";
    ResultsIncomplete = "results_incomplete", Info Condition,
        "Treat the counts as lower bounds. `asterism export` needs --allow-incomplete.";
}

impl CauseCode {
    /// Returns the stable name in JSON, in Prometheus labels and on the command line.
    pub fn as_str(self) -> &'static str {
        self.get_definition().0
    }
}

impl Cause {
    /// `message` is a sentence without its period. It names no node or epoch, so that the reports
    /// of several nodes merge: pass those to [`Self::with_nodes`] and [`Self::with_epochs`].
    pub fn new(code: CauseCode, message: impl Into<String>) -> Self {
        let (name, severity, lifetime, remedy) = code.get_definition();
        Self {
            code: name.to_owned(),
            severity,
            message: message.into(),
            remedy: remedy.to_owned(),
            nodes: Vec::new(),
            epochs: Vec::new(),
            is_incident: lifetime == Lifetime::Incident,
        }
    }
}

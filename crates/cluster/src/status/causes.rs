//! This node's part of the health verdict: the causes that only it can observe.

use asterism_cluster_api::{COLLECTOR_SERVICE, Cause, CauseCode, ClusterStatus, Health};

use super::Inspector;
use crate::ids::{DiskId, LogPositions, RaftGroupId};
use crate::metadata::{
    HealthReport, Metadata, ObserverState, compute_status, create_no_quorum_cause,
};
use crate::resource_budget::DiskUse;
use crate::store_calls::StoreContinuation;

const MAX_PIPELINE_LAG_MS: u64 = 120_000;
/// A request to the store that succeeds within this time of its first failure raises no cause.
const STORE_FAILURE_DELAY_MS: u64 = 3000;

impl Inspector<'_> {
    pub fn compute_local_status(&self) -> Option<ClusterStatus> {
        // A removed node gets no reports, so its view would be wrong.
        let metadata = self
            .sync
            .metadata()
            .filter(|_| !self.sync.is_removed(self.node_id()))?;
        Some(compute_status(
            metadata,
            &self.collect_observations(metadata, &self.create_report()),
            &self.create_observer_state(metadata),
        ))
    }

    pub fn create_health_report(&self) -> HealthReport {
        let services = self.health.service_causes();
        let own_causes = self
            .list_intake_causes()
            .into_iter()
            .chain(self.randomness.list_causes(self.context, self.sync))
            .chain(self.facts.find_cause())
            .chain(self.facts.find_key_cause())
            .chain(self.facts.find_result_cause())
            .chain(self.find_store_cause())
            .chain(services.values().flatten().cloned())
            .map(|cause| cause.with_nodes([self.node_id()]));
        HealthReport {
            causes: own_causes
                .chain(self.find_broken_links())
                .chain(self.list_shard_causes())
                .chain(self.results.list_unreadable_causes())
                .chain(self.replayer.list_causes(self.sync))
                .chain(
                    self.sync
                        .metadata()
                        .into_iter()
                        .flat_map(|metadata| self.log_writer.list_causes(self.context, metadata)),
                )
                .chain(self.results.list_divergence_causes(self.node_id()))
                .chain(self.rollback.list_causes(&self.state.current, self.sync))
                .chain(self.health.relays().list_causes())
                .collect(),
            has_collector: services.contains_key(COLLECTOR_SERVICE),
            key_prefixes: self.health.get_key_prefixes(self.now_ms()),
            recovery_public_key: self.context.config.recovery_public_key,
            is_starting: !self.sync.is_ready(),
            is_stop_announced: Some(self.health.is_stop_announced(self.now_ms())),
            scrub: Some(self.scrubber.requests.get_status()),
            relays: self.health.relays().create_observations(
                self.sync.metadata().map(AsRef::as_ref),
                self.context.config.expect_relays,
                self.now_ms(),
            ),
        }
    }

    /// Lists why this node refuses reports, or has stopped storing them.
    fn list_intake_causes(&self) -> Vec<Cause> {
        let mut causes = Vec::new();
        let mut add_cause = |code, message: &str| causes.push(Cause::new(code, message));
        if !self.sync.is_ready() {
            add_cause(
                CauseCode::NodeNotReady,
                "A node is catching up, and refuses requests until then",
            );
        }
        if !self.disk.has_space(DiskUse::Reports, 0) && self.disk.is_cluster_full() {
            add_cause(
                CauseCode::DiskFull,
                "Reports are refused, because a shard has no majority of replicas whose free \
                 space is above disk_reserve_mib, after twice the size of the published rows, of \
                 the large sealed groups, and of what a rebuild has yet to replay",
            );
        } else if self.disk.is_low() {
            add_cause(
                CauseCode::DiskLow,
                "Free space is below disk_reserve_mib, after twice the size of the published rows, \
                 so the node's shard replicas are paused",
            );
        }
        if self.disk.lacks_descriptors(self.now_ms()) {
            add_cause(
                CauseCode::OpenFileLimit,
                "Disk operations keep failing, because too many files are open",
            );
        }
        if let Some(reason) = self.get_backpressure() {
            add_cause(
                CauseCode::IntakeRefused,
                &format!("A collector refuses reports: {reason}"),
            );
        }
        causes
    }

    /// Returns why this node's requests to the report log's store keep waiting, if they do.
    fn find_store_cause(&self) -> Option<Cause> {
        let calls = &self.context.store_calls;
        if !self.context.has_report_log {
            let is_enabled = self.sync.metadata()?.facts.is_enabled;
            let is_leader = self.find_leader(RaftGroupId::Metadata) == Some(self.node_id());
            let message = "The metadata is not logged, and no logged epoch closes: the metadata \
                           leader has no [report_log]; restore that section in its config.toml";
            return (is_enabled && is_leader)
                .then(|| Cause::new(CauseCode::FactsNotLogged, message));
        }
        let failure = (calls.access.get_failure())
            .or_else(|| calls.find_failure(StoreContinuation::needs_cause))
            .filter(|own| self.now_ms() >= own.since_ms + STORE_FAILURE_DELAY_MS)
            .filter(|_| !calls.owner_check.is_foreign())?;
        let (code, subject) = match calls.access.is_isolated() {
            true => (
                CauseCode::ReportLogUnreachable,
                "A node cannot use the report log's store, so it refuses reports and leaves its \
                 work to the nodes that can",
            ),
            false => (
                CauseCode::ReportLogFailing,
                "Requests to the report log's store keep failing, so reports are refused and no \
                 epoch closes",
            ),
        };
        Some(Cause::new(code, format!("{subject}: {}", failure.message)))
    }

    /// Names this node and the peers whose pings arrive only through a third node.
    fn find_broken_links(&self) -> Option<Cause> {
        let mut peers = self.peers.list_unreachable_peers(self.now_ms());
        peers.retain(|&node| self.peers.is_up(node, self.now_ms()));
        let message = "Nodes that are up reach each other only through a third node";
        (!peers.is_empty()).then(|| {
            let nodes = peers.into_iter().chain([self.node_id()]);
            Cause::new(CauseCode::LinkBroken, message).with_nodes(nodes)
        })
    }

    /// Lists the causes that concern a shard as a whole, and so name no node.
    fn list_shard_causes(&self) -> Vec<Cause> {
        let mut causes = Vec::new();
        for (group, replica) in self.replicas.iter() {
            let mut add_cause = |code, message: &str| {
                let cause = Cause::new(code, message).with_epochs(group.epoch());
                if !causes.contains(&cause) {
                    causes.push(cause);
                }
            };
            let record = (self.sync.metadata().zip(group.epoch()))
                .and_then(|(metadata, epoch)| metadata.epochs.get(&epoch));
            // Input from a lost branch names unknown rows. The rebuild then repairs that.
            if replica.has_skipped_data()
                && !record.is_some_and(|record| replica.may_be_rebuilt(record))
            {
                add_cause(
                    CauseCode::UndecodableData,
                    "A shard could not decode committed data and skipped it, so acknowledged \
                     reports may be missing from the counts",
                );
            }
            if replica.is_leader()
                && replica.get_channel_lag_ms(self.now_ms()) > MAX_PIPELINE_LAG_MS
            {
                add_cause(
                    CauseCode::RevealLag,
                    "Acknowledged reports have waited more than 2 minutes to be counted",
                );
            }
        }
        causes
    }

    /// Returns the verdict of a node that cannot compute a status.
    pub fn explain_missing_status(&self) -> Health {
        let peers = self.peers.addresses().keys();
        let up_peers = peers.filter(|&&node| self.peers.is_up(node, self.now_ms()));
        let cause = if self.sync.is_removed(self.node_id()) {
            Cause::new(CauseCode::NodeRemoved, "This node is no longer a member")
        } else if self.find_leader(RaftGroupId::Metadata).is_none() {
            let node_count = self.peers.addresses().len() + 1;
            (self.find_erased_majority(node_count))
                .unwrap_or_else(|| create_no_quorum_cause(up_peers.count() + 1, node_count))
        } else if self.find_store_cause().is_some() || self.facts.is_log_awaited() {
            Cause::new(
                CauseCode::WitnessMissing,
                "Nodes that have restarted together serve nothing until they have read the report \
                 log, because only it can show whether their disks are old copies",
            )
        } else {
            Cause::new(
                CauseCode::StatusUnavailable,
                "This node is starting and has not read the metadata yet",
            )
        };
        let mut own_causes = self.create_health_report().causes;
        own_causes.retain(|cause| !cause.has_code(CauseCode::NodeNotReady));
        Health::from_causes([cause].into_iter().chain(own_causes))
    }

    /// Returns the cause `no_quorum` with its own remedy if a majority is up with empty disks, because
    /// starting further nodes cannot help then.
    fn find_erased_majority(&self, node_count: usize) -> Option<Cause> {
        let is_empty = |disk_id, positions: &LogPositions| {
            disk_id != DiskId::INITIAL && positions.values().all(|&position| position == 0)
        };
        let pings = (self.peers.addresses().keys())
            .filter_map(|&node| self.peers.get_ping(node, self.now_ms()));
        let empty_peers = pings.filter(|(ping, _)| {
            let has_no_metadata =
                (ping.report.as_ref()).is_some_and(|report| report.metadata_version == 0);
            has_no_metadata && is_empty(ping.disk_id, &ping.boot_positions)
        });
        let is_own_empty = is_empty(self.state.current.disk_id, self.rollback.boot_positions());
        let empty_count = empty_peers.count() + usize::from(is_own_empty);
        let message = format!(
            "The metadata group has no majority, because {empty_count} of {node_count} nodes have empty disks"
        );
        let remedy = "Run `asterism recover` if those disks are lost. If they are only not mounted, restart the \
                      nodes with them. If the cluster has never run, stop each node and run `asterism bootstrap` for it.";
        (is_own_empty && empty_count > node_count / 2).then(|| Cause {
            remedy: remedy.into(),
            ..Cause::new(CauseCode::NoQuorum, message)
        })
    }

    fn create_observer_state(&self, metadata: &Metadata) -> ObserverState {
        let now_ms = self.now_ms();
        let report_ages = metadata.members.keys().filter_map(|&node| {
            let time_ms = match node == self.node_id() {
                true => now_ms,
                false => self.peers.get_last_ping(node)?.1,
            };
            Some((node, now_ms - time_ms))
        });
        // The peer table learns of a leadership that this node has lost only at the next poll.
        let lost_groups = self.replicas.iter().filter_map(|(&group, replica)| {
            let was_leader = self.peers.find_leader(group, now_ms) == Some(self.node_id());
            (was_leader && !replica.is_leader()).then_some(group)
        });
        ObserverState {
            electing_groups: self
                .health
                .iterate_electing_groups(metadata, self.peers, now_ms)
                .chain(lost_groups)
                .collect(),
            observer: self.node_id(),
            unix_ms: self.context.now.unix_ms,
            report_ages_ms: report_ages.collect(),
            settling_epochs: self.health.iterate_settling_epochs(now_ms).collect(),
        }
    }
}

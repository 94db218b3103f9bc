//! What this node tells the others, and what it concludes from their reports.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{AdminCommand, EpochState, NodeId};
use asterism_protocol::Epoch;
use asterism_shard::ShardId;
use asterism_storage::FormatVersion;
use rand::rngs::StdRng;

use super::Inspector;
use crate::ids::RaftGroupId;
use crate::message::Ping;
use crate::metadata::{
    BalanceLimits, Balancer, Change, ClusterTime, Metadata, NodeObservation, NodeReport,
    Observations, ShardLoad, plan_changes,
};
use crate::recovery::NodeSurvey;
use crate::tuning::MIB;
use crate::version::Versioned;

impl Inspector<'_> {
    /// Returns the ping for each of `receivers`, without the part that concerns rollbacks.
    pub fn create_pings(&self, receivers: BTreeSet<NodeId>) -> Vec<(NodeId, Box<Ping>)> {
        let state = &self.state.current;
        let report = self.create_report();
        let template = Ping {
            disk_id: state.disk_id,
            boot_positions: self.rollback.boot_positions().clone(),
            tombstone: state.tombstone.clone(),
            rollback_check: None,
            address: state.addresses.get(&self.node_id()).cloned(),
            unix_ms: self.context.now.unix_ms,
            confirmed_ms: self.clock.get_confirmed_ms(),
            is_disk_low: self.disk.is_low(),
            disk_scarcity: self.disk.get_local_scarcity(),
            space: self.disk.create_ping(),
            replaceable_sizes_bytes: BTreeMap::new(),
            needs_low_voter: self.disk.needs_low_voter(),
            complete_results_version: self.results.get_complete_version(self.sync),
            replica_progress: self
                .replicas
                .describe_progress(self.now_ms(), self.disk.get_spare_bytes()),
            unreachable_peers: self.peers.list_unreachable_peers(self.now_ms()),
            led_groups: self.replicas.list_led_groups(),
            generations: self.replicas.list_generations(),
            link_penalty: self.peers.link_penalty(),
            store: (self.context.store_calls.access).create_ping(self.now_ms()),
            store_location: None,
            report: None,
            rollback: Default::default(),
        };
        let metadata_leader = self.find_leader(RaftGroupId::Metadata);
        let pings = receivers.into_iter().map(|node| {
            let rollback_check = self.peers.get_rollback_check(node).map(|(_, check)| check);
            let is_observer = metadata_leader.is_none_or(|leader| leader == node)
                || self
                    .sync
                    .metadata()
                    .is_some_and(|metadata| metadata.placement.contains(node));
            let ping = Ping {
                rollback_check,
                report: is_observer.then(|| report.clone()),
                replaceable_sizes_bytes: (self.replicas).list_replaceable_sizes(
                    self.context,
                    self.peers,
                    self.disk,
                    node,
                ),
                ..template.clone()
            };
            (node, Box::new(ping))
        });
        pings.collect()
    }

    pub fn create_survey(&self, key_counts: &BTreeMap<(Epoch, ShardId), u64>) -> NodeSurvey {
        let state = &self.state.current;
        let replicas = state.replicas.keys().map(|&group| {
            let replica = self.replicas.get(&group);
            (group, replica.and_then(|replica| replica.create_survey()))
        });
        NodeSurvey {
            disk_id: state.disk_id,
            unix_ms: self.context.now.unix_ms,
            metadata: self.sync.metadata().cloned(),
            stored_members: (
                state.bootstrapped_version,
                state.addresses.keys().copied().collect(),
            ),
            tombstone: state.tombstone.clone(),
            replicas: replicas.collect(),
            results: self.results.iterate_stored().collect(),
            unlogged_results: self.results.list_unlogged_results(),
            key_counts: key_counts.clone(),
            awaited_nodes: self.rollback.list_witnesses(),
            waiting_groups: self.rollback.awaited_nodes().keys().copied().collect(),
            unreadable_epochs: self.replayer.list_unreadable_epochs(),
            version: Some(FormatVersion::CURRENT),
            is_store_empty: (self.context.store_calls.owner_check.is_empty())
                .or((!self.context.has_report_log).then_some(false)),
            stored_metadata: (self.state.metadata_copy.metadata())
                .filter(|_| self.sync.metadata().is_none())
                .cloned(),
        }
    }

    pub fn create_report(&self) -> NodeReport {
        let get_placement = |group| self.sync.metadata()?.get_placement(group);
        let is_up = |node| self.peers.is_up(node, self.now_ms());
        let leaders = self
            .replicas
            .iter()
            .filter(|(_, replica)| replica.is_leader());
        let tombstone = self
            .sync
            .metadata()
            .map(|metadata| metadata.get_tombstone())
            .unwrap_or_default();
        NodeReport {
            metadata_version: self.sync.get_version(),
            led_groups: leaders
                .map(|(&group, replica)| {
                    let mut report = replica
                        .consensus
                        .describe_group(get_placement(group), is_up);
                    report.is_check_pending = replica.is_history_check_pending();
                    (group, report)
                })
                .collect(),
            randomness: self.randomness.create_report(self.context, self.sync),
            named_randomness: self
                .randomness
                .create_named_reports(self.context, self.sync),
            new_results: self.results.new_results().clone(),
            missing_results: self.results.missing_results().clone(),
            tombstone,
            stored_epochs: (self
                .deleter
                .list_stored_epochs(self.state, self.sync)
                .into_iter())
            .chain(self.log_writer.iterate_stored_epochs(self.sync))
            .collect(),
            unlogged_epochs: self.log_writer.list_unlogged_epochs(),
            stream_lengths: self.sync.metadata().map_or_else(BTreeMap::new, |metadata| {
                crate::rebuild::list_unrecorded_lengths(metadata, self.replicas, self.log_writer)
            }),
            confirmed_ms: self.clock.get_confirmed_ms(),
            disk_failure_ms: self.disk.get_failure_duration_ms(self.now_ms()),
            has_paused_shards: self.disk.should_pause_shards(),
            available_disk_bytes: self.disk.available_bytes(),
            backlog_bytes: self
                .replicas
                .values()
                .map(|replica| replica.get_backlog_bytes())
                .sum(),
            replica_count: self
                .replicas
                .keys()
                .filter_map(|group| group.epoch())
                .count() as u32,
            health: self.create_health_report(),
            erased_epochs: self.state.current.erased_epochs.clone(),
            leaderless_shards: self.list_leaderless_shards(),
            shard_loads: self.list_shard_loads(),
        }
    }

    fn list_shard_loads(&self) -> BTreeMap<RaftGroupId, ShardLoad> {
        let leaders = self.replicas.values().filter(|replica| replica.is_leader());
        let loads = leaders.filter_map(|replica| {
            let record = self.sync.metadata()?.epochs.get(&replica.group.epoch()?)?;
            (record.state == EpochState::Open).then_some((replica.group, replica.load))
        });
        loads.collect()
    }

    /// Omits a replica that is starting, and so does not know whether it is a voter.
    fn list_leaderless_shards(&self) -> BTreeMap<RaftGroupId, Option<usize>> {
        let shards = self
            .health
            .iterate_leaderless_groups(self.now_ms())
            .filter_map(|group| {
                group.epoch()?;
                let placement = self.sync.metadata()?.get_placement(group)?;
                if !self.state.current.replicas.contains_key(&group) {
                    return placement
                        .retiring
                        .contains(&self.node_id())
                        .then_some((group, None));
                }
                let replica = self.replicas.get(&group).filter(|own| own.is_active())?;
                let voters = replica.voters();
                let is_voter = voters.contains(&replica.id) && !self.rollback.has_forked(group);
                Some((group, is_voter.then_some(voters.len())))
            });
        shards.collect()
    }

    pub fn collect_observations<'a>(
        &'a self,
        metadata: &Metadata,
        own_report: &'a NodeReport,
    ) -> Observations<'a> {
        let now_ms = self.now_ms();
        let time = self.compute_cluster_time(metadata);
        let mut observations = Observations {
            time,
            logged_metadata: self.facts.get_logged_metadata(),
            is_log_unproven: !self.facts.is_log_proven(),
            checked_generations: self.replayer.list_checked_generations(),
            ..Observations::default()
        };
        let rebuild_delay_ms = self.context.config.rebuild_delay_s.saturating_mul(1000);
        for &node in metadata.members.keys() {
            let observation = if node == self.node_id() {
                let (disk_id, unix_ms) = (self.state.current.disk_id, self.context.now.unix_ms);
                NodeObservation {
                    disk_id,
                    unix_ms,
                    report: Some(own_report),
                }
            } else if let Some((ping, age_ms)) = self.peers.get_ping(node, now_ms) {
                let unix_ms = ping.unix_ms.saturating_add(age_ms);
                NodeObservation {
                    disk_id: ping.disk_id,
                    unix_ms,
                    report: ping.report.as_ref(),
                }
            } else {
                // Silence counts only while this node leads and hears a majority; otherwise it
                // may be the one that is cut off.
                let silent_ms = now_ms
                    - self
                        .peers
                        .get_last_ping_ms(node)
                        .max(self.controller.leader_since_ms());
                if time.is_some() && silent_ms >= rebuild_delay_ms {
                    observations.lost_nodes.insert(node);
                }
                continue;
            };
            if observation.report.and_then(|report| report.disk_failure_ms)
                >= Some(rebuild_delay_ms)
            {
                observations.lost_nodes.insert(node);
            }
            observations.nodes.insert(node, observation);
            observations
                .versions
                .insert(node, self.peers.get_version(node));
        }
        observations
    }

    /// Returns what the leader of the metadata group proposes for its state `metadata`.
    pub fn plan_changes(
        &self,
        metadata: &Metadata,
        balancer: &mut Balancer,
        rng: &mut StdRng,
    ) -> Vec<Change> {
        let report = self.create_report();
        let observations = self.collect_observations(metadata, &report);
        let changes = plan_changes(metadata, &observations, rng);
        if !changes.is_empty() {
            return changes;
        }
        let limits = BalanceLimits {
            min_sample_bytes: self.context.tuning.backlog_limit_bytes,
            min_free_bytes: (self.context.config.disk_reserve_mib).saturating_mul(2 * MIB),
        };
        balancer.plan_changes(metadata, &observations, limits, self.now_ms())
    }

    /// Returns the times that fresh readings of a majority of the metadata group have reached.
    pub fn compute_cluster_time(&self, metadata: &Metadata) -> Option<ClusterTime> {
        let read_clock = |&node| match self.peers.get_ping(node, self.now_ms()) {
            Some((ping, age_ms)) => {
                let confirmed_ms = (ping.report.as_ref())
                    .map_or(ping.confirmed_ms, |report| report.confirmed_ms)
                    .saturating_add(age_ms);
                Some((ping.unix_ms.saturating_add(age_ms), confirmed_ms))
            }
            None => (node == self.node_id())
                .then(|| (self.context.now.unix_ms, self.clock.get_confirmed_ms())),
        };
        let (voters, retiring) = (&metadata.placement.replicas, &metadata.placement.retiring);
        let mut readings = Vec::from_iter(voters.iter().filter_map(read_clock));
        // A retiring node keeps voting while the others have no majority.
        if readings.len() <= voters.len() / 2 {
            readings.extend(retiring.iter().filter_map(read_clock));
        }
        // The randomness service replaces one missing clock, but never completes a majority.
        if (voters.len() / 2 + 1..voters.len()).contains(&readings.len()) {
            let service_ms = self.randomness.read_service_time(self.peers, self.now_ms());
            readings.extend(service_ms.zip(service_ms));
        }
        let select_majority = |mut readings: Vec<u64>| {
            readings.sort_unstable();
            readings.into_iter().nth_back(voters.len() / 2)
        };
        let (wall_readings, confirmed_readings) = readings.into_iter().unzip();
        let wall_ms = select_majority(wall_readings)?;
        Some(ClusterTime {
            wall_ms,
            // The first time of a cluster closes nothing, and starts the nodes' estimates.
            confirmed_ms: match metadata.has_time() {
                false => wall_ms,
                true => select_majority(confirmed_readings)?,
            },
        })
    }

    /// Checks the conditions of `command` that depend on observations, which the log lacks.
    pub fn check_command(&self, command: &AdminCommand) -> Result<(), String> {
        if !command.is_supported_by(self.state.current.cluster_version) {
            return Err(format!(
                "the cluster version is {}, expected {} for this command; upgrade or remove the \
                 remaining nodes first",
                self.state.current.cluster_version,
                FormatVersion::CURRENT
            ));
        }
        match *command {
            AdminCommand::ConfirmTime(unix_ms) => {
                let metadata = self.sync.metadata();
                let time = metadata.and_then(|metadata| self.compute_cluster_time(metadata));
                let wall_ms = time.ok_or("the clocks of a majority are unknown")?.wall_ms;
                if unix_ms > wall_ms {
                    return Err(format!(
                        "unix_ms is {unix_ms}, expected at most the cluster time {wall_ms}"
                    ));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

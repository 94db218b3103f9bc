//! The checks on closing and deletion, and on the final state after all faults have ended.

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;

use asterism_cluster::Event;
use asterism_cluster_api::{
    Availability, Cause, CauseCode, ClusterStatus, ClusterView, EpochState, EpochVector,
    GroupStatus, ReadError, Severity, find_zone_tolerant_count,
};
use asterism_protocol::Epoch;
use asterism_shard::{ShardCounters, ShardId, ShardQuery, ShardResponse};
use asterism_storage::{Disk, MemoryDisk};

use crate::model::{Rows, assert_at_least};
use crate::readers::{create_rows_query, decode_rows};
use crate::scenario::DataLoss;
use crate::simulation::{ProcessId, Simulation};

const RECOVERY_TIMEOUT_MS: u64 = 180_000;
/// The metadata group's log and checkpoints stay below this size, however many epochs pass.
const MAX_METADATA_BYTES: u64 = 1 << 20;

fn list_stored_epochs(disk: &MemoryDisk) -> Vec<Epoch> {
    let names = disk
        .list_directory(Path::new("epochs"))
        .expect("listing never fails");
    names
        .iter()
        .map(|name| Epoch::new(name.parse().expect("the name is an epoch")))
        .collect()
}

impl Simulation {
    /// Checks a view at the moment that its node publishes it.
    pub fn check_view(&mut self, view: &ClusterView) {
        self.check_public_keys(view);
        self.check_epoch_keys(view);
        self.check_unlogged_marks(view);
        for (&epoch, record) in &view.epochs {
            if record.is_incomplete {
                self.record_double_losses();
            }
            let may_be_marked = self.may_mark_epoch(epoch);
            // The mark of an epoch that no node has created is a stopped record.
            let is_skipped = record.is_stopped
                && !self.scenario.has_report_log
                && (self.model.skipped_epochs.contains(&epoch)
                    || (self.hosts.values()).all(|host| !host.observed_epochs.contains(&epoch)));
            assert!(
                !self.model.is_log_complete
                    || (!record.is_stopped || is_skipped)
                        && (!record.is_incomplete || may_be_marked),
                "node {} shows epoch {epoch} as incomplete or stopped, although the report log is complete",
                view.node_id
            );
            if record.state == EpochState::Closed && self.model.closed_epochs.insert(epoch) {
                if is_skipped {
                    // It has no result files, so `verify_results` fails if it had a report.
                    self.model.skipped_epochs.insert(epoch);
                } else {
                    self.check_result_copies(epoch);
                }
                self.check_relay_close(view, epoch);
            }
        }
        let Some(host) = self.hosts.get_mut(&view.node_id) else {
            return;
        };
        let stored_epochs = list_stored_epochs(&host.disk);
        host.observed_epochs.extend(&stored_epochs);
        for (&epoch, record) in &view.epochs {
            let is_due = self.now_ms >= self.scenario.schedules().close_ms(epoch);
            assert!(
                record.state < EpochState::Closing || is_due,
                "P4: epoch {epoch} closes early"
            );
            let is_closed = record.state == EpochState::Closed;
            let is_deleted = is_closed && !stored_epochs.contains(&epoch);
            // A job from before the close may create the directory once, until the node confirms.
            let is_confirmed = host
                .process
                .as_ref()
                .is_some_and(|process| !process.node.may_store_epoch(epoch));
            if is_closed && is_confirmed || is_deleted && host.observed_epochs.contains(&epoch) {
                host.deleted_epochs.insert(epoch);
            }
            assert!(
                is_deleted || !host.deleted_epochs.contains(&epoch),
                "P4: node {} resurrected epoch {epoch}",
                view.node_id
            );
        }
    }

    /// A node whose disk was replaced during the close may have lost its copy since it reported it.
    fn check_result_copies(&self, epoch: Epoch) {
        let directory = Path::new("results").join(epoch.to_string());
        for shard in 0..self.scenario.shard_count {
            let prefix = format!("shard-{shard}-");
            let holders = self.hosts.values().filter(|host| {
                let names = host
                    .disk
                    .list_directory(&directory)
                    .expect("listing never fails");
                names.iter().any(|name| name.starts_with(&prefix))
                    || host.disk_replaced_ms >= Some(self.scenario.schedules().close_ms(epoch))
            });
            assert!(
                holders.count() > self.scenario.get_minority_size(),
                "epoch {epoch} closed before a majority had the results of shard {shard}"
            );
        }
    }

    pub fn verify_final_state(&mut self) {
        let last_epoch =
            EpochVector::from_iter(self.scenario.iterate_epochs(self.now_ms..=self.now_ms));
        self.run_until("every node is ready", RECOVERY_TIMEOUT_MS, |simulation| {
            simulation.faults.is_idle() && simulation.are_all_ready()
        });
        let may_lose_results = self.scenario.get_data_loss() == Some(DataLoss::NodeMajority)
            && !self.model.is_log_complete;
        let is_replicated =
            |group: &GroupStatus| group.healthy_replicas.len() == group.replicas.len();
        self.run_until(
            "every epoch is closed, deleted and replicated",
            RECOVERY_TIMEOUT_MS,
            |simulation| {
                simulation.fetch_status().is_some_and(|status| {
                    let mut ended = status
                        .epochs
                        .iter()
                        .filter(|epoch| epoch.epoch <= last_epoch);
                    (status.settings.iterate_entries(status.get_current_epochs()))
                        .all(|epoch| epoch > last_epoch)
                        && simulation.are_all_ready()
                        && is_replicated(&status.metadata)
                        && status
                            .epochs
                            .iter()
                            .filter(|epoch| {
                                !may_lose_results || epoch.availability != Availability::Lost
                            })
                            .filter(|epoch| !simulation.model.skipped_epochs.contains(&epoch.epoch))
                            .flat_map(|epoch| &epoch.shards)
                            .all(is_replicated)
                        && ended.all(|epoch| {
                            // A node that was removed while it was down never confirms.
                            let mut pending = epoch.pending_deletions.iter();
                            epoch.state == EpochState::Closed
                                && pending.all(|id| !simulation.hosts.contains_key(id))
                        })
                })
            },
        );
        self.verify_disks(last_epoch);
        if self.scenario.relays.is_some() {
            self.verify_relays(last_epoch);
        }

        let processes: Vec<_> = self
            .hosts
            .values()
            .filter_map(|host| Some(host.process.as_ref()?.id))
            .collect();
        for epoch in self.list_served_epochs(last_epoch) {
            let results: Vec<_> = processes
                .iter()
                .map(|&process| self.read_results(process, epoch))
                .collect();
            assert!(
                results.iter().all(|result| *result == results[0]),
                "nodes disagree on epoch {epoch}"
            );
            self.verify_results(epoch, &results[0].0, &results[0].1);
        }
        self.verify_health();
        self.verify_epoch_keys(last_epoch, RECOVERY_TIMEOUT_MS);
    }

    /// Lists the epochs of each schedule from that of its first report through `last_epoch`.
    pub fn list_served_epochs(&self, last_epoch: EpochVector) -> Vec<Epoch> {
        let epochs = self.scenario.schedules().iter().filter_map(|schedule| {
            let mut epochs = self
                .model
                .reports
                .iter()
                .map(|tracked| tracked.report.epoch);
            let first_epoch = epochs.find(|epoch| epoch.schedule_id() == schedule.id)?;
            Some(first_epoch.iterate_through(last_epoch.get(schedule.id)))
        });
        epochs.flatten().collect()
    }

    /// No fault leaves a cause behind, except for the disk of a removed node, and a real loss.
    /// `zone_dependency` remains if and only if replacements have left too few nodes in other zones.
    fn verify_health(&mut self) {
        let has_loss = self.summary.incomplete_epoch_count > 0;
        let may_have_forked = self.faults.may_have_forked;
        let restarts = self.faults.restarts.clone();
        let is_expected = |cause: &Cause| {
            cause.severity == Severity::Info
                || cause.has_code(CauseCode::RemovedNodeNotErased)
                || cause.has_code(CauseCode::ZoneDependency)
                || cause.has_code(CauseCode::OldDiskVoted)
                    && restarts.explains_incident(&cause.epochs)
                || may_have_forked
                    && cause.has_code(CauseCode::OldDiskVoted)
                    && cause.epochs.is_empty()
                || has_loss && cause.has_code(CauseCode::RelayEnvelopesLost)
        };
        self.run_until("no cause remains", RECOVERY_TIMEOUT_MS, |simulation| {
            let status = simulation.fetch_status();
            status.is_some_and(|status| {
                let replica_count = status.settings.replication_factor.map_or(3, usize::from);
                let nodes = status.nodes.iter().filter(|node| node.member.is_storage);
                let zones = Vec::from_iter(nodes.map(|node| node.member.zone.as_str()));
                let depends_on_zone = zones.iter().any(|&zone| zone != zones[0])
                    && find_zone_tolerant_count(zones, replica_count) != Some(replica_count);
                status.health.causes.iter().all(is_expected)
                    && status
                        .health
                        .find_cause(CauseCode::ZoneDependency)
                        .is_some()
                        == depends_on_zone
            })
        });
        self.run_until(
            "every listener is healthy",
            RECOVERY_TIMEOUT_MS,
            |simulation| simulation.hosts.keys().all(|&id| simulation.is_healthy(id)),
        );
    }

    fn verify_disks(&self, last_epoch: EpochVector) {
        for (id, host) in &self.hosts {
            let stored_epochs = list_stored_epochs(&host.disk);
            assert!(
                stored_epochs.iter().all(|&epoch| epoch > last_epoch),
                "P4: node {id} keeps {stored_epochs:?}"
            );
            let paths = host
                .disk
                .list_files(Path::new("metadata"))
                .expect("listing never fails");
            let sizes = paths
                .iter()
                .flat_map(|path| host.disk.open_file(path)?.get_size());
            assert!(
                sizes.sum::<u64>() < MAX_METADATA_BYTES,
                "node {id} leaks metadata files"
            );
            self.check_repair_count(*id);
            let gauges = host
                .process
                .as_ref()
                .expect("every node is ready")
                .node
                .collect_gauges();
            let replica_limit =
                1 + (stored_epochs.len() + 1) * usize::from(self.scenario.shard_count);
            assert!(
                gauges.replica_count <= replica_limit,
                "node {id} leaks replicas"
            );
        }
    }

    fn verify_results(&mut self, epoch: Epoch, counters: &ShardCounters, rows: &Rows) {
        let is_marked = self.model.stopped_epochs.contains(&epoch);
        let (acknowledged_count, lower) = self.model.compute_rows(epoch, |tracked| {
            tracked.acknowledged_ms.is_some() && !(is_marked && self.model.may_be_lost(tracked))
        });
        let (unrefused_count, upper) = self
            .model
            .compute_rows(epoch, |tracked| tracked.unrefused_attempt_count > 0);
        assert_at_least(&upper, rows, "P1: a refused or repeated report is counted");
        assert_at_least(rows, &lower, "P1: an acknowledged report is not counted");
        let expected = acknowledged_count..=unrefused_count;
        assert!(
            expected.contains(&counters.accepted),
            "P1: accepted is {}, expected {expected:?}",
            counters.accepted
        );
        if is_marked && self.model.node_loss_ms.is_some() && !self.model.is_log_complete {
            // A recovery may have frozen the epoch, with reports between two shards.
            return;
        }
        assert_eq!(
            (counters.counted + counters.sealed, counters.invalid),
            (counters.accepted, 0)
        );
        assert_eq!(counters.malformed_messages, 0);
        for (_, observed) in self
            .model
            .observed_rows
            .range((epoch, ShardId(0))..=(epoch, ShardId(u16::MAX)))
        {
            assert_at_least(
                rows,
                observed,
                "P3: a final count is lower than an earlier read",
            );
        }
        self.summary.acknowledged_count += acknowledged_count as usize;
        self.summary.row_count += rows.len();
        self.summary.epoch_count += 1;
    }

    pub fn read_results(&mut self, process: ProcessId, epoch: Epoch) -> (ShardCounters, Rows) {
        let (mut counters, mut rows) = (ShardCounters::default(), Rows::new());
        for shard in (0..self.scenario.shard_count).map(ShardId) {
            for query in [ShardQuery::Counters, create_rows_query()] {
                match self.wait_for_reply(|simulation, reply| {
                    simulation.read_shard(process, (epoch, shard), query, |_, result| reply(result))
                }) {
                    Some(Ok(ShardResponse::Counters(shard_counters))) => counters += shard_counters,
                    Some(Ok(ShardResponse::Rows(page))) => rows.extend(decode_rows(&page)),
                    // The cluster was down for the whole epoch, so it has acknowledged nothing.
                    Some(Err(ReadError::UnknownEpoch(_))) => {}
                    other => {
                        panic!("shard {shard} of closed epoch {epoch} is unreadable: {other:?}")
                    }
                }
            }
        }
        (counters, rows)
    }

    /// Passes the status to `handler` later, if a node answers.
    pub fn request_status(&mut self, handler: impl FnOnce(&mut Self, ClusterStatus) + 'static) {
        let reply = self.create_reply(|simulation, result| {
            if let Ok(status) = result {
                handler(simulation, status);
            }
        });
        if let Some(process) = self.select_ready_process() {
            self.schedule_input(process, 0, Event::FetchStatus(Box::new(reply)));
        }
    }

    pub fn fetch_status(&mut self) -> Option<ClusterStatus> {
        let process = self.select_ready_process()?;
        self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::FetchStatus(reply))
        })?
        .ok()
    }

    pub fn wait_for_reply<T: 'static>(
        &mut self,
        start_request: impl FnOnce(&mut Self, Box<dyn FnOnce(T)>),
    ) -> Option<T> {
        let reply = Rc::new(Cell::new(None));
        let sender = reply.clone();
        start_request(self, Box::new(move |value| sender.set(Some(value))));
        (0..20_000).find_map(|_| {
            self.run_for(1);
            reply.take()
        })
    }
}

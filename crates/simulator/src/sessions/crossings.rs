//! When the values of a fleet reach their threshold, according to the schedule of its sessions.
//!
//! A partition does not see the receipts of the others, but it can compute when their sessions are
//! due. No receipt precedes that time, so a reveal lag from it is an upper bound.

use std::collections::BTreeMap;
use std::time::Duration;

use asterism_protocol::Epoch;
use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::fleet::Fleet;
use crate::Partition;
use crate::reveal_lag::Crossing;
use crate::workload::{Prefix, REPORTS_PER_SESSION, Workload};

/// Each metric costs a pass over all clients of the fleet.
const MAX_METRIC_COUNT: usize = 4;

/// At most one crossing for each second of the run, by the time from its start.
#[derive(Default)]
pub(super) struct CrossingSchedule(Vec<(Duration, Epoch, Prefix)>);

impl CrossingSchedule {
    pub fn compute(fleet: &Fleet) -> Self {
        let (workload, partition) = (&fleet.workload, fleet.options.partition);
        let metric_indexes = partition.list_metrics(workload.schema.metrics.len());
        let mut crossings = BTreeMap::new();
        for metric_index in metric_indexes.take(MAX_METRIC_COUNT) {
            let schedule_index = workload.schema.get_schedule_index(metric_index);
            let epoch = fleet.periods[0].epochs[schedule_index].epoch;
            for (prefix, position) in list_crossings(workload, metric_index, partition.count) {
                let offset = fleet.get_due_offset(position);
                crossings.insert(offset.as_secs(), (offset, epoch, prefix));
            }
        }
        Self(crossings.into_values().collect())
    }

    /// Sends each crossing at its time.
    pub async fn send_crossings(self, start_time: Instant, sender: mpsc::Sender<Crossing>) {
        for (offset, epoch, prefix) in self.0 {
            let time = start_time + offset;
            sleep_until(time).await;
            _ = sender.try_send(Crossing {
                epoch,
                prefix,
                time,
            });
        }
    }
}

/// Returns the prefixes of a metric that reach its threshold, each with the position of the session
/// that completes it. All partitions start their sessions of one position together.
fn list_crossings(
    workload: &Workload,
    metric_index: usize,
    partition_count: u16,
) -> impl Iterator<Item = (Prefix, u64)> {
    let (schema, client_count) = (workload.schema, workload.client_count);
    let mut positions = HashMap::<Prefix, Vec<u64>>::default();
    let (mut reports, mut shared_prefixes) = (Vec::new(), Vec::new());
    for index in 0..partition_count {
        let count = partition_count;
        let clients = Partition { index, count }.get_clients(client_count);
        for client in clients.clone() {
            workload.list_reports(client, metric_index, &mut reports);
            shared_prefixes.clear();
            for &(report_index, values) in &reports {
                let day = report_index / client_count / REPORTS_PER_SESSION;
                let position = day * (clients.end - clients.start) + (client - clients.start);
                for depth in 1..=schema.get_depth(metric_index) {
                    let prefix = schema.get_prefix(metric_index, values, depth);
                    if !shared_prefixes.contains(&prefix) {
                        shared_prefixes.push(prefix);
                        positions.entry(prefix).or_default().push(position);
                    }
                }
            }
        }
    }
    let threshold = usize::from(schema.metrics[metric_index].threshold());
    (positions.into_iter())
        .filter(move |(_, positions)| positions.len() >= threshold)
        .map(move |(prefix, mut positions)| {
            (prefix, *positions.select_nth_unstable(threshold - 1).1)
        })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::sessions::list_sessions;
    use crate::{SimulationOptions, WorkloadKind};

    #[test]
    fn crossings_match_a_replay_of_the_sessions_of_all_partitions() {
        for kind in [WorkloadKind::Girasol, WorkloadKind::Catalog] {
            let workload = Workload::new(kind, 175_100, 1);
            let list_partition = |index| {
                let options = SimulationOptions {
                    partition: Partition { index, count: 3 },
                    ..SimulationOptions::default()
                };
                Vec::from_iter(list_sessions(&workload, &options))
            };
            let mut sessions = Vec::from_iter((0..3).flat_map(list_partition));
            sessions.sort_by_key(|session| session.position);
            let (mut clients, mut expected) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
            for session in sessions {
                let measurements = (workload.list_session_reports(session.client, session.day))
                    .map(|report_index| workload.get_measurement(report_index, 0))
                    .filter(|measurement| measurement.metric_index == 0);
                for prefix in measurements.flat_map(|each| workload.list_prefixes(&each)) {
                    let clients = clients.entry(prefix).or_default();
                    if clients.insert(session.client) && clients.len() == 50 {
                        expected.insert(prefix, session.position);
                    }
                }
            }
            assert!(expected.len() > 1);
            assert_eq!(
                BTreeMap::from_iter(list_crossings(&workload, 0, 3)),
                expected
            );
        }
    }
}

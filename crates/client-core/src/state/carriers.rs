//! Which upload takes the reports of which epoch.
//!
//! An upload per schedule would show the relay which schedules have values. So the current epochs
//! share one upload, under the one of them that can carry the others.

use std::cmp::Reverse;

use asterism_protocol::{Epoch, Metric, MetricId, Schedules};

use super::partition::AssignedMeasurement;
use super::{Entry, State};

/// The epoch of an upload, and the epochs whose reports it takes.
#[derive(Clone)]
pub(crate) struct Carrier {
    pub epoch: Epoch,
    /// It includes `epoch`.
    pub epochs: Vec<Epoch>,
}

impl State {
    /// Returns the carriers of all known epochs. An ended epoch comes first, and carries only itself.
    pub fn list_carriers(&self, schedules: Schedules<'_>) -> Vec<Carrier> {
        let (mut carriers, mut current_epochs) = (Vec::new(), Vec::new());
        for partition in self.iterate_partitions() {
            let mut epochs = partition.list_epochs();
            current_epochs.extend(epochs.pop());
            carriers.extend(epochs.into_iter().map(|epoch| Carrier {
                epoch,
                epochs: vec![epoch],
            }));
        }
        let ended_count = carriers.len();
        // In this order, an epoch precedes those that it can carry.
        current_epochs.sort_by_key(|&epoch| {
            (
                schedules.close_ms(epoch),
                Reverse(schedules.start_ms(epoch)),
            )
        });
        for epoch in current_epochs {
            let mut candidates = carriers[ended_count..].iter_mut();
            match candidates.find(|carrier| schedules.can_carry(carrier.epoch, epoch)) {
                Some(carrier) => carrier.epochs.push(epoch),
                None => carriers.push(Carrier {
                    epoch,
                    epochs: vec![epoch],
                }),
            }
        }
        carriers
    }

    /// Returns the measurements of `metrics` that `carrier` can take, in the order of delivery: the
    /// sealed ones, whose shares later reports omit, and then the oldest of each metric in turn.
    pub fn list_assigned<'a>(
        &self,
        metrics: impl Iterator<Item = &'a Metric> + Clone,
        carrier: &Carrier,
    ) -> Vec<AssignedMeasurement<'a>> {
        let mut assigned = Vec::from_iter(carrier.epochs.iter().flat_map(|&epoch| {
            (self.get_partition(epoch.schedule_id())).list_assigned(metrics.clone(), epoch)
        }));
        assigned.sort_by_key(|measurement| (!measurement.is_sealed, measurement.index));
        assigned
    }

    /// Whether no relay can have stored any sealed report of `carrier`.
    pub fn are_all_reports_refused(&self, carrier: &Carrier) -> bool {
        let state = self
            .get_partition(carrier.epoch.schedule_id())
            .epochs
            .get(&carrier.epoch);
        state.is_some_and(|state| state.refused_count == Some(self.iterate_sealed(carrier).count()))
    }

    /// Removes the entries of `carrier` that have one of the sorted `reports`, and returns their number.
    pub fn remove_reports(&mut self, carrier: &Carrier, reports: &[(Vec<u8>, MetricId)]) -> usize {
        let counts = (carrier.epochs.iter()).map(|&epoch| {
            self.get_partition_mut(epoch.schedule_id())
                .remove_reports(epoch, reports)
        });
        let count = counts.sum();
        if !(self.iterate_partitions())
            .any(|own| own.queues.values().flatten().any(Entry::is_sealed))
        {
            // An epoch that is no longer a carrier would otherwise keep selecting that upload's relay.
            let states = self
                .iterate_partitions_mut()
                .flat_map(|own| own.epochs.values_mut());
            states.for_each(|state| state.unanswered_upload = None);
        }
        count
    }

    pub(super) fn iterate_sealed(&self, carrier: &Carrier) -> impl Iterator<Item = &Entry> {
        (carrier.epochs.iter()).flat_map(|&epoch| {
            self.get_partition(epoch.schedule_id())
                .iterate_sealed(epoch)
        })
    }
}

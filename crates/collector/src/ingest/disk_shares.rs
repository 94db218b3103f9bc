//! Divides the disk space between twice `disk_reserve_mib` and the reserve itself among the flows.
//!
//! The *pressure* is the part of that space that is used. A flow above [`MIN_SHARE_BYTES`] is refused
//!
//! - if its size, as a part of the largest flow's, exceeds the part of the space that is left, or
//! - if it has taken more of that space than a quarter of what is left.
//!
//! So the largest flows stop first, and a flood that moves to a small flow takes a fifth of the rest.
//! The sizes come from the shards, so they outlast a collector, and lack what has been revealed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::ClusterView;
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::Context;
use crate::ingest::fair_share::{Flow, MIN_SHARE_BYTES};

/// A flow may grow by the remaining space divided by this.
const GROWTH_DIVISOR: u64 = 4;
const READ_INTERVAL: Duration = Duration::from_millis(250);
const SHARD_READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DiskAccounts {
    accounts: Mutex<foldhash::HashMap<Flow, Account>>,
    /// True from the first read under pressure until the pressure ends.
    is_current: watch::Sender<bool>,
    read_request: Notify,
}

#[derive(Default)]
struct Account {
    size_bytes: u64,
    /// The size at which the pressure began.
    initial_bytes: u64,
    /// What this collector has committed since the last read. It counts only if no shard answers.
    unread_bytes: u64,
}

impl DiskAccounts {
    /// Charges layers that are committed. Each of `layers` is a metric index and a size in bytes.
    pub fn charge_layers(&self, epoch: Epoch, layers: &[(u32, u32)]) {
        let mut accounts = self.accounts.lock();
        for &(metric_index, size_bytes) in layers {
            accounts
                .entry((epoch, metric_index))
                .or_default()
                .unread_bytes += u64::from(size_bytes);
        }
    }

    /// Returns each refused flow with its size in bytes, given the pressure in percent on each epoch.
    pub fn find_excess_flows(&self, get_pressure: impl Fn(Epoch) -> u8) -> Vec<(Flow, u64)> {
        if !*self.is_current.borrow() {
            self.read_request.notify_one();
        }
        let accounts = self.accounts.lock();
        let get_growth = |own: &Account| own.size_bytes.saturating_sub(own.initial_bytes);
        let max_bytes = accounts
            .values()
            .map(|own| own.size_bytes)
            .max()
            .unwrap_or(0);
        let total_growth_bytes: u64 = accounts.values().map(get_growth).sum();
        let flows = accounts.iter().filter(|&(&(epoch, _), own)| {
            let used_percent = u64::from(get_pressure(epoch));
            let (free_percent, growth_bytes) = (100 - used_percent, get_growth(own));
            own.size_bytes > MIN_SHARE_BYTES.max(max_bytes * free_percent / 100)
                || growth_bytes > MIN_SHARE_BYTES
                    && GROWTH_DIVISOR * growth_bytes * used_percent
                        > total_growth_bytes * free_percent
        });
        flows.map(|(&flow, own)| (flow, own.size_bytes)).collect()
    }

    pub fn remove_closed_epochs(&self, view: &ClusterView) {
        (self.accounts.lock()).retain(|&(epoch, _), _| view.check_epoch(epoch).is_ok());
    }

    /// Takes the sizes by metric index of each epoch of which a shard has answered.
    fn record_sizes(&self, sizes_bytes: &BTreeMap<Epoch, Vec<u64>>) {
        let mut accounts = self.accounts.lock();
        for (&epoch, sizes_bytes) in sizes_bytes {
            for (index, _) in (0..).zip(sizes_bytes).filter(|&(_, &size)| size > 0) {
                accounts.entry((epoch, index)).or_default();
            }
        }
        let is_first_read = !*self.is_current.borrow();
        for ((epoch, index), account) in accounts.iter_mut() {
            let unread_bytes = std::mem::take(&mut account.unread_bytes);
            account.size_bytes = match sizes_bytes.get(epoch) {
                Some(sizes_bytes) => sizes_bytes.get(*index as usize).copied().unwrap_or(0),
                None => account.size_bytes + unread_bytes,
            };
            account.initial_bytes = match is_first_read {
                true => account.size_bytes,
                false => account.size_bytes.min(account.initial_bytes),
            };
        }
        drop(accounts);
        self.is_current.send_replace(true);
    }
}

impl Context {
    /// Returns once the accounts include the floods from before the pressure or this collector's start.
    pub async fn wait_for_sealed_sizes(&self) {
        let accounts = &self.disk_accounts;
        if self.cluster.get_disk_pressure_percent() > 0 && !*accounts.is_current.borrow() {
            let mut receiver = accounts.is_current.subscribe();
            accounts.read_request.notify_one();
            // The task that reads has ended if the collector is stopping.
            _ = timeout(2 * SHARD_READ_TIMEOUT, receiver.changed()).await;
        }
    }

    /// Returns the sizes by epoch and metric index. The shards that answer stand for the others too.
    async fn read_sealed_sizes(&self) -> BTreeMap<Epoch, Vec<u64>> {
        let view = self.cluster.get_view();
        let epochs = (view.epochs.iter()).filter(|&(&epoch, _)| view.check_epoch(epoch).is_ok());
        let epochs = Vec::from_iter(epochs.map(|(&epoch, own)| (epoch, own.shard_count)));
        let reads = epochs.into_iter().map(|(epoch, shard_count)| async move {
            let reads = (0..shard_count).map(|index| {
                let read =
                    (self.cluster).read_shard(epoch, ShardId(index), ShardQuery::SealedSizes);
                timeout(SHARD_READ_TIMEOUT, read)
            });
            let (mut sums_bytes, mut answer_count) = (Vec::new(), 0);
            for response in join_all(reads).await {
                if let Ok(Ok(ShardResponse::SealedSizes(sizes_bytes))) = response {
                    answer_count += 1;
                    sums_bytes.resize(sums_bytes.len().max(sizes_bytes.len()), 0);
                    (sums_bytes.iter_mut().zip(sizes_bytes)).for_each(|(sum, size)| *sum += size);
                }
            }
            let scale_sum = |sum: u64| sum * u64::from(shard_count) / answer_count;
            (answer_count > 0).then(|| (epoch, sums_bytes.into_iter().map(scale_sum).collect()))
        });
        join_all(reads).await.into_iter().flatten().collect()
    }
}

/// Reads the shards' sizes while the disks are under pressure. Runs until it is aborted.
pub(crate) async fn follow_sealed_sizes(context: Arc<Context>) {
    let accounts = &context.disk_accounts;
    loop {
        accounts.read_request.notified().await;
        loop {
            accounts.record_sizes(&context.read_sealed_sizes().await);
            sleep(READ_INTERVAL).await;
            if context.cluster.get_disk_pressure_percent() == 0 {
                break;
            }
        }
        accounts.is_current.send_replace(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Epoch = Epoch::new(0);

    fn record_sizes(accounts: &DiskAccounts, sizes_mib: &[u64]) {
        let sizes_bytes = sizes_mib.iter().map(|size| size << 20).collect();
        accounts.record_sizes(&BTreeMap::from([(EPOCH, sizes_bytes)]));
    }

    fn list_excess_metrics(accounts: &DiskAccounts, pressure_percent: u8) -> Vec<u32> {
        let flows = accounts.find_excess_flows(|_| pressure_percent);
        let mut indexes = Vec::from_iter(flows.iter().map(|((_, index), _)| *index));
        indexes.sort_unstable();
        indexes
    }

    #[test]
    fn largest_flows_stop_first_however_many_they_are() {
        let accounts = DiskAccounts::default();
        record_sizes(&accounts, &[100, 98, 97, 96, 50, 2, 1]);
        for (pressure_percent, excess_count) in
            [(0, 0), (5, 4), (50, 4), (55, 5), (95, 5), (100, 6)]
        {
            let actual = list_excess_metrics(&accounts, pressure_percent);
            assert_eq!(
                actual,
                Vec::from_iter(0..excess_count),
                "{pressure_percent}"
            );
        }
    }

    #[test]
    fn flood_that_moves_to_a_small_flow_takes_a_fifth_of_the_space() {
        let accounts = DiskAccounts::default();
        record_sizes(&accounts, &[100_000, 500, 0]);
        record_sizes(&accounts, &[100_000, 505, 250]);
        assert_eq!(list_excess_metrics(&accounts, 20), [0]);
        assert_eq!(list_excess_metrics(&accounts, 25), [0, 2]);
        assert_eq!(list_excess_metrics(&accounts, 90), [0, 2]);

        // A restarted collector knows no growth, and refuses the flood after its next 1 MiB.
        let accounts = DiskAccounts::default();
        record_sizes(&accounts, &[100_000, 505, 250]);
        record_sizes(&accounts, &[100_000, 505, 252]);
        assert_eq!(list_excess_metrics(&accounts, 25), [0, 2]);
    }

    /// Another program has caused the pressure, of which the collector knows no size in bytes.
    #[test]
    #[should_panic(expected = "the small flow is refused")]
    fn known_issue_small_flow_is_refused_after_another_program_has_taken_space() {
        let accounts = DiskAccounts::default();
        record_sizes(&accounts, &[100_000, 0]);
        record_sizes(&accounts, &[100_000, 2]);
        assert_eq!(
            list_excess_metrics(&accounts, 25),
            [0],
            "the small flow is refused"
        );
    }

    #[test]
    fn own_charges_count_only_while_no_shard_answers() {
        let accounts = DiskAccounts::default();
        accounts.charge_layers(EPOCH, &[(0, 200 << 20), (1, 10 << 20)]);
        record_sizes(&accounts, &[0, 10]);
        assert_eq!(list_excess_metrics(&accounts, 5), [1]);
        accounts.charge_layers(EPOCH, &[(2, 10 << 20)]);
        accounts.record_sizes(&BTreeMap::new());
        assert_eq!(list_excess_metrics(&accounts, 5), [1, 2]);
    }
}

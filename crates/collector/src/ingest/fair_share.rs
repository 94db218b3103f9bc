//! Shares a scarce resource between the *flows*: the reports of one metric in one epoch.
//!
//! Only sealed layers take much credit or disk space, so each flow is charged for those. A
//! collector charges what it submits. Disk space outlasts its process and is also taken through the other
//! collectors, so while it is scarce, the accounts are raised to the sizes that the shards have stored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode, ClusterView, ScarceResource};
use asterism_envelope::{BatchQuery, DeliveryResult};
use asterism_protocol::{Epoch, append_to_batch, parse_batch};
use asterism_shard::{ShardId, ShardQuery, ShardResponse};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::Context;
use crate::ingest::catalog::{Catalog, ReportSource, ValidReport};
use crate::rejection::Rejection;

/// A flow's share is `MIN_SHARE_BYTES` plus this multiple of the mean of the other flows.
const SHARE_MULTIPLIER: u64 = 8;
const MIN_SHARE_BYTES: u64 = 1 << 20;
const HALF_LIFE: Duration = Duration::from_secs(1);
const SHARD_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The verdict on a batch whose excess flows are left out. A cluster with a metric has a higher
/// revision, so the relay keeps the envelopes, continues, and sends them again after a final verdict.
pub(crate) const DEFERRAL_VERDICT: DeliveryResult = DeliveryResult::Provisional(0);

/// An epoch and a metric index.
type Flow = (Epoch, u32);

#[derive(Default)]
pub(crate) struct FlowAccounts {
    accounts: Mutex<foldhash::HashMap<Flow, Account>>,
    /// Set once the shards' sizes have been requested.
    first_read: OnceCell<()>,
}

#[derive(Default)]
struct Account {
    /// Stands for the disk space, which is taken until the epoch closes.
    total_bytes: u64,
    /// Stands for the credit. It is halved each `HALF_LIFE`.
    recent_bytes: u64,
    /// The resource of which the flow has exceeded its share since the last halving.
    exceeded_resource: Option<ScarceResource>,
}

/// What is refused now.
#[derive(Default)]
pub(crate) struct ExcessFlows {
    flows: Vec<(Flow, ScarceResource)>,
    epochs: Vec<Epoch>,
}

impl ExcessFlows {
    pub fn check_report<'a>(&self, report: ValidReport<'a>) -> Result<ValidReport<'a>, Rejection> {
        let flow = (report.epoch.number, report.metric_index);
        match self.flows.iter().find(|(other, _)| *other == flow) {
            Some(&(_, resource)) => Err(Rejection::ShareExceeded(
                report.metric.id(),
                flow.0,
                resource,
            )),
            None => self.check_epoch(flow.0).map(|()| report),
        }
    }

    /// Returns the flows to leave out of a relay's batch, if any, or refuses the batch. Neither depends
    /// on the envelopes, because that would tell the relay their metrics.
    pub fn plan_deferral(
        mut self,
        view: &ClusterView,
        query: &BatchQuery,
    ) -> Result<Option<Self>, Rejection> {
        if self.flows.is_empty() {
            return self.check_epoch(query.epoch).map(|()| None);
        }
        let is_draining = (view.epochs.get(&query.epoch)).is_some_and(|epoch| epoch.is_draining);
        // The close waits for a draining epoch's reports, so they may use more of the disk.
        let min_scarcity = match is_draining {
            true => ScarceResource::CriticalDiskSpace,
            false => ScarceResource::DiskSpace,
        };
        let carried_epochs = view.list_carried_epochs(query.epoch);
        self.flows.retain(|&((epoch, _), resource)| {
            query.accepts_provisional && resource >= min_scarcity && carried_epochs.contains(&epoch)
        });
        // The other flows of a drain come before the next epoch, so that a forced close has them.
        if self.flows.is_empty() || !is_draining {
            self.check_epoch(query.epoch)?;
        }
        self.epochs.clear();
        Ok((!self.flows.is_empty()).then_some(self))
    }

    /// Returns `batch` without the reports of these flows.
    pub fn remove_reports(&self, catalog: &Catalog, batch: &[u8]) -> Result<Vec<u8>, Rejection> {
        let mut output = Vec::new();
        for bytes in parse_batch(batch)? {
            let report = catalog.validate_report(bytes, ReportSource::Envelope);
            if !report.is_ok_and(|report| self.check_report(report).is_err()) {
                append_to_batch(&mut output, bytes);
            }
        }
        Ok(output)
    }

    fn check_epoch(&self, epoch: Epoch) -> Result<(), Rejection> {
        match self.epochs.contains(&epoch) {
            true => Err(Rejection::EpochShareExceeded(epoch)),
            false => Ok(()),
        }
    }
}

impl Context {
    pub fn find_excess_flows(&self) -> ExcessFlows {
        match self.cluster.get_scarce_resource() {
            Some(resource) => self.flow_accounts.find_excess_flows(resource),
            None => ExcessFlows::default(),
        }
    }

    /// Returns once the accounts include the floods from before this collector's start, if they matter.
    pub async fn wait_for_sealed_sizes(&self) {
        if self.is_disk_space_scarce() {
            let first_read = &self.flow_accounts.first_read;
            first_read.get_or_init(|| self.read_sealed_sizes()).await;
        }
    }

    fn is_disk_space_scarce(&self) -> bool {
        self.cluster.get_scarce_resource() >= Some(ScarceResource::DiskSpace)
    }

    /// A shard that does not answer lowers all sums by about the same factor.
    async fn read_sealed_sizes(&self) {
        let view = self.cluster.get_view();
        let epochs = (view.epochs.iter()).filter(|&(&epoch, _)| view.check_epoch(epoch).is_ok());
        let shards =
            epochs.flat_map(|(&epoch, own)| (0..own.shard_count).map(move |index| (epoch, index)));
        let reads = Vec::from_iter(shards)
            .into_iter()
            .map(|(epoch, index)| async move {
                let read =
                    (self.cluster).read_shard(epoch, ShardId(index), ShardQuery::SealedSizes);
                (epoch, timeout(SHARD_READ_TIMEOUT, read).await)
            });
        let mut sums_bytes = BTreeMap::<Flow, u64>::new();
        for (epoch, response) in join_all(reads).await {
            if let Ok(Ok(ShardResponse::SealedSizes(sizes_bytes))) = response {
                for (index, size_bytes) in (0..).zip(sizes_bytes).filter(|&(_, size)| size > 0) {
                    *sums_bytes.entry((epoch, index)).or_default() += size_bytes;
                }
            }
        }
        let mut accounts = self.flow_accounts.accounts.lock();
        for (flow, sum_bytes) in sums_bytes {
            let account = accounts.entry(flow).or_default();
            account.total_bytes = account.total_bytes.max(sum_bytes);
        }
    }
}

impl FlowAccounts {
    /// Charges layers that are submitted. Each of `layers` is a metric index and a size in bytes.
    pub fn charge_credit(&self, epoch: Epoch, layers: &[(u32, u32)]) {
        self.charge_layers(epoch, layers, |account| &mut account.recent_bytes);
    }

    /// Charges layers that are committed. A refused attempt takes no space, however often it repeats.
    pub fn charge_disk_space(&self, epoch: Epoch, layers: &[(u32, u32)]) {
        self.charge_layers(epoch, layers, |account| &mut account.total_bytes);
    }

    fn charge_layers(
        &self,
        epoch: Epoch,
        layers: &[(u32, u32)],
        select_balance: impl Fn(&mut Account) -> &mut u64,
    ) {
        let mut accounts = self.accounts.lock();
        for &(metric_index, size_bytes) in layers {
            let account = accounts.entry((epoch, metric_index)).or_default();
            *select_balance(account) += u64::from(size_bytes);
        }
    }

    fn find_excess_flows(&self, resource: ScarceResource) -> ExcessFlows {
        let mut accounts = self.accounts.lock();
        let sizes = accounts.iter().map(|(&flow, account)| match resource {
            ScarceResource::Credit => ((flow, resource), account.recent_bytes),
            _ => ((flow, resource), account.total_bytes),
        });
        let flows = select_excess_keys(sizes, resource);
        for &(flow, _) in &flows {
            accounts.entry(flow).or_default().exceeded_resource = Some(resource);
        }
        let mut epoch_sizes = BTreeMap::new();
        if resource == ScarceResource::CriticalDiskSpace {
            for (&(epoch, _), account) in accounts.iter() {
                *epoch_sizes.entry(epoch).or_default() += account.total_bytes;
            }
        }
        let epochs = select_excess_keys(
            epoch_sizes.iter().map(|(&epoch, &size)| (epoch, size)),
            resource,
        );
        ExcessFlows { flows, epochs }
    }
}

/// Returns the keys whose sizes in bytes exceed their share of `resource`.
fn select_excess_keys<K>(
    sizes: impl Iterator<Item = (K, u64)> + Clone,
    resource: ScarceResource,
) -> Vec<K> {
    let sizes = sizes.filter(|&(_, size)| size > 0);
    let sum_bytes: u64 = sizes.clone().map(|(_, size)| size).sum();
    // Disk space is also kept for a flow that has not started. Unused credit would be lost.
    let min_other_count = (resource != ScarceResource::Credit).into();
    let other_count = (sizes.clone().skip(1).count() as u64).max(min_other_count);
    let keys = sizes.filter_map(|(key, size)| {
        let mean_bytes = (sum_bytes - size).checked_div(other_count)?;
        (size > MIN_SHARE_BYTES + SHARE_MULTIPLIER * mean_bytes).then_some(key)
    });
    keys.collect()
}

/// Updates the accounts, and reports the refused flows to the health status. Runs until it is aborted.
pub(crate) async fn maintain_accounts(context: Arc<Context>) {
    loop {
        tokio::time::sleep(HALF_LIFE).await;
        if context.is_disk_space_scarce() {
            context.read_sealed_sizes().await;
        }
        let (view, mut causes) = (context.cluster.get_view(), Vec::new());
        let excess_epochs = context.find_excess_flows().epochs;
        let mut accounts = context.flow_accounts.accounts.lock();
        accounts.retain(|&(epoch, _), _| view.check_epoch(epoch).is_ok());
        for (&(epoch, metric_index), account) in accounts.iter_mut() {
            account.recent_bytes /= 2;
            let metric = view.metrics.get(metric_index as usize);
            if let Some((resource, metric)) = account.exceeded_resource.take().zip(metric) {
                let effect = match resource {
                    ScarceResource::Credit => "",
                    _ => ". Its other reports wait at the relays",
                };
                let message = format!(
                    "A collector refuses the direct reports of metric {}, which exceeds its share \
                     while {resource}{effect}",
                    metric.name()
                );
                causes.push(Cause::new(CauseCode::IntakeRefused, message).with_epochs([epoch]));
            }
        }
        drop(accounts);
        causes.extend(excess_epochs.into_iter().map(|epoch| {
            let rejection = Rejection::EpochShareExceeded(epoch);
            let message = format!("Reports and the relays' batches are refused: {rejection}");
            Cause::new(CauseCode::DiskFull, message).with_epochs([epoch])
        }));
        context.cluster.report_causes("fair_share", causes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flow_exceeds_its_share_above_a_multiple_of_the_other_flows() {
        use ScarceResource::{Credit, DiskSpace};
        for (resource, sizes_mib, expected) in [
            (Credit, [100, 0, 0], &[][..]),
            (Credit, [17, 1, 3], &[]),
            (Credit, [18, 1, 3], &[0]),
            (DiskSpace, [0, 1, 0], &[]),
            (DiskSpace, [0, 2, 0], &[1]),
            (DiskSpace, [100, 100, 100], &[]),
        ] {
            let accounts = FlowAccounts::default();
            let layers = Vec::from_iter((0..).zip(sizes_mib.map(|size| size << 20)));
            accounts.charge_credit(Epoch::new(0), &layers);
            accounts.charge_disk_space(Epoch::new(0), &layers);
            let flows = accounts.find_excess_flows(resource).flows;
            let actual = Vec::from_iter(flows.iter().map(|((_, index), _)| *index));
            assert_eq!(actual, expected, "{resource:?} {sizes_mib:?}");
        }
    }
}

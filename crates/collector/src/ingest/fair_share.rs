//! Shares a scarce resource between the *flows*: the reports of one metric in one epoch.
//!
//! Only sealed layers take much credit or disk space, so each flow is charged for those. A collector
//! charges the credit for what it submits. [`super::disk_shares`] has the accounts of the disk space.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode, ClusterView, ScarceResource};
use asterism_envelope::{BatchQuery, DeliveryResult};
use asterism_protocol::{Epoch, append_to_batch, parse_batch};
use parking_lot::Mutex;

use crate::Context;
use crate::ingest::catalog::{Catalog, ReportSource, ValidReport};
use crate::rejection::Rejection;

/// A flow's share of the credit is `MIN_SHARE_BYTES` plus this multiple of the mean of the other flows.
const SHARE_MULTIPLIER: u64 = 8;
pub(super) const MIN_SHARE_BYTES: u64 = 1 << 20;
const HALF_LIFE: Duration = Duration::from_secs(1);
/// The disk pressure at 1.5 times the reserve.
const CRITICAL_PRESSURE_PERCENT: u8 = 50;
/// The pressure on the flows of a draining epoch, once the drain has used most of its space.
const DRAIN_PRESSURE_PERCENT: u8 = 88;
/// The status names at most this many refused flows.
const MAX_CAUSE_COUNT: usize = 8;

/// The verdict on a batch whose excess flows are left out. A cluster with a metric has a higher
/// revision, so the relay keeps the envelopes, continues, and sends them again after a final verdict.
pub(crate) const DEFERRAL_VERDICT: DeliveryResult = DeliveryResult::Provisional(0);

/// An epoch and a metric index.
pub(super) type Flow = (Epoch, u32);

/// The size of the layers that each flow has submitted. It is halved each `HALF_LIFE`.
#[derive(Default)]
pub(crate) struct CreditAccounts {
    recent_bytes: Mutex<foldhash::HashMap<Flow, u64>>,
    /// The flows that have exceeded their share since the last halving.
    excess_flows: Mutex<BTreeMap<Flow, u64>>,
}

/// What is refused now, each flow with the resource that it exceeds and its size in bytes.
#[derive(Default)]
pub(crate) struct ExcessFlows(BTreeMap<Flow, (ScarceResource, u64)>);

impl ExcessFlows {
    pub fn check_report<'a>(&self, report: ValidReport<'a>) -> Result<ValidReport<'a>, Rejection> {
        let flow = (report.epoch.number, report.metric_index);
        match self.0.get(&flow) {
            Some(&(resource, _)) => Err(Rejection::ShareExceeded(
                report.metric.id(),
                flow.0,
                resource,
            )),
            None => Ok(report),
        }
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
}

impl Context {
    /// Returns the flows whose direct reports are refused.
    pub fn find_excess_flows(&self) -> ExcessFlows {
        let mut flows = self.find_excess_disk_flows(0);
        if self.cluster.get_scarce_resource() == Some(ScarceResource::Credit) {
            for (flow, size_bytes) in self.credit_accounts.find_excess_flows() {
                (flows.0.entry(flow)).or_insert((ScarceResource::Credit, size_bytes));
            }
        }
        flows
    }

    /// Returns the flows to leave out of a relay's batch, if any, or refuses the batch. Neither depends
    /// on the envelopes, because that would tell the relay their metrics.
    pub fn plan_deferral(
        &self,
        view: &ClusterView,
        query: &BatchQuery,
    ) -> Result<Option<ExcessFlows>, Rejection> {
        // A deferred report of any epoch delays the close of the batch's epoch, and a relay of release
        // 0.3 can only be refused the whole batch. Both are put off for as long as is safe.
        let is_costly = is_draining(view, query.epoch) || !query.accepts_provisional;
        let mut flows =
            self.find_excess_disk_flows(CRITICAL_PRESSURE_PERCENT * u8::from(is_costly));
        if !flows.0.is_empty() {
            let carried_epochs = view.list_carried_epochs(query.epoch);
            flows
                .0
                .retain(|(epoch, _), _| carried_epochs.contains(epoch));
        }
        match flows.0.first_key_value() {
            None => Ok(None),
            Some(_) if query.accepts_provisional => Ok(Some(flows)),
            Some((&(epoch, _), _)) => Err(Rejection::EpochShareExceeded(epoch)),
        }
    }

    /// Returns the flows that exceed their share of the disk space, at a pressure that is lowered by
    /// `relief_percent`. Only the flows of a draining epoch may use the reserve, because only its close
    /// frees what they take.
    fn find_excess_disk_flows(&self, relief_percent: u8) -> ExcessFlows {
        let pressure_percent = self.cluster.get_disk_pressure_percent();
        if pressure_percent == 0 {
            return ExcessFlows::default();
        }
        let view = self.cluster.get_view();
        let is_critical =
            self.cluster.get_scarce_resource() == Some(ScarceResource::CriticalDiskSpace);
        let flows = self
            .disk_accounts
            .find_excess_flows(|epoch| match is_draining(&view, epoch) {
                true => DRAIN_PRESSURE_PERCENT * u8::from(is_critical),
                false => pressure_percent.saturating_sub(relief_percent),
            });
        let resource = match pressure_percent > CRITICAL_PRESSURE_PERCENT {
            true => ScarceResource::CriticalDiskSpace,
            false => ScarceResource::DiskSpace,
        };
        let flows = flows
            .into_iter()
            .map(|(flow, size_bytes)| (flow, (resource, size_bytes)));
        ExcessFlows(flows.collect())
    }
}

fn is_draining(view: &ClusterView, epoch: Epoch) -> bool {
    view.epochs.get(&epoch).is_some_and(|own| own.is_draining)
}

impl CreditAccounts {
    /// Charges layers that are submitted. Each of `layers` is a metric index and a size in bytes.
    pub fn charge_layers(&self, epoch: Epoch, layers: &[(u32, u32)]) {
        let mut recent_bytes = self.recent_bytes.lock();
        for &(metric_index, size_bytes) in layers {
            *recent_bytes.entry((epoch, metric_index)).or_default() += u64::from(size_bytes);
        }
    }

    /// Returns each flow with its size in bytes. A single flow has no limit, because unused credit is lost.
    fn find_excess_flows(&self) -> Vec<(Flow, u64)> {
        let recent_bytes = self.recent_bytes.lock();
        let sizes = recent_bytes.iter().filter(|&(_, &size)| size > 0);
        let sum_bytes: u64 = sizes.clone().map(|(_, size)| size).sum();
        let other_count = sizes.clone().skip(1).count() as u64;
        let flows = Vec::from_iter(sizes.filter_map(|(&flow, &size)| {
            let mean_bytes = (sum_bytes - size).checked_div(other_count)?;
            (size > MIN_SHARE_BYTES + SHARE_MULTIPLIER * mean_bytes).then_some((flow, size))
        }));
        self.excess_flows.lock().extend(flows.iter().copied());
        flows
    }

    /// Returns the flows that have exceeded their share since the last call.
    fn halve_accounts(&self) -> BTreeMap<Flow, u64> {
        self.recent_bytes.lock().retain(|_, size_bytes| {
            *size_bytes /= 2;
            *size_bytes > 0
        });
        std::mem::take(&mut self.excess_flows.lock())
    }
}

/// Updates the accounts, and reports the refused flows to the health status. Runs until it is aborted.
pub(crate) async fn maintain_accounts(context: Arc<Context>) {
    loop {
        tokio::time::sleep(HALF_LIFE).await;
        let view = context.cluster.get_view();
        context.disk_accounts.remove_closed_epochs(&view);
        let mut flows = context.find_excess_flows().0;
        for (flow, size_bytes) in context.credit_accounts.halve_accounts() {
            flows
                .entry(flow)
                .or_insert((ScarceResource::Credit, size_bytes));
        }
        let mut flows = Vec::from_iter(flows);
        flows.sort_by_key(|&(_, resource_and_size)| Reverse(resource_and_size));
        let causes = flows
            .into_iter()
            .filter_map(|((epoch, metric_index), (resource, _))| {
                let effect = match resource {
                    ScarceResource::Credit => "",
                    _ => ". Its other reports wait at the relays, and can delay a close",
                };
                let message = format!(
                    "A collector refuses the direct reports of metric {}, which exceeds its share \
                 while {resource}{effect}",
                    view.metrics.get(metric_index as usize)?.name()
                );
                Some(Cause::new(CauseCode::IntakeRefused, message).with_epochs([epoch]))
            });
        (context.cluster).report_causes("fair_share", causes.take(MAX_CAUSE_COUNT).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flow_exceeds_its_share_of_the_credit_above_a_multiple_of_the_other_flows() {
        for (sizes_mib, expected) in [
            ([100, 0, 0], &[][..]),
            ([17, 1, 3], &[]),
            ([18, 1, 3], &[0]),
        ] {
            let accounts = CreditAccounts::default();
            let layers = Vec::from_iter((0..).zip(sizes_mib.map(|size| size << 20)));
            accounts.charge_layers(Epoch::new(0), &layers);
            let flows = accounts.find_excess_flows();
            let actual = Vec::from_iter(flows.iter().map(|((_, index), _)| *index));
            assert_eq!(actual, expected, "{sizes_mib:?}");
        }
    }
}

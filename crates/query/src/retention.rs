//! Archives epochs when they close, and expires the results of old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use asterism_cluster_api::{
    AdminCommand, AdminError, Cause, CauseCode, Cluster, ClusterView, EpochState,
};
use asterism_http::register_metric;
use asterism_protocol::Epoch;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use scopeguard::ScopeGuard;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::archive::{Archive, check_location};
use crate::hidden_rows::hash_hidden_rows;
use crate::source::{EpochSource, fetch_confirmed_view, get_ready_view, list_closed_epochs};
use crate::{ArchiveConfig, OperatorConfig};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const LOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// An attempt that takes longer is reported as failing, and continues.
const MAX_ATTEMPT_DURATION: Duration = Duration::from_secs(3600);
/// The time for a close to reach every running node, and for their causes to reach the status.
const CAUSE_PROPAGATION_TIME: Duration = Duration::from_secs(3);
/// An expiry that requires no archive stops archiving after this time. `epoch expire` waits for 120 s.
const OPTIONAL_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(90);
/// A repeated expiry does not read an epoch's files again within this time, so that it can finish.
const VERIFICATION_LIFETIME: Duration = Duration::from_secs(3600);
const ARCHIVE_SERVICE: &str = "archive";

/// What can change in a closed epoch: `is_incomplete`, `restored_shard_count`, and a hash of the hidden rows.
type ResultVersion = (bool, Option<u16>, u64);

pub struct Retention {
    cluster: Arc<dyn Cluster>,
    archive: Option<ArchiveConfig>,
    retention_epochs: Option<u32>,
    allow_unarchived_expiry: bool,
    pending_epoch_count: Gauge,
    failure_count: Counter,
    progress: Mutex<Progress>,
    /// Signals that an expiry has removed an epoch from [`Progress::archived`].
    unfinished_repairs: Notify,
}

#[derive(Default)]
struct Progress {
    archived: BTreeSet<(Epoch, ResultVersion)>,
    /// The epochs that an expiry needs verified, with the time at which that has succeeded.
    verification_times: BTreeMap<Epoch, Option<Instant>>,
    is_failing: bool,
    is_directory_unwritable: bool,
}

/// The archives that must hold an epoch before it expires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequiredArchives {
    /// Those of all nodes. This node must have one.
    All,
    /// That of this node, if it has one.
    Own,
    /// An operator has accepted the loss.
    None,
}

#[derive(Debug, thiserror::Error)]
pub enum ExpiryError {
    #[error("nothing expired: {0:#}")]
    NotArchived(anyhow::Error),
    #[error("nothing expired: this node has no operator.archive, and allow_unarchived is false")]
    NoArchive,
    #[error(transparent)]
    Command(#[from] AdminError),
}

impl Retention {
    pub async fn new(
        config: &OperatorConfig,
        cluster: Arc<dyn Cluster>,
        registry: &mut Registry,
    ) -> Result<Self> {
        ensure!(
            config.retention_epochs != Some(0),
            "operator.retention_epochs is 0, expected at least 1; omit it to keep all results"
        );
        ensure!(
            config.retention_epochs.is_none()
                || config.archive.is_some()
                || config.allow_unarchived_expiry,
            "operator.retention_epochs would delete results that may be in no archive; set \
             operator.archive on this node, or operator.allow_unarchived_expiry = true"
        );
        // Invalid settings stop the node, but an outage of the directory or of S3 must not.
        if let Some(archive) = &config.archive
            && (archive.directory.is_none() || archive.s3.is_some())
        {
            Archive::open(archive).await?;
        }
        Ok(Self {
            cluster,
            progress: Mutex::default(),
            unfinished_repairs: Notify::new(),
            archive: config.archive.clone(),
            retention_epochs: config.retention_epochs,
            allow_unarchived_expiry: config.allow_unarchived_expiry,
            pending_epoch_count: register_metric(
                registry,
                "archive_pending_epochs",
                "Closed epochs that this node has not confirmed in the archive",
            ),
            failure_count: register_metric(
                registry,
                "archive_failures",
                "Failed attempts to archive or expire an epoch",
            ),
        })
    }

    /// Applies the settings after every change of the cluster's view, until the cluster stops.
    pub async fn run(&self) {
        // Other nodes take an epoch that is not listed as archived, so no work may delay the list.
        let report_closes = async {
            let mut views = self.cluster.watch_view();
            while views.changed().await.is_ok() {
                self.update_progress(|_| ());
            }
        };
        tokio::select! {
            () = report_closes => {}
            _ = async { tokio::join!(self.apply_settings(), self.probe_directory()) } => {}
        }
    }

    /// Reports `archive_failing` until the directory has accepted a write, and again if it vanishes,
    /// so that a wrong path, permission or mount shows before the next close.
    async fn probe_directory(&self) {
        let Some(config) = &self.archive else { return };
        let Some(directory) = &config.directory else {
            return;
        };
        let check_access = async || Archive::open(config).await?.check_write_access().await;
        loop {
            let mut retry_delay = MIN_RETRY_DELAY;
            while let Err(error) = check_access().await {
                let path = directory.display();
                tracing::warn!("cannot write to operator.archive.directory {path}: {error:#}");
                self.update_progress(|progress| progress.is_directory_unwritable = true);
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
            self.update_progress(|progress| progress.is_directory_unwritable = false);
            while check_location(config).await.is_ok() {
                tokio::time::sleep(LOCATION_CHECK_INTERVAL).await;
            }
        }
    }

    async fn apply_settings(&self) {
        let mut views = self.cluster.watch_view();
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let versions = list_result_versions(&views.borrow_and_update());
            let closed_epochs = Vec::from_iter(versions.iter().map(|&(epoch, _)| epoch));
            let archive_result = self.archive_new_epochs(&versions).await;
            if let Err(error) = archive_result.and(self.expire_old_epochs(&closed_epochs).await) {
                self.failure_count.inc();
                tracing::warn!(?retry_delay, "{error:#}");
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                continue;
            }
            retry_delay = MIN_RETRY_DELAY;
            tokio::select! {
                result = views.changed() => if result.is_err() { return },
                () = self.unfinished_repairs.notified() => {}
            }
        }
    }

    /// Deletes the results of its schedule through `last_epoch`, after repairing this node's archive,
    /// and checking that the `required` archives hold them.
    pub async fn expire_results(
        &self,
        last_epoch: Epoch,
        required: RequiredArchives,
    ) -> Result<(), ExpiryError> {
        if self.archive.is_some() {
            self.archive_epochs_through(last_epoch, required)
                .await
                .map_err(ExpiryError::NotArchived)?;
        } else if required == RequiredArchives::All {
            return Err(ExpiryError::NoArchive);
        }
        if required == RequiredArchives::All {
            self.check_other_archives(last_epoch)
                .await
                .map_err(ExpiryError::NotArchived)?;
        }
        Ok(self
            .cluster
            .execute_command(AdminCommand::ExpireResults(last_epoch))
            .await?)
    }

    /// One failing epoch does not prevent the later ones from being archived. Each epoch comes
    /// with its version, so that it is archived again if that changes.
    async fn archive_new_epochs(&self, versions: &[(Epoch, ResultVersion)]) -> Result<()> {
        self.update_progress(|progress| {
            (progress.archived).retain(|version| versions.binary_search(version).is_ok());
        });
        let mut result = Ok(());
        for &version @ (epoch, _) in versions {
            if self.progress.lock().archived.contains(&version) {
                continue;
            }
            let mut attempt = std::pin::pin!(self.archive_epoch(epoch));
            let attempt_result = match timeout(MAX_ATTEMPT_DURATION, &mut attempt).await {
                Ok(attempt_result) => attempt_result,
                Err(_) => {
                    self.update_progress(|progress| progress.is_failing = true);
                    attempt.await
                }
            };
            self.update_progress(|progress| {
                progress
                    .archived
                    .extend(attempt_result.is_ok().then_some(version));
                progress.is_failing = attempt_result.is_err() || result.is_err();
            });
            result = result.and(attempt_result);
        }
        result
    }

    /// Applies `update`, and reports the closed epochs that the archive may lack.
    fn update_progress(&self, update: impl FnOnce(&mut Progress)) {
        let mut progress = self.progress.lock();
        update(&mut progress);
        if self.archive.is_none() {
            return;
        }
        let mut versions = list_result_versions(&self.cluster.get_view());
        versions.retain(|version| !progress.archived.contains(version));
        let epochs = Vec::from_iter(versions.into_iter().map(|(epoch, _)| epoch));
        self.pending_epoch_count.set(epochs.len() as i64);
        let cause = match progress.is_failing || progress.is_directory_unwritable {
            true => Cause::new(CauseCode::ArchiveFailing, "A node fails to archive results"),
            false => Cause::new(CauseCode::ArchivePending, "A node is archiving results"),
        };
        let has_cause = !epochs.is_empty() || progress.is_directory_unwritable;
        let causes = has_cause.then(|| cause.with_epochs(epochs));
        self.cluster
            .report_causes(ARCHIVE_SERVICE, Vec::from_iter(causes));
    }

    /// Each node has its own archive setting, so one that is down or starting may lack an epoch.
    async fn check_other_archives(&self, last_epoch: Epoch) -> Result<()> {
        let fetch_status = async || {
            let status = self.cluster.fetch_status().await;
            status.map_err(|_| anyhow!("the status of the other nodes' archives is unavailable"))
        };
        if fetch_status().await?.nodes.len() <= 1 {
            return Ok(());
        }
        tokio::time::sleep(CAUSE_PROPAGATION_TIME).await;
        let status = fetch_status().await?;
        let is_blocking = |cause: &&Cause| {
            let is_archive_cause = cause.has_code(CauseCode::ArchivePending)
                || cause.has_code(CauseCode::ArchiveFailing);
            cause.has_code(CauseCode::NodeNotReady)
                || (is_archive_cause
                    && cause
                        .epochs
                        .iter()
                        .any(|epoch| epoch.precedes(last_epoch.next())))
        };
        let busy_ids = status.health.causes.iter().filter(is_blocking);
        let busy_ids = busy_ids.flat_map(|cause| cause.nodes.iter().copied());
        let down_nodes = status.nodes.iter().filter(|node| !node.is_up);
        let own_id = self.cluster.get_view().node_id;
        let mut ids = busy_ids.chain(down_nodes.map(|node| node.member.id));
        if let Some(id) = ids.find(|&id| id != own_id) {
            bail!(
                "node {id} is down, is starting or has yet to archive an epoch through \
                 {last_epoch}; allow_unarchived expires the results without it"
            );
        }
        Ok(())
    }

    async fn expire_old_epochs(&self, closed_epochs: &[Epoch]) -> Result<()> {
        let schedules =
            closed_epochs.chunk_by(|left, right| left.schedule_id() == right.schedule_id());
        let last_epochs =
            schedules.filter_map(|epochs| epochs.iter().rev().nth(self.retention_epochs? as usize));
        for &last_epoch in Vec::from_iter(last_epochs) {
            let required = match self.allow_unarchived_expiry {
                true => RequiredArchives::Own,
                false => RequiredArchives::All,
            };
            self.expire_results(last_epoch, required).await?;
            tracing::info!(through_epoch = last_epoch.number(), "expired results");
        }
        Ok(())
    }

    async fn archive_epochs_through(
        &self,
        last_epoch: Epoch,
        required: RequiredArchives,
    ) -> Result<()> {
        // This node's metadata may lack a row that was just unhidden through another node.
        let view = match fetch_confirmed_view(self.cluster.as_ref()).await {
            Some(view) => view,
            None => get_ready_view(self.cluster.as_ref())?,
        };
        // An epoch that is not closed in this view could close before the command commits.
        ensure!(
            last_epoch < view.next_epoch,
            "epoch {last_epoch} is not closed"
        );
        let epochs = view
            .epochs
            .range(last_epoch.schedule_id().get_first_epoch()..=last_epoch);
        for (&epoch, epoch_view) in epochs.clone() {
            ensure!(
                epoch_view.state == EpochState::Closed,
                "epoch {epoch} is not closed"
            );
        }
        let deadline = Instant::now() + OPTIONAL_ARCHIVE_TIMEOUT;
        for (&epoch, _) in epochs {
            if required != RequiredArchives::None {
                self.repair_epoch(epoch).await?;
                continue;
            }
            match timeout_at(deadline, self.repair_epoch(epoch)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => {
                    tracing::warn!("allow_unarchived overrides the failure: {error:#}")
                }
                Err(_) => {
                    tracing::warn!(
                        "allow_unarchived overrides the timeout of archiving the epochs {epoch} to {last_epoch}"
                    );
                    break;
                }
            }
        }
        Ok(())
    }

    /// If the repair fails, or its request is dropped, [`Self::apply_settings`] repeats it.
    async fn repair_epoch(&self, epoch: Epoch) -> Result<()> {
        self.update_progress(|progress| {
            let times = &mut progress.verification_times;
            times.retain(|_, time| time.is_none_or(|time| time.elapsed() < VERIFICATION_LIFETIME));
            times.entry(epoch).or_default();
        });
        let guard = scopeguard::guard((), |()| {
            self.update_progress(|progress| progress.archived.retain(|&(other, _)| other != epoch));
            self.unfinished_repairs.notify_one();
        });
        self.archive_epoch(epoch).await?;
        ScopeGuard::into_inner(guard);
        Ok(())
    }

    async fn archive_epoch(&self, epoch: Epoch) -> Result<()> {
        let Some(config) = &self.archive else {
            return Ok(());
        };
        let source = EpochSource::open(&self.cluster, epoch)?;
        // Reopening reads rotated credentials.
        let mut archive = Archive::open(config).await?;
        archive.verifies_content =
            self.progress.lock().verification_times.get(&epoch) == Some(&None);
        let store_epoch = async {
            archive.store_epoch(&source).await?;
            // The writes create the directory again if its mount has vanished meanwhile.
            check_location(config).await
        };
        (store_epoch.await).with_context(|| format!("cannot archive epoch {epoch}"))?;
        if archive.verifies_content {
            (self.progress.lock().verification_times).insert(epoch, Some(Instant::now()));
        }
        Ok(())
    }
}

/// Returns the closed epochs in ascending order, or none while the node is not ready.
fn list_result_versions(view: &ClusterView) -> Vec<(Epoch, ResultVersion)> {
    let epochs = list_closed_epochs(view).into_iter();
    let hidden_rows_hash = hash_hidden_rows(view);
    let get_version = |epoch| {
        let record = &view.epochs[&epoch];
        (
            epoch,
            (
                record.is_incomplete,
                record.restored_shard_count,
                hidden_rows_hash,
            ),
        )
    };
    epochs.filter(|_| view.is_ready).map(get_version).collect()
}

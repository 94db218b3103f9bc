//! Reports the relay's state to a collector, and passes the cluster's answer to the spool.

use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_envelope::{RELAY_SYNC_PATH, RelayDirective, RelayReport, RelaySync};
use asterism_http::upstream::HttpVersion;
use asterism_http::{Method, read_body};
use asterism_spool::SpoolStatus;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Mixing;
use super::configuration_store::read_clocks;
use crate::failures::{Failure, check_status};
use crate::gateways::{POLL_INTERVAL, POLL_TIMEOUT};

/// How often the relay looks for a reason to poll before [`POLL_INTERVAL`] has passed.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DIRECTIVE_BYTES: usize = 1 << 20;
/// A shorter condition is normal, as at the start of an epoch or during an election.
const MIN_CONDITION_DURATION: Duration = Duration::from_secs(3);
const MAX_TEXT_LENGTH: usize = 400;
const FOREIGN_CLUSTER_CAUSE: &str = "the collector is of another cluster than the relay's data \
    directory; apply the right gateways.json, or delete that directory if its cluster or its epochs have ended";
const UNVERIFIED_FAULT: &str = "too few collectors or randomness replicas have answered since its start, so its \
    disk may be an old copy, and it drains no epoch";

/// Since when each reported condition has held.
#[derive(Default)]
struct ConditionTimes {
    fault: Option<Instant>,
    backlog: Option<Instant>,
}

impl Mixing {
    /// Starts a task for each collector, and one that builds the state that they all report.
    pub fn start_polls(self: Arc<Self>, tasks: &mut JoinSet<()>) {
        let mut times = ConditionTimes::default();
        let mut status = self.spool.get_status();
        let syncs = watch::Sender::new(self.build_sync(&status, &mut times));
        let (mixing, receiver) = (self.clone(), syncs.subscribe());
        let poll_gateway = move |url| mixing.clone().poll_gateway(url, receiver.clone());
        tasks.spawn(self.environment.gateways.clone().run_polls(poll_gateway));
        tasks.spawn(async move {
            for check_index in (0..POLL_INTERVAL.as_millis() / CHECK_INTERVAL.as_millis()).cycle() {
                tokio::time::sleep(CHECK_INTERVAL).await;
                // The status takes time in proportion to the number of files.
                if check_index == 0 {
                    status = self.spool.get_status();
                }
                let sync = self.build_sync(&status, &mut times);
                if sync != *syncs.borrow() {
                    syncs.send_replace(sync);
                }
            }
        });
    }

    /// Polls early if the state has changed, or clients wait for a configuration.
    async fn poll_gateway(self: Arc<Self>, url: String, mut syncs: watch::Receiver<RelaySync>) {
        loop {
            let time_ms = (self.configurations.cache.lock()).read_agreed_time_ms(read_clocks());
            let sync = RelaySync {
                unix_ms: time_ms.unwrap_or(0),
                ..syncs.borrow_and_update().clone()
            };
            let exchange = self.exchange_state(&url, &sync);
            self.environment
                .gateways
                .check_gateway(&url, exchange)
                .await;
            let interval = match self.configurations.has_current_document() {
                true => POLL_INTERVAL,
                false => CHECK_INTERVAL,
            };
            _ = tokio::time::timeout(interval, syncs.changed()).await;
        }
    }

    /// Sends `sync` to the collector at `url`, and then fetches its configurations.
    async fn exchange_state(&self, url: &str, sync: &RelaySync) -> Result<(), Failure> {
        let (upstream, request_time) = (&self.environment.gateways.upstream, Instant::now());
        let request =
            upstream.build_request(HttpVersion::Http1, Method::POST, url, RELAY_SYNC_PATH);
        let response = check_status(request.json(sync).timeout(POLL_TIMEOUT).send().await?).await?;
        let body = read_body(reqwest::Body::from(response), MAX_DIRECTIVE_BYTES).await?;
        let directive: RelayDirective = serde_json::from_slice(&body)?;
        let is_foreign = sync.cluster.is_foreign(&directive);
        let node_id = directive.witnesses.as_ref().map(|each| each.node_id);
        (self.environment.witnesses).record_collector(url, node_id, is_foreign);
        if is_foreign {
            return Err(Failure {
                cause: FOREIGN_CLUSTER_CAUSE.into(),
                is_refusal: true,
            });
        }
        {
            let mut state = self.committed_state.lock();
            *state = (*state).max(Some((directive.version, directive.is_synchronized)));
        }
        (self.configurations.cache.lock()).observe_epochs(directive.epochs.keys().copied());
        self.spool.handle_directive(directive, request_time);
        let unix_ms = self.configurations.fetch_documents(upstream, url).await?;
        self.spool.handle_collector_time(unix_ms);
        Ok(())
    }

    fn build_sync(&self, status: &SpoolStatus, times: &mut ConditionTimes) -> RelaySync {
        let fault = (self.check_certificate().and(self.check_health()))
            .and(self.check_server_certificates())
            .err();
        // Clients can upload, so `/healthz` ignores this. But a close may wait for it.
        let fault = fault.or_else(|| {
            (!status.is_verified)
                .then(|| (self.environment.witnesses.health).append_failure(UNVERIFIED_FAULT))
        });
        let is_behind = status.overdue_envelope_count > 0 || !status.can_deliver;
        let usage_percent = (100 * status.size_bytes).checked_div(status.capacity_bytes);
        let upstream = &self.environment.gateways.upstream;
        let has_fault = update_condition(&mut times.fault, fault.is_some());
        let report = RelayReport {
            name: self.environment.peers.own_name.clone(),
            relay_count: self.environment.peers.count_relays(),
            fault: (fault.filter(|_| has_fault)).map(|fault| format!("{fault:.MAX_TEXT_LENGTH$}")),
            has_single_copy: status.single_copy_count > 0,
            has_backlog: update_condition(&mut times.backlog, is_behind),
            spool_usage_percent: usage_percent.unwrap_or(100).min(100) as u8 / 5 * 5,
            token_fingerprint: upstream.compute_token_fingerprint().unwrap_or_default(),
            ..RelayReport::default()
        };
        let mut sync = RelaySync {
            report,
            zone: self.zone.clone(),
            supports_schedules: true,
            ..self.spool.create_sync()
        };
        // A client needs the configuration before it can upload, and a valid certificate.
        sync.spool.accepts_uploads &=
            self.serve_configuration().is_ok() && self.check_certificate().is_ok();
        sync
    }
}

/// Returns whether the condition has held for [`MIN_CONDITION_DURATION`].
fn update_condition(start_time: &mut Option<Instant>, holds: bool) -> bool {
    *start_time = holds.then(|| start_time.unwrap_or_else(Instant::now));
    start_time.is_some_and(|time| time.elapsed() >= MIN_CONDITION_DURATION)
}

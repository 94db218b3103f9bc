//! The requests of a mixing relay: its state, the signed configuration, and batches of envelopes.
//!
//! A batch has one verdict. A status for each envelope would tell the relay, which knows who sent
//! it, whether it is padding or which metric it holds.

use std::time::Duration;

use asterism_cluster_api::{BATCH_REVISION_TIMEOUT, Cause, CauseCode, Refusal};
use asterism_envelope::{
    BatchQuery, DeliveryResult, RelaySync, TIME_HEADER, VERDICT_HEADER, WitnessDirective,
};
use asterism_http::{
    OCTET_STREAM, Problem, Request, Response, StatusCode, build_empty_response, build_response,
    read_body,
};
use asterism_protocol::{Epoch, MAX_BATCH_SIZE_BYTES, ReportStatus, Slot, parse_batch};
use asterism_witness::{VersionReport, WitnessError};
use bytes::Bytes;
use hyper::body::Body;
use hyper::header::HeaderValue;
use tokio::time::Instant;

use crate::Collector;
use crate::ingest::admission::AdmittedBody;
use crate::ingest::catalog::ReportSource;
use crate::ingest::envelopes::EnvelopeOpener;
use crate::ingest::fair_share::DEFERRAL_VERDICT;
use crate::ingest::opening::Opening;
use crate::rejection::Rejection;
use crate::server::senders::Sender;

/// Nodes that wake once per tick add up to 50 ms to each of the six steps of a revision's read, and a
/// batch may wait for the read before its own.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(600);

const UPGRADE_STEP: &str =
    "a relay of release 0.3.0 or earlier must be upgraded, with its data directory";

/// The parameters of `GET /v1/configuration`. Invalid ones are ignored, because clients need the
/// configuration all the same.
pub(crate) struct ConfigurationRequest {
    /// No close would wait for the uploads that such a relay confirms.
    is_from_release_0_2: bool,
    epoch: Option<Epoch>,
    max_slot: Option<Slot>,
}

impl ConfigurationRequest {
    pub fn parse(request: &Request) -> Self {
        let mut pairs = request.uri().query().unwrap_or_default().split('&');
        Self {
            is_from_release_0_2: request.headers().contains_key("asterism-relay-report"),
            epoch: (pairs.clone())
                .find_map(|pair| pair.strip_prefix("epoch=")?.parse().ok().map(Epoch::new)),
            max_slot: pairs.find_map(|pair| pair.strip_prefix("max_slot=")?.parse().ok().map(Slot)),
        }
    }
}

impl Collector {
    pub async fn serve_relay_sync(
        &self,
        body: impl Body<Data = Bytes>,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        check_relay(sender)?;
        // It bypasses the admission of reports, so that an overloaded cluster still hears its relays.
        let body = read_body(body, RelaySync::MAX_SIZE_BYTES).await?;
        let sync = match parse_relay_sync(&body) {
            Ok(sync) => sync,
            Err(detail) => {
                let problem = Problem::new(StatusCode::BAD_REQUEST, detail);
                return Ok(self.reject_request("relay_sync", &problem));
            }
        };
        let directive = self.context.cluster.sync_relay(sync).await;
        let mut directive = directive.ok_or(Rejection::NoDirective)?;
        if let Some(witnesses) = &mut directive.witnesses {
            self.add_replicas(witnesses).await;
        }
        let body = serde_json::to_vec(&directive);
        Ok(build_response(
            "application/json",
            body.expect("a directive has a JSON form"),
        ))
    }

    /// Lets a relay find the randomness replicas, which are its witnesses while the cluster is down.
    async fn add_replicas(&self, witnesses: &mut WitnessDirective) {
        let config = &self.context.config;
        witnesses.replica_urls.clone_from(&config.randomness_urls);
        if let Some(path) = config.randomness_ca_certificate_path.clone() {
            let read_file = move || asterism_credentials::read_text_file(&path).ok();
            let text = self.context.runtime.spawn_blocking(read_file).await;
            witnesses.replica_ca_certificate =
                (text.ok().flatten()).map(|text| select_certificates(&text));
        }
    }

    /// It needs neither the node nor the admission of reports, so that relays confirm uploads under overload.
    pub async fn serve_relay_version(
        &self,
        body: impl Body<Data = Bytes>,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        check_relay(sender)?;
        let body = read_body(body, VersionReport::MAX_SIZE_BYTES).await?;
        Ok(match self.witness.handle_request(&body, None).await {
            Ok(verdict) => build_response(OCTET_STREAM, verdict),
            Err(error) => {
                let status = match error {
                    WitnessError::Malformed => StatusCode::BAD_REQUEST,
                    _ => StatusCode::SERVICE_UNAVAILABLE,
                };
                self.reject_request("relay_sync", &Problem::new(status, error.to_string()))
            }
        })
    }

    pub async fn serve_configuration(
        &self,
        ConfigurationRequest {
            is_from_release_0_2,
            epoch,
            max_slot,
        }: ConfigurationRequest,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        // Clients get the same document, and `simulate` reads the next epoch's as a submitter.
        if sender == Sender::Anonymous {
            return Err(Rejection::Unauthenticated);
        }
        if is_from_release_0_2 {
            let problem = Problem::new(StatusCode::BAD_REQUEST, UPGRADE_STEP);
            return Ok(self.reject_request("relay_sync", &problem));
        }
        self.check_ready()?;
        let file = self.signer_file.clone();
        let result = self
            .context
            .runtime
            .spawn_blocking(move || file.load_signer())
            .await;
        let signer = result.ok().and_then(Result::ok);
        if sender == Sender::Relay {
            // The relays' cached documents hide the failure until the end of the next epoch.
            let message = "A collector cannot load the file of collector.signing_key_path";
            let cause =
                (signer.is_none()).then(|| Cause::new(CauseCode::SigningKeyUnusable, message));
            (self.context.cluster).report_causes("signing_key", Vec::from_iter(cause));
        }
        let signer = signer.ok_or(Rejection::NoSigningKey)?;
        (self.context.cluster).report_verification_keys(signer.list_verification_keys());
        let time = self.context.cluster.fetch_time().await;
        let time = time.ok_or(Refusal::NotReady)?;
        let configuration = self
            .catalog
            .get_snapshot()
            .view()
            .build_configuration(time, epoch, max_slot)?;
        let mut response = build_response(OCTET_STREAM, signer.sign_configuration(configuration));
        response
            .headers_mut()
            .insert(TIME_HEADER, time.wall_ms.into());
        Ok(response)
    }

    pub async fn serve_envelopes(
        &self,
        query: BatchQuery,
        body: impl Body<Data = Bytes>,
        sender: Sender,
    ) -> Result<Response, Rejection> {
        let current_revision = match check_relay(sender) {
            Ok(()) => {
                let revision = self.fetch_batch_revision(&query).await;
                self.context.wait_for_sealed_sizes().await;
                revision
            }
            Err(rejection) => Err(rejection),
        };
        let result = self.ingest_envelopes(query, body, current_revision).await;
        let (mut response, result) = match result {
            Ok(result) => (build_empty_response(StatusCode::NO_CONTENT), result),
            Err(rejection @ Rejection::View(refusal)) => {
                let result = refusal.to_delivery_result(current_revision?);
                let result = result.ok_or(rejection)?;
                (self.finish_request(Err(rejection)), result)
            }
            Err(rejection) => return Err(rejection),
        };
        let verdict = HeaderValue::try_from(result.to_string()).expect("a verdict is ASCII");
        response.headers_mut().insert(VERDICT_HEADER, verdict);
        Ok(response)
    }

    /// Returns the cluster's revision, or `None` if the batch proceeds without it.
    async fn fetch_batch_revision(&self, query: &BatchQuery) -> Result<Option<u32>, Rejection> {
        let revision = self.fetch_revision(ReportSource::Envelope);
        if !query.accepts_provisional {
            return revision.await.map(Some);
        }
        let revision =
            tokio::time::timeout(BATCH_REVISION_TIMEOUT + MAX_BATCHING_DELAY, revision).await;
        Ok(revision.ok().and_then(Result::ok))
    }

    async fn ingest_envelopes(
        &self,
        query: BatchQuery,
        body: impl Body<Data = Bytes>,
        current_revision: Result<Option<u32>, Rejection>,
    ) -> Result<DeliveryResult, Rejection> {
        let opener = current_revision.and_then(|revision| {
            let catalog = self.catalog.get_snapshot();
            let view = catalog.view();
            Ok((
                catalog.get_envelope_opener(&query, revision.unwrap_or(0))?,
                view.list_carried_epochs(query.epoch),
                revision.unwrap_or(view.revision),
                view.select_verdict(&query, revision),
                self.context.plan_deferral(view, &query)?,
            ))
        });
        let precondition = opener.as_ref().map(drop).map_err(|&rejection| rejection);
        let body = self
            .context
            .admit_body(
                body,
                MAX_BATCH_SIZE_BYTES,
                ReportSource::Envelope,
                precondition,
            )
            .await?;
        let (opener, carried_epochs, revision, mut verdict, deferred_flows) = opener?;
        let (has_envelopes, deadline) = (!body.bytes.is_empty(), body.deadline);
        let mut reports = self.open_envelopes(&opener, &carried_epochs, body).await?;
        if let Some(flows) = deferred_flows {
            let others = flows.remove_reports(&self.catalog.get_snapshot(), &reports.bytes)?;
            (reports, verdict) = (reports.replace_bytes(others.into()), DEFERRAL_VERDICT);
        }
        // The relay has confirmed these reports long ago, so no client sees the response time.
        let mut statuses = self
            .ingest_batch(
                reports,
                Opening::AtCollector,
                ReportSource::Envelope,
                revision,
            )
            .await?;
        if has_envelopes && !statuses.contains(&ReportStatus::Accepted) {
            statuses.push(self.commit_empty_intake(query.epoch, deadline).await?);
        }
        for status in statuses {
            match status {
                // A client can cause these, so they must not hold up the others' reports.
                ReportStatus::Accepted
                | ReportStatus::Malformed
                | ReportStatus::TooLarge
                | ReportStatus::UnknownMetric => {}
                ReportStatus::EpochClosed if carried_epochs.len() == 1 => {
                    return Err(Refusal::EpochClosed(query.epoch).into());
                }
                // The closed epoch may not be that of the batch. The retry has a view that tells.
                ReportStatus::EpochClosed
                | ReportStatus::EpochNotStarted
                | ReportStatus::Unavailable => {
                    return Err(Rejection::PartialCommit);
                }
            }
        }
        Ok(verdict)
    }

    /// Takes the time and the failures of a commit of reports. An answer without it would tell the relay
    /// that its envelopes are padding, or of a flooded metric.
    async fn commit_empty_intake(
        &self,
        epoch: Epoch,
        deadline: Instant,
    ) -> Result<ReportStatus, Rejection> {
        let pending = {
            let catalog = self.catalog.get_snapshot();
            let epoch = catalog
                .get_open_epoch(epoch)
                .ok_or(Rejection::PartialCommit)?;
            let (queue, counts) = (epoch.get_queue(ReportSource::Envelope), Default::default());
            queue.append_reports(
                &[],
                Bytes::new(),
                counts,
                &[],
                catalog.metric_count(),
                Some(deadline),
            )
        };
        match pending.wait_for_commit().await {
            Ok(()) => Ok(ReportStatus::Accepted),
            Err(cause) if cause.status() == ReportStatus::Unavailable => Err(cause),
            Err(cause) => Ok(cause.status()),
        }
    }

    /// Returns the batch of the reports in the envelopes of `body`.
    async fn open_envelopes(
        &self,
        opener: &EnvelopeOpener,
        carried_epochs: &[Epoch],
        mut body: AdmittedBody,
    ) -> Result<AdmittedBody, Rejection> {
        body.acquire_compute_permit().await;
        let envelopes = Vec::from_iter(parse_batch(&body.bytes)?);
        let opened = opener.open_envelopes(&envelopes, carried_epochs).await;
        let metrics = &self.context.metrics;
        metrics
            .padding_envelopes
            .inc_by(opened.padding_count as u64);
        metrics.count_rejected_reports("envelope", opened.invalid_count);
        Ok(body.replace_bytes(opened.reports.into()))
    }
}

/// Leaves out anything else that the operator keeps in a PEM file, such as a private key.
fn select_certificates(text: &str) -> String {
    const LAST_LINE: &str = "-----END CERTIFICATE-----";
    let blocks = text.match_indices("-----BEGIN CERTIFICATE-----");
    (blocks.filter_map(|(index, _)| text[index..].split_once(LAST_LINE)))
        .map(|(block, _)| format!("{block}{LAST_LINE}\n"))
        .collect()
}

fn parse_relay_sync(body: &[u8]) -> Result<RelaySync, String> {
    let sync: RelaySync = serde_json::from_slice(body)
        .map_err(|error| format!("the body is invalid: {error}; {UPGRADE_STEP}"))?;
    if sync.zone.len() > RelaySync::MAX_NAME_SIZE_BYTES {
        return Err(format!(
            "zone has {} bytes, expected at most {}",
            sync.zone.len(),
            RelaySync::MAX_NAME_SIZE_BYTES
        ));
    }
    match sync.report.name.len() {
        1..=RelaySync::MAX_NAME_SIZE_BYTES => Ok(sync),
        size => Err(format!(
            "report.name has {size} bytes, expected 1 to {}",
            RelaySync::MAX_NAME_SIZE_BYTES
        )),
    }
}

/// Anyone else could delay a close, add reports after the grace period, bypass the relays' quotas,
/// and read revealed keys from the response time.
fn check_relay(sender: Sender) -> Result<(), Rejection> {
    (sender == Sender::Relay)
        .then_some(())
        .ok_or(Rejection::Unauthenticated)
}

//! The requests of one session, in the order in which the shipped client sends them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_client_core::failover::{CONFIGURATION_HEDGE_MS, EVALUATION_HEDGE_MS, UploadAttempts};
use asterism_client_core::services::{KEY_DESTROYED_STATUS, KEYS_PATH};
use asterism_client_core::{HttpResponse, OBLIVIOUS_REQUEST_MEDIA_TYPE, ObliviousRelay};
use asterism_deployment::{StatusError, get_response_status};
use asterism_envelope::{ConfigurationResponse, UPLOAD_PATH, Upload};
use asterism_oprf::{ELEMENT_SIZE_BYTES, format_evaluation_path};
use asterism_protocol::{Epoch, ReportStatus};
use tokio::time::{Instant, timeout};

use super::addresses::{find_client_region, get_source_address};
use super::fleet::{Fleet, Route};
use super::preparation::{Evaluation, ObliviousRequest, Requests, Session};
use super::service::{Request, RetryPolicy, ServiceClient};
use super::summary::Statistics;

const OCTET_STREAM: &str = "application/octet-stream";

impl Fleet {
    /// Returns once every report of `session` is confirmed.
    pub async fn run_session(&self, session: Session, statistics: &Statistics) -> Result<()> {
        let address = get_source_address(session.client, self.options.has_regions);
        let period = &self.periods[session.period_index];
        let mut client = SessionClient {
            fleet: self,
            region: find_client_region(address),
            due_offset: self.get_due_offset(session.position),
            carrier: period.carrier,
            epochs: period.list_epochs(),
            statistics,
            relays: ServiceClient::new(&self.relays, address, &statistics.relays),
            randomness: ServiceClient::new(&self.randomness, address, &statistics.randomness),
        };
        match (session.requests, &self.route) {
            (Requests::Upload(evaluations, envelopes), _) => {
                client
                    .upload_envelopes(session.is_first, evaluations, &envelopes)
                    .await?;
            }
            (Requests::Oblivious(evaluations, config, reports), Route::Oblivious(relay)) => {
                (client.send_reports(relay, evaluations, config, reports)).await?;
            }
            (Requests::Real(measurements), Route::Real(clients)) => {
                (clients.run_session(self, &measurements, statistics)).await?;
            }
            _ => unreachable!("the requests were prepared for the fleet's route"),
        }
        client.relays.finish_session().await;
        client.randomness.finish_session().await;
        Ok(())
    }
}

struct SessionClient<'a> {
    fleet: &'a Fleet,
    /// `None` without emulated regions.
    region: Option<usize>,
    /// When the session was due, from the start of the run.
    due_offset: Duration,
    carrier: Epoch,
    /// For each of the schema's schedules, the epoch of the reports, until a service shows that a later
    /// one has started.
    epochs: Vec<Epoch>,
    statistics: &'a Statistics,
    relays: ServiceClient<'a>,
    randomness: ServiceClient<'a>,
}

impl SessionClient<'_> {
    async fn upload_envelopes(
        &mut self,
        is_first_session: bool,
        evaluations: Vec<Evaluation>,
        envelopes: &[u8],
    ) -> Result<()> {
        let start_time = Instant::now();
        let (epoch, min_epochs) = (self.carrier, self.epochs.clone());
        // A client keeps the metric list from its first session.
        let paths = self.fleet.configuration_paths.iter();
        for path in paths.take(1 + usize::from(is_first_session)) {
            // Like a real client, it evaluates in the served epoch, but its reports are sealed already.
            self.epochs = self.fetch_served_epochs(path, &min_epochs).await?;
        }
        let configuration_duration = start_time.elapsed();
        (self.send_evaluations(evaluations, Some(EVALUATION_HEDGE_MS))).await?;

        let upload_time = Instant::now();
        let request_upload = |is_repeat| {
            let upload = Upload {
                epoch,
                is_repeat,
                envelopes,
            };
            let check = move |response: HttpResponse| {
                let is_receipt = response.body == upload.compute_receipt().0;
                ensure!(is_receipt, "the body is not the upload's receipt");
                Ok(())
            };
            Ok((
                Request(UPLOAD_PATH, Some((OCTET_STREAM, upload.encode()))),
                check,
            ))
        };
        let policy = RetryPolicy::Upload(UploadAttempts::new(epoch));
        (self.relays.send_request(policy, request_upload)).await?;
        let latency = configuration_duration + upload_time.elapsed();
        self.statistics
            .record_confirmation(self.region, self.due_offset, latency);
        let mut samples = self.statistics.samples.borrow_mut();
        samples.configuration.record(configuration_duration, 1);
        samples.upload.record(latency - configuration_duration, 1);
        Ok(())
    }

    async fn fetch_served_epochs(
        &mut self,
        path: &str,
        min_epochs: &[Epoch],
    ) -> Result<Vec<Epoch>> {
        let check_epochs = |response: HttpResponse| {
            let documents = ConfigurationResponse::parse(&response.body)?
                .documents
                .into_iter();
            let served_epochs = documents.map(|document| Ok(document.parse_unverified()?.epoch));
            let served_epochs = served_epochs.collect::<Result<Vec<_>>>()?;
            let find_served_epoch = |&min_epoch: &Epoch| {
                (served_epochs.iter().copied())
                    .find(|epoch| epoch.count_since(min_epoch).is_some())
                    .with_context(|| {
                        format!(
                            "the configuration has {served_epochs:?}, expected epoch {min_epoch}"
                        )
                    })
            };
            min_epochs.iter().map(find_served_epoch).collect()
        };
        let request_configuration = |_| Ok((Request(path, None), check_epochs));
        let policy = RetryPolicy::Failover(Some(CONFIGURATION_HEDGE_MS));
        (self.relays.send_request(policy, request_configuration)).await
    }

    /// The client leaves out its random delays, which are longer than a run.
    async fn send_reports(
        &mut self,
        relay: &ObliviousRelay,
        evaluations: Vec<Evaluation>,
        config_request: ObliviousRequest,
        reports: Vec<ObliviousRequest>,
    ) -> Result<()> {
        let request_keys = |_| Ok((Request(KEYS_PATH, None), |_| Ok(())));
        self.randomness
            .send_request(RetryPolicy::Failover(None), request_keys)
            .await?;
        self.send_oblivious_request(relay, config_request, 200)
            .await?;
        self.send_evaluations(evaluations, None).await?;
        for report in reports {
            let (start_time, status) = (Instant::now(), ReportStatus::Accepted.code());
            self.send_oblivious_request(relay, report, status).await?;
            (self.statistics).record_confirmation(
                self.region,
                self.due_offset,
                start_time.elapsed(),
            );
        }
        Ok(())
    }

    async fn send_oblivious_request(
        &mut self,
        relay: &ObliviousRelay,
        mut request: ObliviousRequest,
        expected_status: u16,
    ) -> Result<()> {
        let start_attempt = |_| {
            let (body, key) = request.start_attempt(relay)?;
            let check = move |outer| {
                let inner = key.decapsulate_response(outer, 0)?;
                let is_expected = inner.status == expected_status;
                ensure!(is_expected, StatusError::new(inner.status, &inner.body));
                Ok(())
            };
            Ok((
                Request("/", Some((OBLIVIOUS_REQUEST_MEDIA_TYPE, body))),
                check,
            ))
        };
        self.relays
            .send_request(RetryPolicy::Failover(None), start_attempt)
            .await
    }

    async fn send_evaluations(
        &mut self,
        evaluations: Vec<Evaluation>,
        hedge_delay_ms: Option<u64>,
    ) -> Result<()> {
        for (schedule_index, evaluation) in evaluations.into_iter().enumerate() {
            (self.evaluate_prefixes(schedule_index, evaluation, hedge_delay_ms)).await?;
        }
        Ok(())
    }

    async fn evaluate_prefixes(
        &mut self,
        schedule_index: usize,
        evaluation: Evaluation,
        hedge_delay_ms: Option<u64>,
    ) -> Result<()> {
        let mut epoch = self.epochs[schedule_index];
        let (start_time, elements) = (Instant::now(), evaluation.as_bytes());
        let response = loop {
            let path = format_evaluation_path(epoch.number());
            match self.send_evaluation(&path, elements, hedge_delay_ms).await {
                // A session that crosses the rollover evaluates again, but keeps its sealed reports.
                Err(error) if is_key_destroyed(&error) => epoch = epoch.next(),
                result => break result?,
            }
        };
        let mut samples = self.statistics.samples.borrow_mut();
        samples.evaluation.record(start_time.elapsed(), 1);
        samples.evaluation_count += (elements.len() / ELEMENT_SIZE_BYTES - 1) as u64;
        // The fleet has no public key of an epoch that it did not plan for.
        if let Evaluation::Sampled(batch) = evaluation
            && let Some(keys) = (self.fleet.periods.iter())
                .map(|period| &period.epochs[schedule_index])
                .find(|keys| keys.epoch == epoch)
        {
            samples.proofs.push((batch, keys.randomness_key, response));
        }
        Ok(())
    }

    async fn send_evaluation(
        &mut self,
        path: &str,
        elements: &[u8],
        hedge_delay_ms: Option<u64>,
    ) -> Result<Vec<u8>> {
        let deadline = Instant::now() + self.fleet.options.stall_timeout();
        let check = |response: HttpResponse| {
            let (size_bytes, expected_bytes) = (response.body.len(), elements.len());
            ensure!(
                size_bytes == expected_bytes,
                "the response has {size_bytes} bytes, expected {expected_bytes}"
            );
            Ok(response.body)
        };
        let start_attempt = |_| {
            Ok((
                Request(path, Some((OCTET_STREAM, elements.to_vec()))),
                check,
            ))
        };
        let policy = RetryPolicy::Failover(hedge_delay_ms);
        let send_directly = || self.randomness.send_request(policy, start_attempt);
        while self.fleet.has_forwarding {
            let mut forwarded = Box::pin(
                self.relays
                    .send_request(RetryPolicy::Forwarded, start_attempt),
            );
            let Ok(result) =
                timeout(Duration::from_millis(EVALUATION_HEDGE_MS), &mut forwarded).await
            else {
                self.statistics.randomness.borrow_mut().hedge_count += 1;
                return tokio::select! {
                    Ok(response) = forwarded => Ok(response),
                    result = send_directly() => result,
                };
            };
            drop(forwarded);
            if result.as_ref().err().is_none_or(is_key_destroyed) || Instant::now() >= deadline {
                return result;
            } else if !self.relays.wait_for_forwarding_retry().await {
                break;
            }
        }
        send_directly().await
    }
}

fn is_key_destroyed(error: &anyhow::Error) -> bool {
    get_response_status(error).is_some_and(|status| status == KEY_DESTROYED_STATUS)
}

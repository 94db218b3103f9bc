//! Sends reports of epoch 0 that no client has sealed, directly or through the relays.

use std::sync::Arc;
use std::time::Duration;

use asterism_deployment::ClusterFile;
use asterism_envelope::{
    CONFIGURATION_PATH, EnvelopeKey, EpochConfiguration, UPLOAD_PATH, Upload, UploadLayout,
};
use asterism_protocol::{Epoch, Header, Metric, Slot, Tag, append_to_batch};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;

use super::TestCluster;

const CONCURRENT_REQUEST_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    Direct,
    Relays,
}

pub struct RawSender {
    client: reqwest::Client,
    file: ClusterFile,
    /// Present if the reports go through the relays.
    envelope_key: Option<EnvelopeKey>,
}

impl RawSender {
    pub async fn new(cluster: &TestCluster, route: Route) -> Arc<Self> {
        let (client, file) = (cluster.create_http_client(), cluster.load_file());
        let mut envelope_key = None;
        if route == Route::Relays {
            let url = format!("{}{CONFIGURATION_PATH}", file.relay_urls[0]);
            let document = client.get(url).send().await.unwrap().bytes().await.unwrap();
            envelope_key = Some(
                EpochConfiguration::parse_unverified(&document)
                    .unwrap()
                    .envelope_key,
            );
        }
        Arc::new(Self {
            client,
            file,
            envelope_key,
        })
    }

    /// Builds and sends `batch_count` batches concurrently.
    pub async fn send_batches(
        self: &Arc<Self>,
        batch_count: usize,
        build_batch: impl Fn(usize) -> Vec<Vec<u8>> + Clone + Send + 'static,
    ) {
        let send_batch = async |index| {
            let (sender, build_batch) = (self.clone(), build_batch.clone());
            let task = tokio::spawn(async move { sender.send_reports(&build_batch(index)).await });
            task.await.unwrap();
        };
        stream::iter(0..batch_count)
            .for_each_concurrent(CONCURRENT_REQUEST_COUNT, send_batch)
            .await;
    }

    /// Repeats each request until it is acknowledged, and returns the number of refusals.
    pub async fn send_reports(&self, reports: &[Vec<u8>]) -> usize {
        let mut refusal_count = 0;
        for body in self.encode_requests(reports) {
            while !self.post_request(body.clone()).await {
                refusal_count += 1;
                assert!(refusal_count < 1000, "the reports are always refused");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        refusal_count
    }

    fn encode_requests(&self, reports: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let Some(key) = &self.envelope_key else {
            let mut batch = Vec::new();
            (reports.iter()).for_each(|report| append_to_batch(&mut batch, report));
            return vec![batch];
        };
        let layout = UploadLayout::new([reports[0].len()]);
        let encode_upload = |reports| {
            let envelopes = layout.seal_envelopes(key, Epoch::new(0), reports, &mut rand::rng());
            let upload = Upload {
                epoch: Epoch::new(0),
                is_repeat: false,
                envelopes: &envelopes.unwrap(),
            };
            upload.encode()
        };
        let report_count = layout.count_fitting_reports(reports.iter().map(Vec::len));
        reports.chunks(report_count).map(encode_upload).collect()
    }

    /// Returns whether every report of `body` is acknowledged.
    async fn post_request(&self, body: Vec<u8>) -> bool {
        let select_url = |urls: &[String]| urls.choose(&mut rand::rng()).unwrap().clone();
        let request = match self.envelope_key {
            Some(_) => self
                .client
                .post(select_url(&self.file.relay_urls) + UPLOAD_PATH),
            None => (self
                .client
                .post(select_url(&self.file.collector_urls) + "/v1/reports/batch"))
            .bearer_auth(self.file.submitter_token.as_ref().unwrap()),
        };
        let Ok(response) = request.body(body).send().await else {
            return false;
        };
        let is_saved = |statuses: &[u8]| statuses.chunks(2).all(|status| status == [0, 204]);
        response.status() == 200
            && (response.bytes().await)
                .is_ok_and(|body| self.envelope_key.is_some() || is_saved(&body))
    }
}

/// Returns a report with `tag`, a random share and a random ciphertext.
pub fn build_random_report(metric: &Metric, epoch: Epoch, tag: Tag) -> Vec<u8> {
    let mut body = vec![0; metric.layer_size_bytes(0) - tag.0.len()];
    rand::fill(&mut body[..]);
    [&create_header(metric, epoch).encode()[..], &tag.0, &body].concat()
}

pub fn create_header(metric: &Metric, epoch: Epoch) -> Header {
    Header {
        metric_id: metric.id(),
        epoch,
        slot: Slot(0),
        nonce: rand::random(),
    }
}

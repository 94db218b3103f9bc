//! The record of every upload and envelope: what it holds, and when it was confirmed and committed.

use std::collections::{BTreeMap, BTreeSet};

use asterism_envelope::{EnvelopeKey, EnvelopeSecret, Receipt, Upload};
use asterism_oprf::ServerKey;
use asterism_protocol::{
    Epoch, Header, LayerCipher, LayerSecrets, PublicKeyBytes, Tag, build_oprf_input, parse_batch,
    read_tag, split_report,
};
use asterism_spool::UploadFailure;

use super::RelayId;
use super::browsers::VALUES;
use super::host::UploadResult;
use crate::simulation::Simulation;
use crate::workload::Report;

#[derive(Default)]
pub(crate) struct Ledger {
    pub uploads: BTreeMap<Receipt, TrackedUpload>,
    pub envelopes: Vec<TrackedEnvelope>,
    /// The epochs whose deletion some node has shown as confirmed.
    pub deleted_epochs: BTreeSet<Epoch>,
    /// A recovery can give one epoch several keys.
    pub(super) envelope_secrets: BTreeMap<(Epoch, [u8; 32]), EnvelopeSecret>,
    randomness_keys: BTreeMap<[u8; 32], ServerKey>,
    layers: BTreeMap<Tag, (&'static str, LayerCipher)>,
    envelope_indexes: BTreeMap<Vec<u8>, usize>,
    /// Indexes in `Model::reports`.
    report_indexes: BTreeMap<Vec<u8>, usize>,
    shared_tags: BTreeSet<(usize, Tag)>,
}

pub(crate) struct TrackedUpload {
    pub epoch: Epoch,
    key: EnvelopeKey,
    /// Indexes in `Model::reports`.
    pub report_indexes: Vec<usize>,
    /// The relay of each attempt that was not refused.
    pub relays: Vec<RelayId>,
    /// Whether any attempt had the `repeat` flag.
    pub is_repeat: bool,
    /// Whether such an attempt stated no age, because its reports were sent in other bytes before.
    pub is_encrypted_again: bool,
    pub first_attempt_ms: u64,
    /// When a relay first sent the receipt, which need not have reached the client.
    pub confirmed_ms: Option<u64>,
}

pub(crate) struct TrackedEnvelope {
    pub receipt: Receipt,
    /// `None` for padding.
    pub report_index: Option<usize>,
    pub commit_times_ms: Vec<u64>,
}

impl Ledger {
    /// Returns the real key that stands for `model_key`, a key of the randomness service's model.
    pub(super) fn get_randomness_key(&mut self, model_key: PublicKeyBytes) -> &ServerKey {
        (self.randomness_keys.entry(model_key.0))
            .or_insert_with(|| ServerKey::derive(&model_key.0, &[]))
    }

    /// Counts the commits of `envelope` beyond one for each attempt of its client at another relay.
    pub fn count_redeliveries(&self, envelope: &TrackedEnvelope) -> usize {
        let relays = BTreeSet::from_iter(&self.uploads[&envelope.receipt].relays);
        envelope.commit_times_ms.len().saturating_sub(relays.len())
    }
}

impl Simulation {
    /// Records that `upload` of browser `client` has arrived at `relay`.
    pub(super) fn record_upload(
        &mut self,
        client: usize,
        relay: RelayId,
        upload: Upload<'_>,
        has_age: bool,
    ) {
        let receipt = upload.compute_receipt();
        let known = self.relays.ledger.uploads.remove(&receipt);
        let mut tracked = known.unwrap_or_else(|| self.open_upload(client, upload));
        tracked.relays.push(relay);
        tracked.is_repeat |= upload.is_repeat;
        tracked.is_encrypted_again |= upload.is_repeat && !has_age;
        for &index in &tracked.report_indexes {
            self.model.record_attempt(index, self.now_ms);
        }
        tracing::debug!(time_ms = self.get_log_time_ms(), %relay, %upload.epoch, upload.is_repeat, ?tracked.report_indexes, "upload");
        self.relays.ledger.uploads.insert(receipt, tracked);
    }

    pub(super) fn record_upload_result(
        &mut self,
        receipt: Receipt,
        relay: RelayId,
        result: UploadResult,
    ) {
        let tracked = self.relays.ledger.uploads.get_mut(&receipt);
        let tracked = tracked.expect("the upload is recorded");
        match result {
            Ok(_) => {
                tracked.confirmed_ms.get_or_insert(self.now_ms);
                for &index in &tracked.report_indexes {
                    (self.model.reports[index].acknowledged_ms).get_or_insert(self.now_ms);
                }
            }
            Err(UploadFailure::Refused(_)) => {
                let index = tracked.relays.iter().position(|&other| other == relay);
                tracked
                    .relays
                    .remove(index.expect("the attempt is recorded"));
                for &index in &tracked.report_indexes {
                    self.model.reports[index].unrefused_attempt_count -= 1;
                }
            }
            Err(UploadFailure::Unknown) => {}
        }
    }

    /// Returns the indexes of the envelopes in `batch` that `key` opens.
    pub(super) fn find_envelopes(
        &self,
        epoch: Epoch,
        key: EnvelopeKey,
        batch: &[u8],
    ) -> Vec<usize> {
        let ledger = &self.relays.ledger;
        let find_envelope = |bytes: &[u8]| {
            let index = ledger.envelope_indexes.get(bytes);
            let index = *index.expect("a relay delivers an envelope that no client has sent");
            let upload = &ledger.uploads[&ledger.envelopes[index].receipt];
            assert_eq!(upload.epoch, epoch, "a batch mixes epochs");
            (upload.key == key).then_some(index)
        };
        let envelopes = parse_batch(batch).expect("a relay's batch is well-formed");
        let indexes = Vec::from_iter(envelopes.filter_map(find_envelope));
        tracing::debug!(time_ms = self.get_log_time_ms(), %epoch, ?indexes, "envelopes");
        indexes
    }

    pub(super) fn record_commit(&mut self, envelope_indexes: &[usize]) {
        for &index in envelope_indexes {
            let envelope = &mut self.relays.ledger.envelopes[index];
            envelope.commit_times_ms.push(self.now_ms);
            if let Some(index) = envelope.report_index {
                (self.model.reports[index].committed_ms).get_or_insert(self.now_ms);
            }
        }
    }

    fn open_upload(&mut self, client: usize, upload: Upload<'_>) -> TrackedUpload {
        let (epoch, receipt) = (upload.epoch, upload.compute_receipt());
        let open_envelopes = |(&(_, key), secret): (&(Epoch, [u8; 32]), &EnvelopeSecret)| {
            let reports = upload
                .split_envelopes()
                .map(|bytes| secret.open_envelope(epoch, bytes).ok());
            Some((EnvelopeKey(key), reports.collect::<Option<Vec<_>>>()?))
        };
        let (key, reports) = (self.relays.ledger.envelope_secrets)
            .range((epoch, [0; 32])..)
            .find_map(open_envelopes)
            .expect("a client uses a key that a collector has announced");
        let mut report_indexes = Vec::new();
        for (bytes, report) in upload.split_envelopes().zip(reports) {
            let report_index = (!report.is_empty()).then(|| self.track_report(client, report));
            report_indexes.extend(report_index);
            let ledger = &mut self.relays.ledger;
            (ledger.envelope_indexes).insert(bytes.to_vec(), ledger.envelopes.len());
            ledger.envelopes.push(TrackedEnvelope {
                receipt,
                report_index,
                commit_times_ms: Vec::new(),
            });
        }
        TrackedUpload {
            epoch,
            key,
            report_indexes,
            relays: Vec::new(),
            is_repeat: false,
            is_encrypted_again: false,
            first_attempt_ms: self.now_ms,
            confirmed_ms: None,
        }
    }

    fn track_report(&mut self, client: usize, bytes: Vec<u8>) -> usize {
        if let Some(&index) = self.relays.ledger.report_indexes.get(&bytes) {
            return index;
        }
        let report = self.decrypt_report(client, &bytes);
        self.relays.browsers.remove_measurement(client, &report);
        let index = self.model.add_report(report);
        self.relays.ledger.report_indexes.insert(bytes, index);
        index
    }

    /// Finds the values of a report by trying each of [`VALUES`] in each layer.
    fn decrypt_report(&mut self, client: usize, bytes: &[u8]) -> Report {
        let (ledger, mut buffer) = (&mut self.relays.ledger, bytes.to_vec());
        let header = Header::parse(bytes).expect("a client's report is well-formed");
        let (epoch, mut metrics) = (header.epoch, self.workload.metrics.iter().enumerate());
        let (metric_index, metric) = metrics
            .find(|(_, metric)| metric.id() == header.metric_id)
            .expect("a client has the workload's metrics");
        let (mut context, mut layer) = split_report(&mut buffer).expect("the header is valid");
        let (mut values, mut has_shares) = (Vec::new(), Vec::new());
        for (index, format) in metric.layer_formats().iter().enumerate() {
            let tag = read_tag(layer).expect("a report has a layer for each attribute");
            for value in VALUES {
                if ledger.layers.contains_key(&tag) {
                    break;
                }
                let key = ledger.get_randomness_key(self.randomness.published_keys[&epoch]);
                let derive_secrets = || {
                    let input = build_oprf_input(metric, epoch, &[&values[..], &[value]].concat());
                    let output = key.evaluate_input(&input.ok()?).ok()?;
                    LayerSecrets::derive(metric, epoch, index, context.parent_tag(), value, &output)
                        .ok()
                };
                let secrets = derive_secrets().expect("every value is valid");
                let cipher = LayerCipher::new(&secrets.derive_key());
                ledger.layers.insert(secrets.tag(), (value, cipher));
            }
            let (value, cipher) = &ledger.layers[&tag];
            let has_share = format.layout().has_share(layer);
            assert!(
                !has_share || ledger.shared_tags.insert((client, tag)),
                "P2: client {client} has two shares of one tag"
            );
            values.push(*value);
            has_shares.push(has_share);
            layer = (cipher.open_layer(&mut context, layer, value.as_bytes(), format))
                .expect("the tag identifies the key");
        }
        Report {
            epoch,
            metric_index,
            values: values.into_iter().map(String::from).collect(),
            has_shares,
            #[cfg(test)]
            slot: header.slot,
            bytes: bytes.to_vec(),
        }
    }
}

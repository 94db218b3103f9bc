//! Turns a workload into request bodies, on any number of threads.

mod keyed_hash;
mod randomness;
mod secrets;
mod timeline;

use std::borrow::Borrow;
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use asterism_protocol::{ClientSecret, Epoch, Header, LayerSecrets, Share, Slot, seal_report};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::reveal_lag::PrefixSample;
use crate::workload::{MAX_DEPTH, Measurement, Prefix, SendOrder, Workload};
pub(crate) use keyed_hash::KeyedHashSecrets;
use randomness::Randomness;
pub(crate) use randomness::{RandomnessClient, encode_oprf_input};
use secrets::SecretsCache;
use timeline::{CommitOutcome, Segment};
pub(crate) use timeline::{Timeline, get_current_epoch};

/// Consecutive requests of the stream.
pub(crate) struct Chunk {
    pub requests: Vec<Request>,
    pub sealed_time: Instant,
}

/// The body of one HTTP request: a report or a batch.
pub(crate) struct Request {
    pub body: Vec<u8>,
    pub report_count: u64,
    pub epoch: Epoch,
    /// One entry for each share in the body whose prefix is sampled for the reveal lag.
    pub sampled_prefixes: Vec<Prefix>,
}

/// The state that all generator threads share.
pub(crate) struct Generator {
    pub workload: Workload,
    pub order: SendOrder,
    pub timeline: Timeline,
    /// `None` selects the keyed hash.
    pub randomness_client: Option<RandomnessClient>,
    pub prefix_sample: Option<PrefixSample>,
    pub batch_size: usize,
    pub runtime: Handle,
    pub shutdown: CancellationToken,
    /// Cancelled once the first chunk is queued or abandoned. It has the first shares of the common
    /// values, and real clients send no later report before that one. See `journal/cold-start.md`.
    pub first_chunk_end: CancellationToken,
}

struct PlannedReport {
    measurement: Measurement,
    is_replay: bool,
    /// Its index in the chunk, in the order of sending.
    send_index: usize,
}

impl Generator {
    /// Generates chunks on the calling thread until the stream ends or the run is cancelled.
    pub fn generate_chunks(&self, queue: &flume::Sender<Chunk>) -> Result<()> {
        let mut cache = SecretsCache::new(self.workload.schema);
        while let Some((positions, mut segment)) = self.timeline.claim_chunk() {
            let first_chunk_guard =
                (positions.start == 0).then(|| self.first_chunk_end.drop_guard_ref());
            let (reports, layers) = loop {
                let reports = self.plan_reports(&positions, segment);
                let prefixes = reports
                    .iter()
                    .flat_map(|report| self.workload.list_prefixes(&report.measurement));
                let layers = match &self.randomness_client {
                    Some(client) => cache.get_secrets(segment.epoch, prefixes, |missing| {
                        self.get_randomness(client, segment.epoch, missing)
                    })?,
                    None => Some(Vec::new()),
                };
                if self.shutdown.is_cancelled() {
                    return Ok(());
                }
                match self.timeline.commit_chunk(
                    &positions,
                    segment,
                    layers.is_some(),
                    &self.shutdown,
                )? {
                    CommitOutcome::Committed => {
                        break (
                            reports,
                            layers.expect("a chunk commits only with its randomness"),
                        );
                    }
                    CommitOutcome::Moved(next_segment) => segment = next_segment,
                    CommitOutcome::Cancelled => return Ok(()),
                }
            };
            let requests = self.build_requests(segment.epoch, &reports, &layers);
            if first_chunk_guard.is_none() {
                self.runtime.block_on(self.first_chunk_end.cancelled());
            }
            if queue
                .send(Chunk {
                    requests,
                    sealed_time: Instant::now(),
                })
                .is_err()
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns each epoch that the stream has reached, with the indexes of the fleet's reports.
    pub fn list_epochs(&self) -> Vec<(Epoch, Range<u64>)> {
        let segments = self.timeline.list_segments();
        let starts = segments
            .iter()
            .map(|&segment| self.get_start_index(segment));
        let ends = starts.clone().skip(1).chain([self.workload.report_count]);
        let ranges = starts.zip(ends).map(|(start, end)| start..end);
        let epochs = segments.iter().map(|segment| segment.epoch).zip(ranges);
        epochs
            .filter(|(_, report_indexes)| !report_indexes.is_empty())
            .collect()
    }

    fn get_start_index(&self, segment: Segment) -> u64 {
        match segment.start_position {
            0 => 0,
            position => self.order.get_next_original(position),
        }
    }

    /// Returns the chunk's reports with equal prefixes adjacent, so that sealing loads each key
    /// schedule and polynomial into the CPU cache once per chunk.
    fn plan_reports(&self, positions: &Range<u64>, segment: Segment) -> Vec<PlannedReport> {
        let start_index = self.get_start_index(segment);
        let mut reports: Vec<_> = positions
            .clone()
            .filter_map(|position| self.order.get_report(position, segment.start_position))
            .enumerate()
            .map(|(send_index, (report_index, is_replay))| PlannedReport {
                measurement: self.workload.get_measurement(report_index, start_index),
                is_replay,
                send_index,
            })
            .collect();
        reports.sort_by_cached_key(|PlannedReport { measurement, .. }| {
            measurement.values.to_sort_key(measurement.metric_index)
        });
        reports
    }

    fn get_randomness(
        &self,
        client: &RandomnessClient,
        epoch: Epoch,
        prefixes: &[Prefix],
    ) -> Result<Option<Vec<Randomness>>> {
        let outputs = self
            .shutdown
            .run_until_cancelled(client.get_outputs(epoch, prefixes));
        self.runtime.block_on(outputs).unwrap_or(Ok(None))
    }

    /// `layers` has the secrets of all `reports`, or is empty with the keyed hash.
    fn build_requests(
        &self,
        epoch: Epoch,
        reports: &[PlannedReport],
        layers: &[Rc<LayerSecrets>],
    ) -> Vec<Request> {
        let schema = self.workload.schema;
        let report_size_bytes = schema.max_report_size_bytes();
        // Every report of the direct path's workloads has the same size,
        // so every frame of a batch has the same length prefix.
        let mut frame = Vec::new();
        if self.batch_size > 1 {
            frame.extend((report_size_bytes as u16).to_be_bytes());
        }
        let length_prefix_bytes = frame.len();
        let create_request = |reports: &[PlannedReport]| Request {
            body: vec![0; reports.len() * (length_prefix_bytes + report_size_bytes)],
            report_count: reports.len() as u64,
            epoch,
            sampled_prefixes: Vec::new(),
        };
        let mut requests: Vec<_> = reports
            .chunks(self.batch_size)
            .map(create_request)
            .collect();
        let mut layers_by_report = layers.chunks(schema.max_depth());
        let mut keyed_hash = KeyedHashSecrets::new(schema, epoch);
        for report in reports {
            let measurement = &report.measurement;
            let slot = self.workload.get_slot(measurement.report_index);
            frame.truncate(length_prefix_bytes);
            if let Some(layers) = layers_by_report.next() {
                seal_measurement(&self.workload, epoch, slot, measurement, layers, &mut frame);
            } else {
                let layers = keyed_hash.derive_layers(self.workload.list_prefixes(measurement));
                seal_measurement(&self.workload, epoch, slot, measurement, layers, &mut frame);
            }
            let request = &mut requests[report.send_index / self.batch_size];
            let offset = report.send_index % self.batch_size * frame.len();
            request.body[offset..][..frame.len()].copy_from_slice(&frame);
            if let Some(sample) = self.prefix_sample
                && !report.is_replay
            {
                let shared = self
                    .workload
                    .list_prefixes(measurement)
                    .skip(measurement.repeated_depth);
                request
                    .sampled_prefixes
                    .extend(shared.filter(|&prefix| sample.contains(prefix)));
            }
        }
        requests
    }
}

/// Appends the report of `measurement` to `output`.
pub(crate) fn seal_measurement(
    workload: &Workload,
    epoch: Epoch,
    slot: Slot,
    measurement: &Measurement,
    layers: &[impl Borrow<LayerSecrets>],
    output: &mut Vec<u8>,
) {
    let mut shares = [Share::ABSENT; MAX_DEPTH];
    if measurement.repeated_depth < layers.len() {
        let secret = ClientSecret::new(&workload.get_client_secret(measurement.client, epoch));
        for (share, layer) in shares
            .iter_mut()
            .zip(layers)
            .skip(measurement.repeated_depth)
        {
            *share = layer.borrow().compute_share(&secret);
        }
    }
    let header = Header {
        metric_id: workload.schema.metrics[measurement.metric_index].id(),
        epoch,
        slot,
        nonce: workload.get_nonce(measurement.report_index),
    };
    seal_report(
        &header,
        layers.iter().map(Borrow::borrow).zip(shares),
        output,
    );
}

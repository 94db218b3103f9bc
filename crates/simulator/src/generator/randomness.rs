//! OPRF outputs for prefixes, from the randomness service.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use asterism_deployment::{ClusterFile, ListenerKind, Replicas, get_response_status, send_request};
use asterism_oprf::{BlindedBatch, MAX_INPUT_COUNT, PublicKey, format_evaluation_path};
use asterism_protocol::{
    Epoch, EpochSchedule, KeysDocument, RANDOMNESS_SIZE_BYTES, build_oprf_input,
};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, StatusCode};

use super::timeline::get_current_epoch;
use crate::SimulationOptions;
use crate::workload::{Prefix, Schema};

/// About 1 GiB when full.
const CACHE_ENTRY_COUNT: usize = 8_000_000;

pub(super) type Randomness = [u8; RANDOMNESS_SIZE_BYTES];

/// A client of the randomness service that all generator threads share.
pub(crate) struct RandomnessClient {
    schema: &'static Schema,
    schedule: EpochSchedule,
    replicas: Replicas,
    pinned_keys: Mutex<BTreeMap<Epoch, Arc<PublicKey>>>,
    cache: Cache<(Epoch, Prefix), Randomness>,
    evaluation_count: AtomicU64,
}

impl RandomnessClient {
    pub fn new(
        cluster: &ClusterFile,
        options: &SimulationOptions,
        schedule: EpochSchedule,
    ) -> Result<Self> {
        Ok(Self {
            schema: options.get_schema(),
            schedule,
            replicas: Replicas::new(cluster, ListenerKind::Randomness, options.stall_timeout())?,
            pinned_keys: Mutex::default(),
            cache: Cache::new(CACHE_ENTRY_COUNT),
            evaluation_count: AtomicU64::new(0),
        })
    }

    pub fn get_evaluation_count(&self) -> u64 {
        self.evaluation_count.load(Ordering::Relaxed)
    }

    /// Returns one output per prefix, or `None` if one is not cached and the epoch has ended.
    pub(super) async fn get_outputs(
        &self,
        epoch: Epoch,
        prefixes: &[Prefix],
    ) -> Result<Option<Vec<Randomness>>> {
        let mut outputs: Vec<_> = prefixes
            .iter()
            .map(|&prefix| self.cache.get(&(epoch, prefix)))
            .collect();
        let missing_indexes: Vec<_> = (0..prefixes.len())
            .filter(|&index| outputs[index].is_none())
            .collect();
        for indexes in missing_indexes.chunks(MAX_INPUT_COUNT) {
            let encode_input = |&index| encode_oprf_input(self.schema, epoch, prefixes[index]);
            let inputs = Vec::from_iter(indexes.iter().map(encode_input));
            self.replicas.rotate_replica();
            let evaluation = self
                .replicas
                .retry_request(|client, url| self.evaluate_batch(client, url, epoch, &inputs));
            let (batch, public_key, response) = match evaluation.await {
                Ok(Some(evaluation)) => evaluation,
                Err(error) if get_response_status(&error) != Some(StatusCode::GONE) => {
                    return Err(error.context("the randomness service did not evaluate a batch"));
                }
                _ => return Ok(None),
            };
            let batch_outputs = batch.finalize(&public_key, &response).with_context(|| {
                format!("a randomness response does not match the public key of epoch {epoch}")
            })?;
            for (&index, output) in indexes.iter().zip(batch_outputs) {
                outputs[index] = Some(*output);
                self.cache.insert((epoch, prefixes[index]), *output);
            }
            self.evaluation_count
                .fetch_add(indexes.len() as u64, Ordering::Relaxed);
        }
        Ok(outputs.into_iter().collect())
    }

    /// Returns a new batch, the pinned key and one replica's response, or `None` if the epoch has ended.
    async fn evaluate_batch(
        &self,
        client: &Client,
        url: &str,
        epoch: Epoch,
        inputs: &[Vec<u8>],
    ) -> Result<Option<(BlindedBatch, Arc<PublicKey>, bytes::Bytes)>> {
        if get_current_epoch(&self.schedule) > epoch {
            return Ok(None);
        }
        let public_key = self.pin_public_key(client, url, epoch).await?;
        let batch = BlindedBatch::new(inputs, &mut rand::rng())?;
        let request = client
            .post(format!("{url}{}", format_evaluation_path(epoch.number())))
            .header(CONTENT_TYPE, "application/octet-stream")
            .body(batch.request().to_vec());
        Ok(Some((
            batch,
            public_key,
            send_request(request).await?.bytes().await?,
        )))
    }

    async fn pin_public_key(
        &self,
        client: &Client,
        url: &str,
        epoch: Epoch,
    ) -> Result<Arc<PublicKey>> {
        if let Some(public_key) = self.pinned_keys.lock().get(&epoch) {
            return Ok(public_key.clone());
        }
        let keys: KeysDocument = send_request(client.get(format!("{url}/v1/keys")))
            .await?
            .json()
            .await?;
        let key_bytes = keys
            .public_keys
            .get(&epoch)
            .with_context(|| format!("/v1/keys lists no public key for epoch {epoch}"))?;
        let public_key = Arc::new(PublicKey::from_bytes(&key_bytes.0)?);
        Ok(self
            .pinned_keys
            .lock()
            .entry(epoch)
            .or_insert(public_key)
            .clone())
    }
}

pub(crate) fn encode_oprf_input(schema: &Schema, epoch: Epoch, prefix: Prefix) -> Vec<u8> {
    build_oprf_input(
        &schema.metrics[prefix.metric_index()],
        epoch,
        &schema.format_prefix(prefix),
    )
    .expect("every value of a workload fits its attribute")
}

//! From cached randomness to a report in which the client has at most one share per tag.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use asterism_oprf::Output;
use asterism_protocol::{
    ClientSecret, Epoch, Header, LayerSecrets, Metric, Mode, Schedule, Share, Slot, Tag,
    build_oprf_input, seal_report,
};
use bytes::Bytes;
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::Result;

/// The slot of all clients with a wrong clock. A slot that few others use would link their reports.
pub(crate) const WRONG_CLOCK_SLOT: Slot = Slot(0);

/// A secret that is erased on drop.
pub type SecretBytes = Zeroizing<[u8; 32]>;

/// Identifies the share of one client for one tag.
pub type ShareId = [u8; 16];

/// Verified OPRF outputs, by the hash of their input. They are boxed, because a table that grows
/// leaves copies of its entries in freed memory.
#[derive(Clone, Default, Deserialize)]
pub struct RandomnessCache(HashMap<[u8; 32], Box<[SecretBytes; 2]>>);

/// Sorted, so that a state keeps its encoding when it is loaded, and needs no write.
impl Serialize for RandomnessCache {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeMap::from_iter(&self.0).serialize(serializer)
    }
}

impl RandomnessCache {
    /// Returns the number of cached outputs.
    pub fn count_outputs(&self) -> usize {
        self.0.len()
    }

    /// Adds the OPRF input of each uncached prefix of `values` to `inputs`.
    pub fn collect_missing_inputs(
        &self,
        metric: &Metric,
        epoch: Epoch,
        values: &[String],
        inputs: &mut BTreeSet<Vec<u8>>,
    ) -> Result<()> {
        metric.validate_values(values)?;
        for depth in 1..=values.len() {
            let input = build_oprf_input(metric, epoch, &values[..depth])?;
            if !self.0.contains_key(&hash_parts(&[&input])) {
                inputs.insert(input);
            }
        }
        Ok(())
    }

    /// Caches the verified output of each input.
    pub fn insert_outputs(&mut self, inputs: &[Vec<u8>], outputs: &[Output]) {
        for (input, output) in inputs.iter().zip(outputs) {
            // Serde supports arrays of at most 32 elements.
            let (halves, _) = output.as_chunks();
            self.0.insert(
                hash_parts(&[input]),
                Box::new([halves[0].into(), halves[1].into()]),
            );
        }
    }

    /// Returns the secrets of the last layer of `prefix`, or `None` if it is not cached.
    fn derive_layer(
        &self,
        metric: &Metric,
        epoch: Epoch,
        prefix: &[String],
        parent_tag: Tag,
    ) -> Option<LayerSecrets> {
        let [first, second] = self
            .0
            .get(&hash_parts(&[
                &build_oprf_input(metric, epoch, prefix).ok()?
            ]))?
            .as_ref();
        let halves = Zeroizing::new([**first, **second]);
        let (value, parents) = prefix.split_last()?;
        LayerSecrets::derive(
            metric,
            epoch,
            parents.len(),
            parent_tag,
            value,
            halves.as_flattened().first_chunk()?,
        )
        .ok()
    }

    /// Extends `layers`, which holds the secrets of a prefix of `values`, to all of `values`.
    pub fn derive_layers(
        &self,
        metric: &Metric,
        epoch: Epoch,
        values: &[String],
        layers: &mut Vec<LayerSecrets>,
    ) -> Option<()> {
        for index in layers.len()..values.len() {
            let parent_tag = layers.last().map_or(Tag::ROOT, LayerSecrets::tag);
            layers.push(self.derive_layer(metric, epoch, &values[..=index], parent_tag)?);
        }
        Some(())
    }
}

/// A report, and what to undo if it is dropped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SealedReport {
    /// The report.
    pub bytes: Bytes,
    /// The shares that it contains, and the mark of a metric with one value per epoch.
    pub share_ids: Vec<ShareId>,
}

impl SealedReport {
    /// Seals a report with the shares for which `mark_share` returns true. The caller must persist
    /// the report and those marks in one write before it sends the report.
    pub fn new(
        metric: &Metric,
        header: &Header,
        layers: &[LayerSecrets],
        secret: &SecretBytes,
        mut mark_share: impl FnMut(ShareId) -> bool,
    ) -> Self {
        let client_secret = ClientSecret::new(secret);
        let (mut bytes, mut share_ids) = (Vec::new(), Vec::new());
        let layers = layers.iter().map(|layer| {
            let share_id = derive_share_id(secret, &layer.tag().0);
            if !mark_share(share_id) {
                return (layer, Share::ABSENT);
            }
            share_ids.push(share_id);
            (layer, layer.compute_share(&client_secret))
        });
        seal_report(header, layers, &mut bytes);
        if metric.mode() != Mode::AllValues {
            let mark = derive_mark(metric, secret);
            assert!(
                mark_share(mark),
                "a second report of {} was sealed in one epoch",
                metric.name()
            );
            share_ids.push(mark);
        }
        Self {
            bytes: bytes.into(),
            share_ids,
        }
    }
}

/// Returns whether the client with `secret` may seal another report of `metric` in its epoch.
pub fn can_report(
    metric: &Metric,
    secret: &SecretBytes,
    is_marked: impl FnOnce(&ShareId) -> bool,
) -> bool {
    metric.mode() == Mode::AllValues
        || (is_sampled(metric, secret) && !is_marked(&derive_mark(metric, secret)))
}

/// Returns false for a client outside the sample of a private metric.
pub fn is_sampled(metric: &Metric, secret: &SecretBytes) -> bool {
    metric.mode() != Mode::DifferentiallyPrivate || ClientSecret::new(secret).is_sampled(metric)
}

/// Returns the entry of a [`ShareSet`] which says that the epoch has had its one value of `metric`.
pub fn derive_mark(metric: &Metric, secret: &SecretBytes) -> ShareId {
    derive_share_id(secret, metric.digest())
}

/// `subject` is a tag or a metric's digest, which differ in length.
pub fn derive_share_id(secret: &SecretBytes, subject: &[u8]) -> ShareId {
    let digest = hash_parts(&[b"asterism-v1 share id", secret.as_slice(), subject]);
    *digest
        .first_chunk()
        .expect("a digest is longer than a share ID")
}

/// The shares of one epoch that are in a pending or acknowledged report.
#[derive(Clone, Default, Deserialize)]
pub struct ShareSet(HashSet<ShareId>);

/// Sorted, like [`RandomnessCache`].
impl Serialize for ShareSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeSet::from_iter(&self.0).serialize(serializer)
    }
}

impl ShareSet {
    /// Adds `share_id`, and returns whether it is new.
    pub fn mark_share(&mut self, share_id: ShareId) -> bool {
        self.0.insert(share_id)
    }

    /// Returns whether `share_id` is marked.
    pub fn contains_share(&self, share_id: &ShareId) -> bool {
        self.0.contains(share_id)
    }

    /// Lets a later report carry a share of a dropped one.
    pub fn release_share(&mut self, share_id: &ShareId) {
        self.0.remove(share_id);
    }
}

/// Returns the slot of a report that is sealed at `unix_ms` on the local clock.
pub fn select_slot(schedule: &Schedule, epoch: Epoch, unix_ms: u64) -> Slot {
    if unix_ms < schedule.close_ms(epoch) {
        schedule.slot_at(epoch, unix_ms)
    } else {
        WRONG_CLOCK_SLOT
    }
}

/// Returns the header of a new report.
pub fn generate_header(
    metric: &Metric,
    epoch: Epoch,
    slot: Slot,
    generator: &mut (impl CryptoRng + ?Sized),
) -> Header {
    Header {
        metric_id: metric.id(),
        epoch,
        slot,
        nonce: generator.random(),
    }
}

/// Returns the SHA-256 of the concatenated `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> [u8; 32] {
    parts
        .iter()
        .fold(Sha256::new(), Sha256::chain_update)
        .finalize()
        .into()
}

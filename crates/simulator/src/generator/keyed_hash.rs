//! Layer secrets from a fast hash of the epoch and the prefix, instead of the OPRF and SHAKE128.
//!
//! The polynomials have their full degree, so servers do the same work. Anyone can compute them, so
//! they protect nothing.

use asterism_protocol::{Epoch, LayerSecrets, Tag};

use crate::workload::{Prefix, Schema, Seed};

/// The same in every run, so that runs in one epoch agree on their tags, as they do with the OPRF.
const HASH_KEY: Seed = Seed(u64::from_be_bytes(*b"asterism"));
const LEHMER_MULTIPLIER: u128 = 0xda94_2042_e4dd_58b5;

/// The secrets of the last measurement. Deriving others costs less than a lookup in a large cache.
pub(crate) struct KeyedHashSecrets {
    schema: &'static Schema,
    epoch: Epoch,
    prefixes: Vec<Prefix>,
    layers: Vec<LayerSecrets>,
}

impl KeyedHashSecrets {
    pub fn new(schema: &'static Schema, epoch: Epoch) -> Self {
        Self {
            schema,
            epoch,
            prefixes: Vec::new(),
            layers: Vec::new(),
        }
    }

    /// Returns the secrets of all `prefixes` of one measurement, outermost first.
    pub fn derive_layers(&mut self, prefixes: impl Iterator<Item = Prefix>) -> &[LayerSecrets] {
        for (layer_index, prefix) in prefixes.enumerate() {
            if self.prefixes.get(layer_index) == Some(&prefix) {
                continue;
            }
            self.prefixes.truncate(layer_index);
            self.layers.truncate(layer_index);
            let seed = HASH_KEY
                .derive_child(self.epoch.number().into())
                .derive_child(prefix.0);
            let mut coefficient = u128::from_le_bytes(seed.to_bytes()) | 1;
            let secrets = LayerSecrets::from_coefficients(
                &self.schema.metrics[prefix.metric_index()],
                self.epoch,
                layer_index,
                self.layers.last().map_or(Tag::ROOT, LayerSecrets::tag),
                &self.schema.format_value(prefix, layer_index),
                || {
                    coefficient = coefficient.wrapping_mul(LEHMER_MULTIPLIER);
                    coefficient
                },
            );
            self.prefixes.push(prefix);
            self.layers
                .push(secrets.expect("every value of a workload fits its attribute"));
        }
        &self.layers
    }
}

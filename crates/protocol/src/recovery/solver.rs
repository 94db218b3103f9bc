//! Finds candidate secrets in a window of shares, and checks each against the reveal rule.

use zeroize::Zeroizing;

use super::interpolation::{Decoding, decode_reed_solomon, search_subsets};
use super::{GroupDescriptor, OpenedLayers, RecoveredGroup, WindowEntry, get_record};
use crate::field::FieldElement;
use crate::secret::{derive_key, derive_tag};
use crate::{LayerCipher, Share, split_record};

// Nominal costs. They stand in for a clock, which would differ between replicas.
const MULTIPLICATION_NS: u64 = 6;
const KEY_SCHEDULE_NS: u64 = 200;
const DECRYPTION_NS: u64 = 200;
const DECRYPTED_BYTES_PER_NS: u64 = 8;

pub(super) struct Solver<'a> {
    group: &'a GroupDescriptor<'a>,
    records: &'a [u8],
    work_ns: &'a mut u64,
    /// The secret and value that reproduce the tag, once a layer has yielded them.
    preimage: Option<(Zeroizing<FieldElement>, Zeroizing<String>)>,
    /// Layers that are valid under `preimage`.
    opened_layers: OpenedLayers,
    plaintext: Zeroizing<Vec<u8>>,
}

impl<'a> Solver<'a> {
    pub(super) fn new(
        group: &'a GroupDescriptor<'a>,
        records: &'a [u8],
        work_ns: &'a mut u64,
    ) -> Self {
        Self {
            group,
            records,
            work_ns,
            preimage: None,
            opened_layers: OpenedLayers::default(),
            plaintext: Zeroizing::default(),
        }
    }

    /// Tries every subset of `threshold` of at most `threshold + 2` entries.
    pub(super) fn solve_by_search(&mut self, entries: &[WindowEntry]) -> Option<RecoveredGroup> {
        let mut entries: Vec<_> = entries.iter().collect();
        // A wrong secret costs one decryption per record of the subset's first entry.
        entries.sort_by_key(|entry| entry.repeats.len());
        self.search_with_conflicts(&entries)
    }

    /// Succeeds if the valid entries outnumber the others by at least `threshold`.
    ///
    /// Does nothing with fewer than `min_entry_count` entries. A failure raises that number to the
    /// size below which no extension of `entries` can succeed.
    pub(super) fn solve_by_decoding(
        &mut self,
        entries: &[WindowEntry],
        decoding: Decoding,
        min_entry_count: &mut usize,
    ) -> Option<RecoveredGroup> {
        let (entry_count, threshold) = (entries.len(), self.group.threshold());
        if entry_count < *min_entry_count {
            return None;
        }
        // Erasing all entries with a repeated x removes at least as many invalid as valid ones.
        let has_unique_x = |entry: &&WindowEntry| {
            entries
                .iter()
                .filter(|other| other.share.x() == entry.share.x())
                .count()
                == 1
        };
        *self.work_ns += entries.len().pow(2) as u64;
        let entries: Vec<_> = entries.iter().filter(has_unique_x).collect();
        let pass_count = if decoding == Decoding::Plain { 3 } else { 4 };
        *self.work_ns += pass_count * entries.len().pow(2) as u64 * MULTIPLICATION_NS;
        let (secret, indices) = decode_reed_solomon(&collect_shares(&entries), threshold, decoding)
            .inspect_err(|min_error_count| {
                // A further entry adds one correct share or erases one wrong share, at best.
                *min_entry_count = entry_count - entries.len() + threshold + 2 * min_error_count;
            })
            .ok()?;
        let cipher = self.create_cipher(*secret);
        // A correct share in an invalid layer does not count toward the threshold.
        indices
            .into_iter()
            .filter(|&index| self.has_valid_layer(entries[index], *secret, &cipher))
            .nth(threshold - 1)?;
        self.reveal_group()
    }

    fn search_with_conflicts(&mut self, entries: &[&WindowEntry]) -> Option<RecoveredGroup> {
        if entries.len() < self.group.threshold() {
            return None;
        }
        let xs: Vec<_> = entries.iter().map(|entry| entry.share.x()).collect();
        let conflict = xs
            .iter()
            .enumerate()
            .find_map(|(index, x)| Some([index, xs[..index].iter().position(|other| other == x)?]));
        let Some(conflict) = conflict else {
            return self.search_without_conflicts(entries);
        };
        conflict.into_iter().find_map(|index| {
            self.search_with_conflicts(&[&entries[..index], &entries[index + 1..]].concat())
        })
    }

    fn search_without_conflicts(&mut self, entries: &[&WindowEntry]) -> Option<RecoveredGroup> {
        *self.work_ns += entries.len().pow(2) as u64 * MULTIPLICATION_NS;
        let mut invalid_indices: Option<Vec<usize>> = None;
        search_subsets(
            &collect_shares(entries),
            self.group.threshold(),
            |secret, excluded| {
                if self.preimage.is_none() {
                    // Every member of the subset must be valid, so any one can refute the secret.
                    let member_index =
                        (0..entries.len()).find(|index| !excluded.contains(index))?;
                    let cipher = self.create_cipher(secret);
                    self.has_valid_layer(entries[member_index], secret, &cipher);
                }
                self.preimage
                    .as_ref()
                    .filter(|(actual_secret, _)| **actual_secret == secret)?;
                let invalid_indices = invalid_indices.get_or_insert_with(|| {
                    let cipher = self.create_cipher(secret);
                    (0..entries.len())
                        .filter(|&index| !self.has_valid_layer(entries[index], secret, &cipher))
                        .collect()
                });
                invalid_indices
                    .iter()
                    .all(|index| excluded.contains(index))
                    .then(|| self.reveal_group())?
            },
        )
    }

    fn create_cipher(&mut self, secret: FieldElement) -> LayerCipher {
        *self.work_ns += KEY_SCHEDULE_NS;
        LayerCipher::new(&derive_key(secret))
    }

    /// Returns whether a layer of `entry` is valid under `secret`, and if so sets `self.preimage`.
    fn has_valid_layer(
        &mut self,
        entry: &WindowEntry,
        secret: FieldElement,
        cipher: &LayerCipher,
    ) -> bool {
        let GroupDescriptor {
            metric,
            epoch,
            layer_index,
            parent_tag,
            tag,
        } = *self.group;
        let Some(format) = metric.layer_formats().get(layer_index) else {
            return false;
        };
        [&entry.record]
            .into_iter()
            .chain(&entry.repeats)
            .any(|range| {
                let record = get_record(self.records, range);
                *self.work_ns += DECRYPTION_NS + record.len() as u64 / DECRYPTED_BYTES_PER_NS;
                record.clone_into(&mut self.plaintext);
                let is_committed_value = |value: &[u8]| {
                    if let Some((actual_secret, actual_value)) = &self.preimage {
                        return **actual_secret == secret && actual_value.as_bytes() == value;
                    }
                    if derive_tag(metric, epoch, parent_tag, secret, value) == tag
                        && let Ok(value) = str::from_utf8(value)
                    {
                        self.preimage = Some((secret.into(), value.to_owned().into()));
                    }
                    self.preimage.is_some()
                };
                let Some((mut context, layer)) = split_record(&mut self.plaintext) else {
                    return false;
                };
                let Ok(inner_layer) =
                    cipher.open_layer_if(&mut context, layer, format, is_committed_value)
                else {
                    return false;
                };
                if *range == entry.record {
                    self.opened_layers.insert_layer(
                        entry.record_index,
                        context,
                        inner_layer,
                        metric.threshold().into(),
                    );
                }
                true
            })
    }

    fn reveal_group(&mut self) -> Option<RecoveredGroup> {
        let (secret, value) = self.preimage.as_ref()?;
        Some(RecoveredGroup {
            key: derive_key(**secret),
            value: value.to_string(),
            opened_layers: std::mem::take(&mut self.opened_layers),
        })
    }
}

fn collect_shares(entries: &[&WindowEntry]) -> Vec<Share> {
    entries.iter().map(|entry| entry.share).collect()
}

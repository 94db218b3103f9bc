//! Finds candidate secrets in a window of shares, and checks each against the reveal rule.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::interpolation::{
    Decoding, SubsetSecrets, compute_run_secrets, decode_reed_solomon, search_subsets,
};
use super::{GroupDescriptor, OpenedLayers, RecoveredGroup, WindowEntry, get_record};
use crate::field::FieldElement;
use crate::secret::{derive_key, derive_tag};
use crate::{LayerCipher, Share, split_record};

// Nominal costs. They stand in for a clock, which would differ between replicas.
const MULTIPLICATION_NS: u64 = 6;
/// [`compute_run_secrets`] takes this many multiplications for each pair of shares in a run.
const RUN_MULTIPLICATION_COUNT: u64 = 9;
const KEY_SCHEDULE_NS: u64 = 200;
const DECRYPTION_NS: u64 = 200;
const DECRYPTED_BYTES_PER_NS: u64 = 8;

/// The next subset of [`Solver::continue_search`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SearchPosition {
    /// An index into the result of [`resolve_conflicts`].
    variant_index: usize,
    /// Ascending. It is empty before the variant's first subset.
    excluded: Vec<usize>,
}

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

    /// Like [`Self::solve_by_search`], for any number of entries. Returns `None`, with the next subset in
    /// `position`, once the work reaches `work_limit_ns`.
    pub(super) fn continue_search(
        &mut self,
        entries: &[WindowEntry],
        position: &mut SearchPosition,
        work_limit_ns: u64,
    ) -> Option<Option<RecoveredGroup>> {
        let threshold = self.group.threshold();
        let mut entries: Vec<_> = entries.iter().collect();
        entries.sort_by_key(|entry| entry.repeats.len());
        let variants = resolve_conflicts(entries, threshold);
        while let Some(entries) = variants.get(position.variant_index) {
            *self.work_ns += entries.len().pow(2) as u64 * MULTIPLICATION_NS;
            let mut secrets = SubsetSecrets::new(&collect_shares(entries), threshold);
            let (excluded, depth) = (&mut position.excluded, entries.len() - threshold);
            // This also replaces a deserialized position that is out of bounds.
            if excluded.len() != depth || excluded.iter().any(|&index| index >= entries.len()) {
                *excluded = Vec::from_iter(0..depth);
            }
            let mut invalid_indices = None;
            loop {
                *self.work_ns += (depth * (depth + 1) / 2) as u64 * MULTIPLICATION_NS;
                let secret = secrets.compute_secret(excluded);
                let recovered = self.try_subset(entries, secret, excluded, &mut invalid_indices);
                if recovered.is_some() {
                    return Some(recovered);
                }
                if !advance_combination(excluded, entries.len()) {
                    break;
                }
                if *self.work_ns >= work_limit_ns {
                    return None;
                }
            }
            position.variant_index += 1;
            position.excluded.clear();
        }
        Some(None)
    }

    /// Tries each subset of `threshold` that consists of the first and the last entries. So it
    /// succeeds with any number of invalid entries, if those are consecutive.
    pub(super) fn solve_around_burst(&mut self, entries: &[WindowEntry]) -> Option<RecoveredGroup> {
        let threshold = self.group.threshold();
        let last_entries = entries.get(entries.len().checked_sub(threshold)?..)?;
        let entries = Vec::from_iter(last_entries.iter().chain(&entries[..threshold]));
        *self.work_ns += RUN_MULTIPLICATION_COUNT * threshold.pow(2) as u64 * MULTIPLICATION_NS;
        let secrets = compute_run_secrets(&collect_shares(&entries), threshold);
        (entries.windows(threshold).zip(&*secrets))
            .find_map(|(run, &secret)| self.try_run(run, secret))
    }

    fn try_run(&mut self, run: &[&WindowEntry], secret: FieldElement) -> Option<RecoveredGroup> {
        let cipher = self.create_cipher(secret);
        // The search repeats the interpolation, which checks that each `x` is distinct.
        (self.has_valid_layer(run[0], secret, &cipher)).then(|| self.search_with_conflicts(run))?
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
        let variants = resolve_conflicts(entries.to_vec(), self.group.threshold());
        (variants.iter()).find_map(|entries| self.search_without_conflicts(entries))
    }

    fn search_without_conflicts(&mut self, entries: &[&WindowEntry]) -> Option<RecoveredGroup> {
        *self.work_ns += entries.len().pow(2) as u64 * MULTIPLICATION_NS;
        let mut invalid_indices: Option<Vec<usize>> = None;
        search_subsets(
            &collect_shares(entries),
            self.group.threshold(),
            |secret, excluded| self.try_subset(entries, secret, excluded, &mut invalid_indices),
        )
    }

    /// Checks the `secret` of `entries` without `excluded`. `invalid_indices` caches the entries whose
    /// layers are invalid under the true secret.
    fn try_subset(
        &mut self,
        entries: &[&WindowEntry],
        secret: FieldElement,
        excluded: &[usize],
        invalid_indices: &mut Option<Vec<usize>>,
    ) -> Option<RecoveredGroup> {
        if self.preimage.is_none() {
            // Every member of the subset must be valid, so any one can refute the secret.
            let member_index = (0..entries.len()).find(|index| !excluded.contains(index))?;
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

/// At most one of two entries with the same `x` is valid. Returns each way to omit entries so that
/// every `x` is distinct and `threshold` entries remain.
fn resolve_conflicts(entries: Vec<&WindowEntry>, threshold: usize) -> Vec<Vec<&WindowEntry>> {
    if entries.len() < threshold {
        return Vec::new();
    }
    let xs: Vec<_> = entries.iter().map(|entry| entry.share.x()).collect();
    let conflict = xs
        .iter()
        .enumerate()
        .find_map(|(index, x)| Some([index, xs[..index].iter().position(|other| other == x)?]));
    let Some(conflict) = conflict else {
        return vec![entries];
    };
    let omit_entry = |index: usize| [&entries[..index], &entries[index + 1..]].concat();
    (conflict.into_iter())
        .flat_map(|index| resolve_conflicts(omit_entry(index), threshold))
        .collect()
}

/// Replaces the ascending `indices` below `count` with the next combination, unless they are the last.
fn advance_combination(indices: &mut [usize], count: usize) -> bool {
    let get_limit = |slot: usize| indices.get(slot + 1).copied().unwrap_or(count);
    let Some(slot) = (0..indices.len()).find(|&slot| indices[slot] + 1 < get_limit(slot)) else {
        return false;
    };
    indices[slot] += 1;
    (0..slot).for_each(|lower_slot| indices[lower_slot] = lower_slot);
    true
}

fn collect_shares(entries: &[&WindowEntry]) -> Vec<Share> {
    entries.iter().map(|entry| entry.share).collect()
}

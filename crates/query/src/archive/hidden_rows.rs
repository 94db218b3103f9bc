//! Records which hidden rows an archived file lacks. After the expiry, the file is a row's only copy.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::hmac;

use super::ArchivedFile;
use crate::hidden_rows::list_affected_names;
use crate::source::{EpochSource, MetricSource};

const DIGEST_SIZE_BYTES: usize = 8;

/// The digests are keyed, so that a reader of the archive cannot confirm a guess of a hidden row.
pub(super) fn digest_hidden_rows(source: &MetricSource) -> BTreeSet<String> {
    let epoch = &source.epoch;
    let hash_key = &epoch.view.epochs[&epoch.summary.epoch].hash_key;
    let key = hmac::Key::new(hmac::HMAC_SHA256, hash_key);
    let patterns = epoch.list_hidden_patterns(source.metric_index);
    BTreeSet::from_iter(patterns.iter().map(|pattern| {
        let message = ("hidden row", source.metric().name(), pattern);
        let message = postcard::to_stdvec(&message).expect("strings are serializable");
        hex::encode(&hmac::sign(&key, &message).as_ref()[..DIGEST_SIZE_BYTES])
    }))
}

/// Returns whether one of `files` may lack a row that is no longer hidden, and whether one may have a
/// row that is hidden now.
pub(super) fn compare_hidden_rows(source: &EpochSource, files: &[ArchivedFile]) -> (bool, bool) {
    let files = BTreeMap::from_iter(files.iter().map(|file| (file.metric.id(), file)));
    let names = list_affected_names(&source.view);
    let (mut lacks_unhidden_rows, mut has_hidden_rows) = (false, false);
    for source in source.list_metrics() {
        if let Some(file) = files.get(&source.metric().id()) {
            let digests = match names.contains(source.metric().name()) {
                true => digest_hidden_rows(&source),
                false => BTreeSet::new(),
            };
            lacks_unhidden_rows |= !file.hidden_row_digests.is_subset(&digests);
            has_hidden_rows |= !digests.is_subset(&file.hidden_row_digests);
        }
    }
    (lacks_unhidden_rows, has_hidden_rows)
}

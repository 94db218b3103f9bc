//! Splitting an upload that may be too large for the client's link.
//!
//! After two attempts with an unknown outcome, the reports of a large upload go in uploads of at most
//! half its size. The count is stored with each report, because a short run ends before the timeout:
//! `missed_count / 2` is the number of halvings, and its lowest bit is the first of two attempts.

use super::{Carrier, State};

/// The reports in an upload without a halving.
const MAX_REPORT_COUNT: usize = 256;
/// An upload has at least 8 envelopes, so a further halving would not make it smaller.
const MAX_HALVING_COUNT: u8 = 5;

impl State {
    /// Returns the maximum number of reports in the next upload of `carrier`.
    pub fn get_upload_limit(&self, carrier: &Carrier) -> usize {
        MAX_REPORT_COUNT >> (self.get_attempt_count(carrier) / 2).min(MAX_HALVING_COUNT)
    }

    /// Counts an attempt. Returns the previous count, which a refusal or a receipt restores.
    pub fn count_upload_attempt(&mut self, carrier: &Carrier, report_count: usize) -> u8 {
        let previous_count = self.get_attempt_count(carrier);
        let count = if previous_count.is_multiple_of(2) {
            previous_count + 1
        } else {
            let is_half = |count: &u8| MAX_REPORT_COUNT >> count <= report_count.div_ceil(2);
            2 * (0..MAX_HALVING_COUNT)
                .find(is_half)
                .unwrap_or(MAX_HALVING_COUNT)
        };
        self.set_attempt_count(carrier, count);
        previous_count
    }

    /// Applies to the sealed reports of `carrier`, so the limit ends when they are delivered.
    pub fn set_attempt_count(&mut self, carrier: &Carrier, count: u8) {
        for &epoch in &carrier.epochs {
            let queues = self
                .get_partition_mut(epoch.schedule_id())
                .queues
                .values_mut();
            let sealed = queues
                .flatten()
                .filter(|entry| entry.epoch == Some(epoch) && entry.is_sealed());
            sealed.for_each(|entry| entry.missed_count = count);
        }
    }

    fn get_attempt_count(&self, carrier: &Carrier) -> u8 {
        self.iterate_sealed(carrier)
            .map(|entry| entry.missed_count)
            .max()
            .unwrap_or(0)
    }
}

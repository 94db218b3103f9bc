//! Lists `results/` at the start of a leadership and then periodically. A snapshot only says what was
//! uploaded, so this finds the result files that the store has lost since, while nodes still have them.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectEntry, StoreRequest, StoreResponse, is_epoch_object_key};

use super::lane::Lane;
use super::objects::{self, FULL_RESULT_OBJECT_BYTES};
use crate::context::Context;
use crate::metadata::ResultId;
use crate::store_calls::StoreContinuation;

const AUDIT_INTERVAL_MS: u64 = 600_000;
const PAGE_SIZE: usize = 1000;

#[derive(Default)]
pub(super) struct ResultAudit {
    pub lane: Lane,
    /// The logged files of which the last listing lacks a part. They are uploaded again.
    pub incomplete_results: BTreeSet<ResultId>,
    /// The epochs that had objects in the last listing, also of files that no snapshot names.
    pub listed_epochs: BTreeSet<Epoch>,
    /// The files that were logged before the running listing began.
    expected_results: BTreeSet<ResultId>,
    /// The size of each object that it has found so far.
    object_sizes: BTreeMap<String, u64>,
    next_audit_ms: u64,
}

impl ResultAudit {
    pub fn poll_listing(&mut self, context: &mut Context, logged_results: &BTreeSet<ResultId>) {
        let now_ms = context.now_ms();
        if now_ms >= self.next_audit_ms && self.lane.is_ready(now_ms) {
            self.expected_results = logged_results.clone();
            let id = self.lane.start_operation(context);
            request_page(context, id, None);
        }
    }

    pub fn handle_response(&mut self, context: &mut Context, id: u64, response: StoreResponse) {
        let StoreResponse::Entries(entries) = response else {
            unreachable!("the store answers a listing with entries");
        };
        let last_key = entries.get(PAGE_SIZE - 1).map(|entry| entry.key.clone());
        let entries = (entries.into_iter()).filter(|entry| is_epoch_object_key(&entry.key));
        (self.object_sizes)
            .extend(entries.map(|ObjectEntry { key, size_bytes }| (key, size_bytes)));
        if last_key.is_some() {
            return request_page(context, id, last_key);
        }
        let sizes = std::mem::take(&mut self.object_sizes);
        self.incomplete_results = std::mem::take(&mut self.expected_results);
        (self.incomplete_results).retain(|result| !has_all_parts(result, &sizes));
        for result in &self.incomplete_results {
            let first_key = objects::format_result_part_key(result, 0);
            tracing::warn!(first_key, "the report log may lack a part of a result file");
        }
        let epochs = (sizes.keys()).filter_map(|key| key.split('/').nth(1)?.parse().ok());
        self.listed_epochs = epochs.map(Epoch::new).collect();
        self.next_audit_ms = context.now_ms() + AUDIT_INTERVAL_MS;
        self.lane.finish_operation(Ok(()), context.now_ms());
    }
}

fn request_page(context: &mut Context, id: u64, start_after: Option<String>) {
    let request = StoreRequest::List {
        prefix: "results".into(),
        start_after,
        max_count: PAGE_SIZE,
    };
    context.call_store(request, StoreContinuation::Facts(id));
}

/// A listing does not show the file's size, so only a short part proves that it is the last. A file
/// that ends with a full part is therefore uploaded again each time, which changes no object.
fn has_all_parts(result: &ResultId, sizes: &BTreeMap<String, u64>) -> bool {
    let get_size = |index| {
        let key = objects::format_result_part_key(result, index * objects::RESULT_PART_BYTES);
        sizes.get(&key).copied()
    };
    let full_count = (0..).take_while(|&index| get_size(index) == Some(FULL_RESULT_OBJECT_BYTES));
    let last_index = full_count.count() as u64;
    get_size(last_index).is_some() && get_size(last_index + 1).is_none()
}

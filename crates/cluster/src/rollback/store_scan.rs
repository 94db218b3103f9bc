//! Reads what the report log knows of the cluster's history. It needs no metadata and no key, so a
//! node can do that before it votes.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;
use asterism_report_log::{LogScanner, StoreRequest, StoreResponse, StreamEnd, StreamId};

use crate::context::Context;
use crate::facts::{FactLoader, LoggedFacts};
use crate::store_calls::StoreContinuation;

const CLOSE_PAGE_SIZE: usize = 1000;

/// The content of the store at some time after the node's start.
#[derive(Default)]
pub(super) struct StoreContent {
    /// The epochs that have a stream.
    pub streams: BTreeMap<Epoch, BTreeMap<StreamId, StreamEnd>>,
    /// The epochs whose close has begun. Their streams may be deleted.
    pub closes: BTreeSet<Epoch>,
    /// Has the last snapshot of the metadata.
    pub facts: LoggedFacts,
}

#[derive(Default)]
pub(super) struct StoreScan {
    step: Step,
    /// The key after which the current listing continues.
    start_after: Option<String>,
    content: StoreContent,
    is_request_running: bool,
}

/// The closes follow the streams, so an epoch that is deleted during the scan is among them.
#[derive(Default)]
enum Step {
    #[default]
    FindEpoch,
    ScanEpoch(Epoch, LogScanner),
    ListCloses,
    LoadSnapshot(FactLoader, StoreRequest),
    Finished,
}

impl StoreScan {
    /// Returns `None` until the scan has finished.
    pub fn get_content(&self) -> Option<&StoreContent> {
        matches!(self.step, Step::Finished).then_some(&self.content)
    }

    /// Starts the next request, if one is due. Its result names `boot_id`.
    pub fn poll_request(&mut self, context: &mut Context, boot_id: u64) {
        let create_listing = |prefix: &str, max_count| StoreRequest::List {
            prefix: prefix.into(),
            start_after: self.start_after.clone(),
            max_count,
        };
        let request = match &self.step {
            _ if self.is_request_running => None,
            Step::FindEpoch => Some(create_listing("epochs", 1)),
            Step::ScanEpoch(_, scanner) => scanner.create_request(),
            Step::ListCloses => Some(create_listing("closes", CLOSE_PAGE_SIZE)),
            Step::LoadSnapshot(_, request) => Some(request.clone()),
            Step::Finished => None,
        };
        if let Some(request) = request {
            self.is_request_running = true;
            context.call_store(request, StoreContinuation::DiskCheck { boot_id });
        }
    }

    pub fn handle_response(&mut self, response: StoreResponse) {
        self.is_request_running = false;
        self.step = match (std::mem::take(&mut self.step), response) {
            (Step::FindEpoch, StoreResponse::Entries(mut entries)) => {
                self.start_after = entries.pop().map(|entry| entry.key);
                match self.start_after.as_deref().map(parse_epoch) {
                    Some(Some(epoch)) => Step::ScanEpoch(epoch, LogScanner::new(epoch)),
                    Some(None) => Step::FindEpoch,
                    None => Step::ListCloses,
                }
            }
            (Step::ScanEpoch(epoch, mut scanner), response) => {
                scanner.handle_response(response);
                match scanner.create_request() {
                    Some(_) => Step::ScanEpoch(epoch, scanner),
                    None => self.finish_epoch(epoch, scanner.into_streams()),
                }
            }
            (Step::ListCloses, StoreResponse::Entries(mut entries)) => {
                let epochs = entries.iter().filter_map(|entry| parse_epoch(&entry.key));
                self.content.closes.extend(epochs);
                let step = match entries.len() < CLOSE_PAGE_SIZE {
                    true => start_snapshot_load(),
                    false => Step::ListCloses,
                };
                self.start_after = entries.pop().map(|entry| entry.key);
                step
            }
            (Step::LoadSnapshot(mut loader, _), response) => {
                match loader.handle_response(response) {
                    Ok(Some(request)) => Step::LoadSnapshot(loader, request),
                    Ok(None) => {
                        self.content.facts = loader.facts;
                        Step::Finished
                    }
                    Err(_) => start_snapshot_load(),
                }
            }
            _ => unreachable!("the store answers a listing with entries"),
        };
    }

    fn finish_epoch(&mut self, epoch: Epoch, streams: BTreeMap<StreamId, StreamEnd>) -> Step {
        if !streams.is_empty() {
            self.content.streams.insert(epoch, streams);
        }
        // The last character sorts after every name of the epoch. A stray key can sort after it.
        let end_key = format!("{}/~", asterism_report_log::format_epoch_prefix(epoch));
        self.start_after = self.start_after.take().max(Some(end_key));
        Step::FindEpoch
    }
}

/// A damaged snapshot ends the load without one.
fn start_snapshot_load() -> Step {
    let (loader, request) = FactLoader::start(LoggedFacts::default(), u64::MAX, None);
    Step::LoadSnapshot(loader, request)
}

/// Parses the second component of `epochs/EPOCH/..` or `closes/EPOCH`.
fn parse_epoch(key: &str) -> Option<Epoch> {
    key.split('/').nth(1)?.parse().ok().map(Epoch::new)
}

//! Finds the end of each stream of an epoch, without the epoch's key.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;

use crate::masked_size::MaskedSize;
use crate::object::{ObjectError, decode_header};
use crate::store::{StoreRequest, StoreResponse};
use crate::stream::{ObjectId, StreamId, StreamSummary, format_log_prefix, format_stream_prefix};

const PAGE_SIZE: usize = 256;
/// The summary of an earlier object replaces that of this many unreadable ones. Without any summary,
/// the whole stream is replayed.
const MAX_UNREADABLE_COUNT: u64 = 2;

/// The last object of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamEnd {
    /// Its sequence plus 1. The scan does not check that the earlier objects exist.
    pub object_count: u64,
    /// Its summary, which covers the whole stream.
    pub summary: Result<StreamSummary, ObjectError>,
    /// See [`crate::ObjectHeader::intake_size`].
    pub intake_size: Option<MaskedSize>,
    /// True if its header names no metric, so that the stream has secrets and no reports.
    pub has_secrets: bool,
}

/// Execute [`Self::create_request`] and pass its response to [`Self::handle_response`], until there
/// is no request. After an error, repeat the request. Their number is logarithmic in the length of
/// a stream. The result covers every object that existed when the scan began.
pub struct LogScanner {
    epoch: Epoch,
    step: Step,
    streams: BTreeMap<StreamId, StreamEnd>,
}

enum Step {
    FindStream {
        start_after: Option<String>,
    },
    /// `known` exists, and no object after `limit` did when it was probed.
    FindEnd {
        known: ObjectId,
        limit: Option<u64>,
    },
    /// Has the last object, and the number of objects at the end that are unreadable.
    ReadEnd(ObjectId, u64),
    Finished,
}

impl LogScanner {
    /// Starts a scan of `epoch`.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            step: Step::FindStream { start_after: None },
            streams: BTreeMap::new(),
        }
    }

    /// Returns the next request, or `None` once the scan is complete.
    pub fn create_request(&self) -> Option<StoreRequest> {
        Some(match self.step {
            Step::FindStream { ref start_after } => StoreRequest::List {
                prefix: format_log_prefix(self.epoch),
                start_after: start_after.clone(),
                max_count: 1,
            },
            Step::FindEnd { known, limit } => {
                let sequence = select_probe(known.sequence, limit);
                StoreRequest::List {
                    prefix: format_stream_prefix(self.epoch, known.stream),
                    start_after: Some(ObjectId { sequence, ..known }.format_key()),
                    max_count: PAGE_SIZE,
                }
            }
            Step::ReadEnd(last, unreadable_count) => {
                let sequence = last.sequence - unreadable_count;
                StoreRequest::Read {
                    key: ObjectId { sequence, ..last }.format_key(),
                }
            }
            Step::Finished => return None,
        })
    }

    /// Takes the response to the last request.
    ///
    /// # Panics
    ///
    /// If `response` answers another kind of request.
    pub fn handle_response(&mut self, response: StoreResponse) {
        self.step = match (&self.step, response) {
            (Step::FindStream { .. }, StoreResponse::Entries(mut entries)) => {
                entries.pop().map_or(Step::Finished, |entry| {
                    match ObjectId::parse_key(&entry.key) {
                        Some(known) => Step::FindEnd { known, limit: None },
                        None => Step::FindStream {
                            start_after: Some(entry.key),
                        },
                    }
                })
            }
            (&Step::FindEnd { known, limit }, StoreResponse::Entries(entries)) => {
                let probe = select_probe(known.sequence, limit);
                let mut ids = entries.iter().rev();
                match ids.find_map(|entry| ObjectId::parse_key(&entry.key)) {
                    Some(last) if entries.len() < PAGE_SIZE => Step::ReadEnd(last, 0),
                    Some(known) => Step::FindEnd { known, limit },
                    None if probe == known.sequence => Step::ReadEnd(known, 0),
                    None => Step::FindEnd {
                        known,
                        limit: Some(probe),
                    },
                }
            }
            (&Step::ReadEnd(last, count), StoreResponse::Unreadable(_))
                if count < last.sequence.min(MAX_UNREADABLE_COUNT) =>
            {
                Step::ReadEnd(last, count + 1)
            }
            (
                &Step::ReadEnd(id, unreadable_count),
                response @ (StoreResponse::Object(_) | StoreResponse::Unreadable(_)),
            ) => {
                let object = match response {
                    StoreResponse::Object(Some(object)) => object,
                    _ => Default::default(),
                };
                let sequence = id.sequence - unreadable_count;
                let header = decode_header(ObjectId { sequence, ..id }, &object);
                let intake_size = header.as_ref().ok().and_then(|own| own.intake_size);
                let has_secrets = header.as_ref().is_ok_and(|own| own.metric_count == 0);
                let summary = header.map(|header| {
                    let mut summary = header.summary;
                    // No known position covers the unreadable objects.
                    (sequence..id.sequence).for_each(|own| summary.append_object(own + 1));
                    summary
                });
                let end = StreamEnd {
                    object_count: id.sequence.saturating_add(1),
                    summary,
                    intake_size,
                    has_secrets,
                };
                self.streams.insert(id.stream, end);
                let sequence = u64::MAX;
                Step::FindStream {
                    start_after: Some(ObjectId { sequence, ..id }.format_key()),
                }
            }
            _ => panic!("the response does not answer the scanner's request"),
        };
    }

    /// Returns the streams that are scanned so far.
    pub fn into_streams(self) -> BTreeMap<StreamId, StreamEnd> {
        self.streams
    }
}

/// Returns the sequence after which the next page starts: doubling, and then bisecting.
fn select_probe(known: u64, limit: Option<u64>) -> u64 {
    match limit {
        None => known.saturating_mul(2),
        Some(limit) if limit.saturating_sub(known) < PAGE_SIZE as u64 => known,
        Some(limit) => known.midpoint(limit),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStore, ObjectHeader, UnsealedObject};

    #[test]
    fn scan_finds_the_last_object_of_each_stream_with_few_requests() {
        const COUNTS: [u64; 7] = [1, 2, 256, 257, 258, 513, 20_000];
        let mut store = MemoryStore::default();
        let stray_key = "epochs/3/log/0000000000000001.bak";
        store.objects.insert(stray_key.into(), Default::default());
        for (index, count) in (0..).zip(COUNTS) {
            for sequence in 0..count {
                let id = ObjectId {
                    epoch: Epoch::new(3),
                    stream: StreamId(index),
                    sequence,
                };
                let object = UnsealedObject {
                    header: ObjectHeader {
                        id,
                        metric_count: 0,
                        intake_size: None,
                        summary: StreamSummary::new(sequence as u32),
                    },
                    epoch_key: [0; 32],
                    batches: Vec::new(),
                };
                store.objects.insert(id.format_key(), object.seal());
            }
        }
        let (mut scanner, mut request_count) = (LogScanner::new(Epoch::new(3)), 0);
        while let Some(request) = scanner.create_request() {
            scanner.handle_response(store.execute_request(request));
            request_count += 1;
        }
        let expected = COUNTS.map(|object_count| StreamEnd {
            object_count,
            intake_size: None,
            summary: Ok(StreamSummary::new(object_count as u32 - 1)),
            has_secrets: true,
        });
        assert_eq!(
            Vec::from_iter(scanner.into_streams().into_values()),
            expected
        );
        assert!(request_count < 60, "request_count is {request_count}");
    }
}

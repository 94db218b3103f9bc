//! Reads the last snapshot, and for a recovery the keys that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_cluster_api::RecoveryKey;
use asterism_envelope::EnvelopeKey;
use asterism_protocol::Epoch;
use asterism_report_log::{Store, StoreRequest, StoreResponse};

use super::objects::{self, Snapshot};

const PAGE_SIZE: usize = 1000;

/// What the report log has.
#[derive(Clone, Default)]
pub(crate) struct LoggedFacts {
    /// The highest number of a snapshot, or 0.
    pub sequence: u64,
    /// That snapshot, unless it is damaged and the reader's metadata has merged it.
    pub snapshot: Option<Arc<Snapshot>>,
    /// The keys that the recovery key has unwrapped.
    pub keys: BTreeMap<Epoch, [u8; 32]>,
}

/// Its owner sends each request to the store, and passes the response back.
pub(crate) struct FactLoader {
    pub facts: LoggedFacts,
    /// The numbers of the snapshots that the store has listed.
    pub listed_sequences: BTreeSet<u64>,
    merged_sequence: u64,
    recovery_key: Option<RecoveryKey>,
    step: Step,
}

enum Step {
    Listing,
    ReadingSnapshot,
    ReadingKey(Epoch),
}

impl FactLoader {
    /// Returns the first request. The snapshot of `known` is not read again.
    pub fn start(
        known: LoggedFacts,
        merged_sequence: u64,
        recovery_key: Option<RecoveryKey>,
    ) -> (Self, StoreRequest) {
        let loader = Self {
            facts: known,
            listed_sequences: BTreeSet::new(),
            merged_sequence,
            recovery_key,
            step: Step::Listing,
        };
        (loader, create_list_request(None))
    }

    /// Returns the next request, or `None` once `facts` is complete.
    pub fn handle_response(
        &mut self,
        response: StoreResponse,
    ) -> Result<Option<StoreRequest>, String> {
        match (&self.step, response) {
            (Step::Listing, StoreResponse::Entries(mut entries)) => {
                let sequences = entries
                    .iter()
                    .filter_map(|entry| objects::parse_snapshot_key(&entry.key));
                self.listed_sequences.extend(sequences);
                let sequence = self.listed_sequences.last().copied().unwrap_or(0);
                if entries.len() == PAGE_SIZE {
                    return Ok(Some(create_list_request(
                        entries.pop().map(|entry| entry.key),
                    )));
                }
                if sequence == self.facts.sequence {
                    return Ok(None);
                }
                (self.facts.sequence, self.facts.snapshot) = (sequence, None);
                self.step = Step::ReadingSnapshot;
                let key = objects::format_snapshot_key(sequence);
                Ok((sequence > 0).then_some(StoreRequest::Read { key }))
            }
            (Step::ReadingSnapshot, StoreResponse::Object(object)) => {
                let key = objects::format_snapshot_key(self.facts.sequence);
                let object = object.ok_or_else(|| format!("the object {key} has disappeared"))?;
                match Snapshot::decode(&key, &object) {
                    Ok(snapshot) => self.facts.snapshot = Some(Arc::new(snapshot)),
                    Err(error) if self.facts.sequence > self.merged_sequence => {
                        return Err(format!(
                            "{error}; delete it to continue from the previous snapshot, which lacks the last changes"
                        ));
                    }
                    Err(error) => tracing::error!(error, "replacing a snapshot of the metadata"),
                }
                Ok(self.request_key_after(None))
            }
            (&Step::ReadingKey(epoch), StoreResponse::Object(object)) => {
                let key =
                    (self.recovery_key.as_ref().zip(object)).and_then(|(recovery_key, object)| {
                        objects::unwrap_key(recovery_key, epoch, &object)
                    });
                self.facts.keys.extend(key.map(|key| (epoch, key)));
                Ok(self.request_key_after(Some(epoch)))
            }
            _ => Err("the store's response does not match the request".into()),
        }
    }

    fn request_key_after(&mut self, previous: Option<Epoch>) -> Option<StoreRequest> {
        let recipient = self.recovery_key.as_ref()?.derive_public_key();
        let keys = self.facts.snapshot.as_ref()?.metadata.iterate_keys();
        let (epoch, fingerprint) = keys.filter(|&(epoch, _)| Some(epoch) > previous).min()?;
        self.step = Step::ReadingKey(epoch);
        let key = objects::format_wrapped_key(epoch, fingerprint, &recipient);
        Some(StoreRequest::Read { key })
    }
}

fn create_list_request(start_after: Option<String>) -> StoreRequest {
    StoreRequest::List {
        prefix: objects::SNAPSHOTS_PREFIX.into(),
        start_after,
        max_count: PAGE_SIZE,
    }
}

/// Returns the public recovery key in the last snapshot of `store`, which shows whose log it is.
pub async fn read_recovery_public_key(store: &dyn Store) -> Result<Option<EnvelopeKey>, String> {
    let (mut loader, request) = FactLoader::start(LoggedFacts::default(), 0, None);
    let mut next_request = Some(request);
    while let Some(request) = next_request {
        let result = store.execute_request(request).await;
        next_request = loader.handle_response(result.map_err(|error| error.to_string())?)?;
    }
    Ok((loader.facts.snapshot).and_then(|snapshot| snapshot.recovery_public_key))
}

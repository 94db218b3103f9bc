//! Remembers the gaps of the clusters' report logs, which old copies of their nodes would forget.
//!
//! The route is public, and the random `log_id` is its only credential. So the memory and the rate
//! of writes are bounded, and a new log never displaces one that is in use.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_http::{Method, Problem, Request, Response, StatusCode, build_json_response};
use asterism_protocol::{GapsDocument, MAX_GAP_COUNT, MAX_GAPS_DOCUMENT_BYTES};
use asterism_storage::{Disk, StorageError, read_atomic, write_atomic};
use parking_lot::Mutex;

const FILE_NAME: &str = "gaps";
const FILE_VERSION: u32 = 1;
const MAX_LOG_COUNT: usize = 64;
/// A log that has had no request for this long may be replaced.
const IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
const SAVE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct GapStore {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    /// Orders the last save after a periodic one that still runs.
    save_lock: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// By `log_id`, each with the time of its last request.
    logs: BTreeMap<u64, (GapsDocument, Instant)>,
    has_changed: bool,
    has_save_failed: bool,
}

impl GapStore {
    /// A damaged file counts as empty, because the other replicas have the same gaps.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let documents = read_documents(&*disk)
            .inspect_err(|error| tracing::warn!(%error, "cannot read the gaps of the report logs"));
        let logs = (documents.unwrap_or_default().into_iter())
            .map(|document| (document.log_id, (document, Instant::now())));
        Self {
            state: Mutex::new(State {
                logs: logs.collect(),
                ..State::default()
            }),
            save_lock: Mutex::default(),
            disk,
        }
    }

    pub async fn handle_request(&self, request: Request) -> Result<Response, Problem> {
        if request.method() != Method::POST {
            return Err(Problem::method_not_allowed("POST"));
        }
        let body = (request.into_body().read_to_end(MAX_GAPS_DOCUMENT_BYTES)).await?;
        let document = serde_json::from_slice(&body).map_err(|error| {
            let detail = format!("invalid gaps document: {error}");
            Problem::new(StatusCode::BAD_REQUEST, detail)
        })?;
        let merged = self.merge_document(&document, Instant::now())?;
        Ok(build_json_response(&merged))
    }

    fn merge_document(
        &self,
        document: &GapsDocument,
        now: Instant,
    ) -> Result<GapsDocument, Problem> {
        let (log_id, gap_count) = (document.log_id, document.gaps.len());
        if gap_count > MAX_GAP_COUNT {
            let detail = format!("gaps has {gap_count} entries, expected at most {MAX_GAP_COUNT}");
            return Err(Problem::new(StatusCode::BAD_REQUEST, detail));
        }
        let state = &mut *self.state.lock();
        if !state.logs.contains_key(&log_id) {
            if state.logs.len() >= MAX_LOG_COUNT {
                (state.logs).retain(|_, (_, time)| now.duration_since(*time) < IDLE_TIMEOUT);
            }
            if state.logs.len() >= MAX_LOG_COUNT {
                let detail = format!("the replica has the gaps of {MAX_LOG_COUNT} other logs");
                return Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, detail));
            }
            state.has_changed = true;
        }
        let gaps = Vec::new();
        let (known, time) =
            (state.logs.entry(log_id)).or_insert((GapsDocument { log_id, gaps }, now));
        *time = now;
        state.has_changed |= known.merge_gaps(&document.gaps);
        Ok(known.clone())
    }

    pub async fn save_periodically(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            if self.state.lock().has_changed {
                let store = self.clone();
                // The task fails only if the runtime stops, or after the panic hook has reported it.
                let _ = tokio::task::spawn_blocking(move || store.save_changes()).await;
            }
        }
    }

    /// Blocks until the file is durable. The next call repeats a failed write.
    pub fn save_changes(&self) {
        let _guard = self.save_lock.lock();
        let payload = {
            let mut state = self.state.lock();
            if !std::mem::take(&mut state.has_changed) {
                return;
            }
            let documents = Vec::from_iter(state.logs.values().map(|(document, _)| document));
            postcard::to_stdvec(&documents).expect("every sequence has a known length")
        };
        let result = write_atomic(&*self.disk, Path::new(FILE_NAME), FILE_VERSION, &payload);
        let mut state = self.state.lock();
        if let (Err(error), false) = (&result, state.has_save_failed) {
            tracing::warn!(%error, "cannot save the gaps of the report logs; the write is retried");
        }
        state.has_save_failed = result.is_err();
        state.has_changed |= result.is_err();
    }
}

fn read_documents(disk: &dyn Disk) -> Result<Vec<GapsDocument>, StorageError> {
    let path = Path::new(FILE_NAME);
    read_atomic(disk, path, FILE_VERSION)?.map_or(Ok(Vec::new()), |payload| {
        postcard::from_bytes(&payload)
            .map_err(|error| StorageError::corrupt(path, error.to_string()))
    })
}

#[cfg(test)]
mod tests {
    use asterism_protocol::{Epoch, Gap};
    use asterism_storage::MemoryDisk;

    use super::*;

    fn create_document(log_id: u64, gap_count: usize) -> GapsDocument {
        let gaps = (0..gap_count as u64).map(|stream| Gap {
            epoch: Epoch::new(7),
            stream: Some(stream),
            revision: 1,
        });
        GapsDocument {
            log_id,
            gaps: gaps.collect(),
        }
    }

    #[test]
    fn saved_gaps_survive_a_power_loss_and_belong_to_one_log() {
        let (disk, now) = (MemoryDisk::new(0), Instant::now());
        let store = GapStore::open(Arc::new(disk.clone()));
        store.merge_document(&create_document(1, 2), now).unwrap();
        store.save_changes();
        disk.lose_power();
        let store = GapStore::open(Arc::new(disk));
        for (log_id, gap_count) in [(1, 2), (2, 0)] {
            let merged = store.merge_document(&create_document(log_id, 0), now);
            assert_eq!(merged.unwrap(), create_document(log_id, gap_count));
        }
    }

    #[test]
    fn full_store_replaces_only_idle_logs() {
        let (store, now) = (GapStore::open(Arc::new(MemoryDisk::new(0))), Instant::now());
        let merge_document = |log_id, gap_count, elapsed| {
            let merged = store.merge_document(&create_document(log_id, gap_count), now + elapsed);
            merged.ok().map(|document| document.gaps.len())
        };
        assert_eq!(merge_document(0, MAX_GAP_COUNT + 1, Duration::ZERO), None);
        for log_id in 0..MAX_LOG_COUNT as u64 {
            assert_eq!(merge_document(log_id, 1, Duration::ZERO), Some(1));
        }
        assert_eq!(merge_document(u64::MAX, 0, IDLE_TIMEOUT / 2), None);
        assert_eq!(merge_document(0, 0, IDLE_TIMEOUT / 2), Some(1));
        assert_eq!(merge_document(u64::MAX, 0, IDLE_TIMEOUT), Some(0));
        assert_eq!(merge_document(0, 0, IDLE_TIMEOUT), Some(1));
        assert_eq!(merge_document(1, 0, IDLE_TIMEOUT), Some(0));
    }
}

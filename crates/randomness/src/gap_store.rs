//! Remembers the gaps of the clusters' report logs, which old copies of their nodes would forget.
//!
//! The route is public, and the random `log_id` is its only credential. So the memory and the rate
//! of writes are bounded, and a new log never displaces one that is in use. Half of the slots are
//! only for requests with the gap token, so that a stranger cannot keep a cluster from getting one.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_http::{Method, Problem, Request, Response, StatusCode, build_json_response};
use asterism_protocol::{GapsDocument, MAX_GAP_COUNT, MAX_GAPS_DOCUMENT_BYTES};
use asterism_storage::{Disk, StorageError, read_atomic, write_atomic};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

const FILE_NAME: &str = "gaps";
const FILE_VERSION: u32 = 1;
/// A request with the gap token may add as many again.
const MAX_LOG_COUNT: usize = 64;
/// A log that has had no request for this long may be replaced.
const IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(50);
const SAVE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Below the timeout of a collector's request.
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct GapStore {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    /// Orders the last save after a periodic one that still runs.
    save_lock: Mutex<()>,
    changed: Notify,
    /// The `change_count` that the file has.
    saved_count: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// By `log_id`, each with the time of its last request.
    logs: BTreeMap<u64, (GapsDocument, Instant)>,
    change_count: u64,
    has_save_failed: bool,
}

impl GapStore {
    /// A damaged file counts as empty, like a new disk. The collectors send the open gaps again.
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
            changed: Notify::new(),
            saved_count: watch::Sender::new(0),
            disk,
        }
    }

    pub async fn handle_request(
        &self,
        request: Request,
        has_token: bool,
    ) -> Result<Response, Problem> {
        if request.method() != Method::POST {
            return Err(Problem::method_not_allowed("POST"));
        }
        let body = (request.into_body().read_to_end(MAX_GAPS_DOCUMENT_BYTES)).await?;
        let document: GapsDocument = serde_json::from_slice(&body).map_err(|error| {
            let detail = format!("invalid gaps document: {error}");
            Problem::new(StatusCode::BAD_REQUEST, detail)
        })?;
        Ok(build_json_response(
            &self.store_document(&document, has_token).await?,
        ))
    }

    /// Returns once the gaps of `document` are durable, because the cluster then acknowledges their reports.
    async fn store_document(
        &self,
        document: &GapsDocument,
        has_token: bool,
    ) -> Result<GapsDocument, Problem> {
        let merged = self.merge_document(document, has_token, Instant::now())?;
        let change_count = self.state.lock().change_count;
        let mut saved_counts = self.saved_count.subscribe();
        let save =
            saved_counts.wait_for(|&count| count >= change_count || document.gaps.is_empty());
        match tokio::time::timeout(SAVE_TIMEOUT, save).await {
            Ok(_) => Ok(merged),
            Err(_) => Err(Problem::new(
                StatusCode::INTERNAL_SERVER_ERROR,
                format!("the replica has not saved the gaps within {SAVE_TIMEOUT:?}"),
            )),
        }
    }

    fn merge_document(
        &self,
        document: &GapsDocument,
        has_token: bool,
        now: Instant,
    ) -> Result<GapsDocument, Problem> {
        let (log_id, gap_count) = (document.log_id, document.gaps.len());
        if gap_count > MAX_GAP_COUNT {
            let detail = format!("gaps has {gap_count} entries, expected at most {MAX_GAP_COUNT}");
            return Err(Problem::new(StatusCode::BAD_REQUEST, detail));
        }
        let state = &mut *self.state.lock();
        let is_new_log = !state.logs.contains_key(&log_id);
        if is_new_log {
            let max_count = MAX_LOG_COUNT << usize::from(has_token);
            if state.logs.len() >= max_count {
                (state.logs).retain(|_, (_, time)| now.duration_since(*time) < IDLE_TIMEOUT);
            }
            if state.logs.len() >= max_count {
                let detail = format!("the replica has the gaps of {max_count} other logs");
                return Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, detail));
            }
        }
        let gaps = Vec::new();
        let (known, time) =
            (state.logs.entry(log_id)).or_insert((GapsDocument { log_id, gaps }, now));
        *time = now;
        if known.merge_gaps(&document.gaps) || is_new_log {
            state.change_count += 1;
            self.changed.notify_one();
        }
        Ok(known.clone())
    }

    pub async fn save_periodically(self: &Arc<Self>) {
        loop {
            self.changed.notified().await;
            let store = self.clone();
            // The task fails only if the runtime stops, or after the panic hook has reported it.
            let _ = tokio::task::spawn_blocking(move || store.save_changes()).await;
            let mut delay = MIN_SAVE_INTERVAL;
            if self.state.lock().has_save_failed {
                self.changed.notify_one();
                delay = SAVE_RETRY_DELAY;
            }
            tokio::time::sleep(delay).await;
        }
    }

    /// Blocks until the file is durable. The next call repeats a failed write.
    pub fn save_changes(&self) {
        let _guard = self.save_lock.lock();
        let (change_count, payload) = {
            let state = self.state.lock();
            if state.change_count == *self.saved_count.borrow() {
                return;
            }
            let documents = Vec::from_iter(state.logs.values().map(|(document, _)| document));
            let payload =
                postcard::to_stdvec(&documents).expect("every sequence has a known length");
            (state.change_count, payload)
        };
        let result = write_atomic(&*self.disk, Path::new(FILE_NAME), FILE_VERSION, &payload);
        let mut state = self.state.lock();
        if let (Err(error), false) = (&result, state.has_save_failed) {
            tracing::warn!(%error, "cannot save the gaps of the report logs; the write is retried");
        }
        state.has_save_failed = result.is_err();
        if result.is_ok() {
            self.saved_count.send_replace(change_count);
        }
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

    #[tokio::test]
    async fn confirmed_gaps_survive_a_power_loss_and_belong_to_one_log() {
        let (disk, now) = (MemoryDisk::new(0), Instant::now());
        let store = Arc::new(GapStore::open(Arc::new(disk.clone())));
        let requests = async {
            disk.set_sync_failure(true);
            assert!(
                store
                    .store_document(&create_document(1, 2), false)
                    .await
                    .is_err()
            );
            assert!(
                store
                    .store_document(&create_document(1, 0), false)
                    .await
                    .is_ok()
            );
            disk.set_sync_failure(false);
            assert!(
                store
                    .store_document(&create_document(1, 2), false)
                    .await
                    .is_ok()
            );
        };
        tokio::select! {
            () = requests => {}
            () = store.save_periodically() => unreachable!(),
        }
        disk.lose_power();
        let store = GapStore::open(Arc::new(disk));
        for (log_id, gap_count) in [(1, 2), (2, 0)] {
            let merged = store.merge_document(&create_document(log_id, 0), false, now);
            assert_eq!(merged.unwrap(), create_document(log_id, gap_count));
        }
    }

    #[test]
    fn token_gets_a_slot_in_a_store_that_strangers_have_filled() {
        let (store, now) = (GapStore::open(Arc::new(MemoryDisk::new(0))), Instant::now());
        let add_log = |log_id, has_token| {
            store
                .merge_document(&create_document(log_id, 1), has_token, now)
                .is_ok()
        };
        assert_eq!(
            (0..200).filter(|&log_id| add_log(log_id, false)).count(),
            MAX_LOG_COUNT
        );
        assert_eq!(
            (200..400).filter(|&log_id| add_log(log_id, true)).count(),
            MAX_LOG_COUNT
        );
    }

    #[test]
    fn full_store_replaces_only_idle_logs() {
        let (store, now) = (GapStore::open(Arc::new(MemoryDisk::new(0))), Instant::now());
        let merge_document = |log_id, gap_count, elapsed| {
            let merged =
                store.merge_document(&create_document(log_id, gap_count), false, now + elapsed);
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

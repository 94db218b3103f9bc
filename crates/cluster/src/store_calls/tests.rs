use asterism_protocol::Epoch;
use asterism_report_log::{MemoryStore, ObjectId, StreamId};

use super::*;

/// A table whose owner check has passed, and the attempts that it has started.
struct Fixture {
    table: StoreCallTable,
    store: MemoryStore,
    attempts: VecDeque<(u64, StoreRequest)>,
    now_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self {
            table: StoreCallTable::default(),
            store: MemoryStore::default(),
            attempts: VecDeque::new(),
            now_ms: 0,
        };
        let check = &mut fixture.table.owner_check;
        let response = fixture
            .store
            .execute_request(check.poll_request(0).unwrap());
        assert_eq!(check.handle_response(response, 0, |_| false), None);
        fixture
    }

    fn start_read(&mut self, key: &str, continuation: StoreContinuation) {
        let request = StoreRequest::Read { key: key.into() };
        (self.table).insert_call(Box::new(move || request), continuation);
        self.advance_time(0);
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let mut actions = VecDeque::new();
        self.now_ms += duration_ms;
        self.table.start_due_calls(self.now_ms, &mut actions);
        for action in actions {
            if let Action::CallStore(call) = action {
                (self.attempts).push_back((call.call_id, (call.create_request)()));
            }
        }
    }

    /// Answers the oldest attempt with `result`, or else from the store.
    fn finish_attempt(&mut self, result: Option<StoreResult>) -> Option<StoreResponse> {
        let (call_id, request) = self.attempts.pop_front().unwrap();
        let result = result.unwrap_or_else(|| Ok(self.store.execute_request(request)));
        let finished = self.table.finish_attempt(call_id, result, self.now_ms);
        self.advance_time(0);
        finished.map(|(_, response)| response)
    }

    fn fail_attempt(&mut self) {
        let error = StoreError("status 503".into());
        assert_eq!(self.finish_attempt(Some(Err(error))), None);
    }
}

fn create_bulk_continuation() -> StoreContinuation {
    let id = ObjectId {
        epoch: Epoch::new(0),
        stream: StreamId(0),
        sequence: 0,
    };
    StoreContinuation::Rebuild(RebuildCall::Read { task_id: 0, id })
}

#[test]
fn failed_request_is_repeated_after_a_backoff_and_its_failure_names_the_key() {
    let mut fixture = Fixture::new();
    fixture.store.objects.insert("a/b".into(), "content".into());
    fixture.start_read("a/b", StoreContinuation::Facts(1));
    for _ in 0..20 {
        fixture.fail_attempt();
        assert!(fixture.attempts.is_empty());
        fixture.advance_time(MAX_BACKOFF_MS);
        assert!(fixture.table.take_expired_call(fixture.now_ms).is_none());
    }
    let failure = fixture.table.find_failure(|_| true).unwrap();
    assert_eq!(failure.since_ms, 0);
    assert!(failure.message.contains("a/b"), "{failure:?}");
    let expected = StoreResponse::Object(Some("content".into()));
    assert_eq!(fixture.finish_attempt(None), Some(expected));
    assert!(!fixture.table.has_calls(|_| true));
}

#[test]
fn status_404_means_missing_only_after_a_listing_without_the_key() {
    for content in [Some("content".into()), None] {
        let mut fixture = Fixture::new();
        (fixture.store.objects).extend(content.clone().map(|content| ("a".into(), content)));
        fixture.start_read("a", create_bulk_continuation());
        let not_found = || Some(Ok(StoreResponse::NotFound));
        assert_eq!(fixture.finish_attempt(not_found()), None);
        fixture.fail_attempt();
        fixture.advance_time(MAX_BACKOFF_MS);
        assert_eq!(fixture.finish_attempt(not_found()), None);
        let mut response = fixture.finish_attempt(None);
        if content.is_some() {
            assert_eq!(response, None);
            fixture.advance_time(MAX_BACKOFF_MS);
            response = fixture.finish_attempt(None);
        }
        assert_eq!(response, Some(StoreResponse::Object(content)));
    }
}

#[test]
fn bulk_reads_leave_room_for_other_requests_and_shrink_after_failures() {
    let mut fixture = Fixture::new();
    for _ in 0..2 * MAX_RUNNING_COUNT {
        fixture.start_read("bulk", create_bulk_continuation());
    }
    assert_eq!(fixture.attempts.len(), MAX_BULK_COUNT);
    for _ in 0..MAX_BULK_COUNT {
        fixture.fail_attempt();
    }
    assert_eq!(fixture.attempts.len(), 1);
    for _ in 0..2 * MAX_RUNNING_COUNT {
        fixture.start_read("control", StoreContinuation::Facts(1));
    }
    assert_eq!(fixture.attempts.len(), MAX_RUNNING_COUNT);
    fixture.finish_attempt(None);
    let control_read = StoreRequest::Read {
        key: "control".into(),
    };
    assert!(fixture.attempts.iter().all(|(_, own)| *own == control_read));
}

#[test]
fn cancelled_call_is_neither_repeated_nor_answered() {
    let mut fixture = Fixture::new();
    for id in 0..3 {
        fixture.start_read("a", StoreContinuation::Facts(id));
    }
    fixture.fail_attempt();
    (fixture.table).cancel_calls(|own| matches!(own, StoreContinuation::Facts(0 | 1)));
    fixture.advance_time(MAX_BACKOFF_MS);
    assert_eq!(fixture.finish_attempt(None), None);
    assert!(fixture.finish_attempt(None).is_some());
    assert!(fixture.attempts.is_empty());
}

#[test]
fn failed_write_counts_as_missing_access_until_a_write_succeeds() {
    let mut access = StoreAccess::default();
    access.record_failure(Some(0), "read-only", 0);
    for now_ms in [10_000, 20_000] {
        let probe = access.poll_probe(now_ms);
        assert!(matches!(probe, Some(StoreRequest::Create { .. })));
        access.record_failure(Some(0), "read-only", now_ms);
        access.finish_probe(Err("read-only".into()), now_ms);
        assert_eq!(access.get_failure().unwrap().since_ms, 0);
    }
    access.record_write_success(0);
    assert_eq!(access.get_failure(), None);
}

impl Fixture {
    fn start_write(&mut self, index: u64, size_bytes: usize) {
        let request = StoreRequest::Create {
            key: index.to_string(),
            content: vec![0; size_bytes].into(),
        };
        (self.table).insert_call(Box::new(move || request), StoreContinuation::Facts(index));
        self.advance_time(0);
    }
}

#[test]
fn large_writes_are_repeated_one_at_a_time_and_in_turn() {
    let mut fixture = Fixture::new();
    (0..8).for_each(|index| fixture.start_write(index, 1 << 20));
    assert_eq!(fixture.attempts.len(), 8);
    (0..8).for_each(|_| fixture.fail_attempt());
    fixture.advance_time(MAX_BACKOFF_MS);
    fixture.fail_attempt();
    fixture.advance_time(MAX_BACKOFF_MS);
    for _ in 0..8 {
        assert_eq!(fixture.attempts.len(), 1);
        assert_eq!(fixture.finish_attempt(None), Some(StoreResponse::Done));
    }
    assert_eq!(fixture.store.objects.len(), 8);
}

#[test]
fn failure_of_a_write_ends_only_with_one_that_exceeds_a_packet() {
    let mut fixture = Fixture::new();
    fixture.start_write(0, 20_000);
    fixture.fail_attempt();
    fixture.start_write(1, 0);
    assert_eq!(fixture.finish_attempt(None), Some(StoreResponse::Done));
    assert!(fixture.table.access.get_failure().is_some());

    let request = fixture.table.access.poll_probe(0).unwrap();
    assert!(matches!(&request, StoreRequest::Create { content, .. } if content.len() > 9000));
    (fixture.table).insert_call(Box::new(move || request), StoreContinuation::Probe);
    fixture.advance_time(0);
    fixture.finish_attempt(None);
    assert_eq!(fixture.table.access.get_failure(), None);
}

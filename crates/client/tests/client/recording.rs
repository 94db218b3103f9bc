//! What recording writes to the store.

use std::io;
use std::sync::Arc;

use asterism_client::*;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::mock_relays::{MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

/// Keeps the size of each write.
#[derive(Clone, Default)]
pub struct CountingStore {
    pub store: MemoryStore,
    pub write_sizes: Arc<Mutex<Vec<usize>>>,
}

impl StateStore for CountingStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.store.load_state()
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.write_sizes.lock().push(state.len());
        self.store.save_state(state)
    }
}

#[tokio::test(start_paused = true)]
async fn ten_starts_with_194_single_values_write_under_2_mb() {
    let create_metric = |index| {
        let metric = Metric::new(format!("s{index}"), 50, vec![Attribute::new("locale", 8)]);
        metric.unwrap().with_mode(Mode::SingleValue).unwrap()
    };
    let (relays, store, mut config) = (
        MockRelays::new(),
        CountingStore::default(),
        create_relay_config(),
    );
    config.metrics = (0..194).map(create_metric).collect();
    relays.lock().extra_metrics = config.metrics.clone();
    let batch = Vec::from_iter(config.metrics.iter().map(|metric| (metric.name(), ["es"])));
    for _ in 0..10 {
        let client = Client::open(config.clone(), relays.clone(), store.clone()).unwrap();
        let client = client.with_clock(relays.clone());
        client.record_batch(&batch).unwrap();
        timeout(60 * SECOND, client.run()).await.unwrap_err();
        sleep(DAY / 2).await;
    }
    assert_eq!(relays.mock.list_epochs(), [100; 194]);
    let written_bytes: usize = store.write_sizes.lock().iter().sum();
    println!("written_bytes={written_bytes}");
    assert!(written_bytes < 2_000_000);
}

fn create_metrics() -> Vec<Metric> {
    let create_metric = |name| Metric::new(name, 5, vec![Attribute::new("value", 8)]).unwrap();
    let searches = create_metric("searches").with_aggregate(Aggregate::Count);
    vec![
        create_metric("event"),
        create_metric("theme").with_mode(Mode::SingleValue).unwrap(),
        searches.unwrap().with_schedule("daily").unwrap(),
    ]
}

fn list_values(client: &Client) -> Vec<(String, u32)> {
    let list = client.list_pending().into_iter();
    list.map(|entry| (entry.values.concat(), entry.count))
        .collect()
}

fn open_counting_client(store: impl StateStore + 'static) -> Client {
    let mut config = create_relay_config();
    let metric = Metric::new("searches", 50, vec![Attribute::new("total", 8)]).unwrap();
    config
        .metrics
        .push(metric.with_aggregate(Aggregate::Count).unwrap());
    let relays = MockRelays::new();
    Client::open(config, relays.clone(), store)
        .unwrap()
        .with_clock(relays)
}

#[tokio::test]
async fn test_mode_returns_what_a_real_client_would_report() {
    let client = Client::open_for_test(create_metrics()).unwrap();
    for theme in ["dark", "light"] {
        client.record("event", &["click"]).unwrap();
        client.record("theme", &[theme]).unwrap();
        client.recorder().add("searches", &[], 3).unwrap();
    }
    let error = client.record("event", &["too long a value"]).unwrap_err();
    assert!(matches!(error, ClientError::Value(_)));
    client.flush().await;
    let expected =
        [("click", 2), ("dark", 1), ("6", 1)].map(|(value, count)| (value.into(), count));
    assert_eq!(list_values(&client), expected);
    client.disable().unwrap();
    assert_eq!(client.list_pending(), []);
}

#[test]
fn invalid_call_retracts_its_whole_batch() {
    let client = Client::open_for_test(create_metrics()).unwrap();
    client.add("searches", &[], 1).unwrap();
    let batch = [
        Recording::new("searches", &[""; 0], Operation::Add(5)),
        Recording::new("event", &["click"], Operation::Record),
        Recording::new("event", &["click"], Operation::Set),
    ];
    let error = client.apply_batch(&batch).unwrap_err();
    assert!(error.to_string().contains("method record"), "{error}");
    assert_eq!(list_values(&client), [("1".into(), 1)]);
}

/// Its writes wait for `gate`, and fail while that is false.
#[derive(Clone)]
struct GatedStore {
    store: CountingStore,
    gate: Arc<Mutex<bool>>,
}

impl StateStore for GatedStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.store.load_state()
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.store.save_state(state)?;
        (*self.gate.lock())
            .then_some(())
            .ok_or(io::ErrorKind::StorageFull.into())
    }
}

#[tokio::test]
async fn add_whose_write_fails_can_be_repeated() {
    let (store, gate) = (CountingStore::default(), Arc::new(Mutex::new(true)));
    let client = open_counting_client(GatedStore {
        store: store.clone(),
        gate: gate.clone(),
    });
    client.add("searches", &[], 1).unwrap();
    *gate.lock() = false;
    client.add("searches", &[], 2).unwrap_err();
    drop(client);
    assert_eq!(list_values(&open_counting_client(store)), [("1".into(), 1)]);
}

#[tokio::test]
async fn recorder_returns_while_the_disk_hangs_and_loses_no_call() {
    let (store, gate) = (CountingStore::default(), Arc::new(Mutex::new(true)));
    let client = open_counting_client(GatedStore {
        store: store.clone(),
        gate: gate.clone(),
    });
    let (recorder, hang) = (client.recorder(), gate.lock());
    recorder.record("m0", &["a", "b"]).unwrap();
    while store.write_sizes.lock().is_empty() {
        std::thread::yield_now();
    }
    for _ in 0..5000 {
        recorder.add("searches", &[], 1).unwrap();
    }
    recorder.add("searches", &["surplus"], 1).unwrap_err();
    drop(hang);
    drop(client);
    recorder.add("searches", &[], 1).unwrap_err();
    assert_eq!(store.write_sizes.lock().len(), 2);
    let expected = [("ab".into(), 1), ("5000".into(), 1)];
    assert_eq!(list_values(&open_counting_client(store)), expected);
}

#[tokio::test]
async fn opt_out_discards_the_recorders_calls_before_and_during_it() {
    let client = open_counting_client(MemoryStore::default());
    let recorder = client.recorder();
    recorder.add("searches", &[], 1).unwrap();
    client.disable().unwrap();
    recorder.add("searches", &[], 2).unwrap();
    client.enable().unwrap();
    recorder.add("searches", &[], 4).unwrap();
    assert_eq!(list_values(&client), [("4".into(), 1)]);
}

#[tokio::test(start_paused = true)]
async fn running_client_sends_each_total_of_an_epoch_that_is_shorter_than_the_grace_period() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    let metric = Metric::new("searches", 50, vec![Attribute::new("total", 8)]).unwrap();
    config.metrics = vec![metric.with_aggregate(Aggregate::Count).unwrap()];
    config.schedule.length_s = 30;
    relays.mock.lock().schedule = config.schedule;
    relays.lock().extra_metrics = config.metrics.clone();
    let client = relays.open_client(config, &MemoryStore::default());
    for expected_count in 1..4 {
        client.add("searches", &[], 7).unwrap();
        timeout(60 * SECOND, client.run()).await.unwrap_err();
        assert_eq!(relays.mock.lock().reports.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn labels_that_exceed_the_oprf_input_together_are_refused() {
    let labels = [("x", 8192), ("y", 8139), ("z", 8140)].map(|(text, count)| text.repeat(count));
    let create_attribute = |index| Attribute {
        values: Some(labels.clone().into()),
        ..Attribute::new(format!("a{index}"), 8192)
    };
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    config.metrics = vec![Metric::new("long", 50, (0..8).map(create_attribute).collect()).unwrap()];
    relays.lock().extra_metrics = config.metrics.clone();
    let client = relays.open_client(config, &MemoryStore::default());
    let record_labels = |last| client.record("long", &[&[&labels[0]; 7][..], &[last]].concat());
    assert!(matches!(
        record_labels(&labels[2]),
        Err(ClientError::Value(_))
    ));
    record_labels(&labels[1]).unwrap();
    client.flush().await;
    assert_eq!(relays.mock.list_epochs(), [100]);
}

#[test]
fn maximum_is_reported_as_the_label_that_equals_its_number() {
    let attribute = Attribute {
        values: Some(["other", "1.0", "1.5"].map(String::from).into()),
        fallback: Some("other".into()),
        ..Attribute::new("scale", 8)
    };
    let metric = Metric::new("zoom", 50, vec![attribute]).unwrap();
    let client =
        Client::open_for_test(vec![metric.with_aggregate(Aggregate::Max).unwrap()]).unwrap();
    client.set("zoom", &["1"]).unwrap();
    assert_eq!(list_values(&client), [("1.0".into(), 1)]);
}

/// Returns a client whose queue takes one measurement, and the errors of its handler.
fn open_client_with_short_queue(relays: &Arc<MockRelays>) -> (Client, Arc<Mutex<Vec<String>>>) {
    let (mut config, errors) = (create_relay_config(), Arc::<Mutex<Vec<_>>>::default());
    config.max_pending_count = 1;
    let own_errors = errors.clone();
    let client = (relays.open_client(config, &MemoryStore::default()))
        .with_error_handler(move |error| own_errors.lock().push(error.to_string()));
    (client, errors)
}

#[tokio::test]
async fn refused_call_of_a_recorder_is_reported_without_a_pass() {
    let (client, errors) = open_client_with_short_queue(&MockRelays::new());
    let recorder = client.recorder();
    (0..3).for_each(|_| recorder.record("m0", &["a", "b"]).unwrap());
    let error = client.save().unwrap_err();
    assert!(error.to_string().contains("max_pending_count"), "{error}");
    client.save().unwrap();
    recorder.record("m0", &["a", "b"]).unwrap();
    drop(client);
    assert_eq!(errors.lock().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn refused_call_of_a_recorder_does_not_end_a_pass() {
    let relays = MockRelays::new();
    let (client, _) = open_client_with_short_queue(&relays);
    (0..100).for_each(|_| client.recorder().record("m0", &["a", "b"]).unwrap());
    assert_eq!(client.process_pending().await.acknowledged_count, 1);
}

/// Calls `add` during each of its writes, as an application does that is faster than its disk.
#[derive(Clone, Default)]
struct InterruptedStore {
    store: CountingStore,
    recorder: Arc<Mutex<Option<Recorder>>>,
}

impl StateStore for InterruptedStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.store.load_state()
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        assert!(
            self.store.write_sizes.lock().len() < 100,
            "the client only saves"
        );
        (self.recorder.lock().iter())
            .for_each(|recorder| recorder.add("searches", &[], 1).unwrap());
        self.store.save_state(state)
    }
}

#[tokio::test(start_paused = true)]
async fn calls_during_every_save_do_not_block_a_delivery() {
    let store = InterruptedStore::default();
    let client = open_counting_client(store.clone());
    *store.recorder.lock() = Some(client.recorder());
    client.record("m0", &["a", "b"]).unwrap();
    assert_eq!(client.process_pending().await.acknowledged_count, 1);
    store.recorder.lock().take();
}

#[tokio::test]
async fn failed_save_is_reported_and_repeated_without_a_pass() {
    for is_opt_out in [false, true] {
        let (store, gate) = (CountingStore::default(), Arc::new(Mutex::new(false)));
        let (sender, receiver) = std::sync::mpsc::channel();
        let gated_store = GatedStore {
            store: store.clone(),
            gate: gate.clone(),
        };
        let client =
            open_counting_client(gated_store).with_error_handler(move |_| _ = sender.send(()));
        match is_opt_out {
            true => drop(client.disable().unwrap_err()),
            false => client.recorder().record("m0", &["a", "b"]).unwrap(),
        }
        for _ in 0..2 {
            receiver.recv_timeout(60 * SECOND).unwrap();
        }
        assert!(store.write_sizes.lock().len() >= 2);
    }
}

#[tokio::test(start_paused = true)]
async fn first_pass_reaches_its_session_whatever_the_interval_of_the_calls() {
    for interval_ms in [200, 1010, 1300, 1900] {
        let client = MockRelays::new().open_client(create_relay_config(), &MemoryStore::default());
        let record_forever = async {
            loop {
                client.record("m0", &["a", "b"]).unwrap();
                sleep(std::time::Duration::from_millis(interval_ms)).await;
            }
        };
        tokio::select! {
            biased;
            () = record_forever => {}
            progress = client.process_pending() => assert_ne!(progress.acknowledged_count, 0, "{interval_ms}"),
        }
    }
}

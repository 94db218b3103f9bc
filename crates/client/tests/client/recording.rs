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

//! `GET /v1/config`, and the validation of settings.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use asterism_collector::{CollectorConfig, start_collector};
use asterism_http::{Listener, ListenerConfig, Problem, build_json_response, service_fn};
use asterism_protocol::{CollectorConfigDocument, KeysDocument, PublicKeyBytes};
use tokio::sync::watch;

use crate::fixture::{Fixture, METRICS, ScriptedShards, wait_until};
use crate::mock_cluster::{EPOCH, MockCluster};

/// Starts a mock replica of version 0.1 whose key repeats one byte. Without a byte it answers with an error.
fn start_replica() -> (String, watch::Sender<Option<u8>>) {
    let (sender, key_byte) = watch::channel(Some(1));
    let service = service_fn(move |_| {
        let document = key_byte.borrow().map(|byte| KeysDocument {
            current_epoch: EPOCH,
            public_keys: BTreeMap::from([(EPOCH, PublicKeyBytes([byte; 32]))]),
            ..KeysDocument::default()
        });
        let response = document
            .as_ref()
            .map_or_else(|| Problem::not_found().to_response(), build_json_response);
        async { Ok::<_, Infallible>(response) }
    });
    let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
    let url = listener.url();
    tokio::spawn(listener.serve(move |_| service.clone(), Default::default()));
    (url, sender)
}

async fn fetch_config(fixture: &Fixture) -> CollectorConfigDocument {
    fixture.get_path("/v1/config").await.json().await.unwrap()
}

#[tokio::test]
async fn config_has_the_committed_key_whatever_the_replicas_serve() {
    let (randomness_urls, replicas): (Vec<_>, Vec<_>) = (0..3).map(|_| start_replica()).unzip();
    let fixture = Fixture::start_with_config(CollectorConfig {
        randomness_urls,
        ..CollectorConfig::default()
    });
    let expected_config = CollectorConfigDocument {
        named_schedules: Vec::new(),
        named_current_epochs: Vec::new(),
        retired_metric_ids: [].into(),
        epoch_origin: 5,
        epoch_length_s: 1,
        grace_period_s: 2,
        current_epoch: EPOCH,
        public_keys: BTreeMap::from([(EPOCH, PublicKeyBytes([1; 32]))]),
        metrics: METRICS[..2].to_vec(),
    };
    fixture.cluster.view.send_modify(|view| {
        Arc::make_mut(view).public_keys = expected_config.public_keys.clone();
    });
    for (key_bytes, expected_disagreement_count) in [
        ([None, None, None], 0),
        ([Some(1), Some(2), Some(2)], 1),
        ([Some(1), Some(1), None], 0),
        ([Some(3), None, None], 1),
    ] {
        for (replica, key_byte) in replicas.iter().zip(key_bytes) {
            replica.send_replace(key_byte);
        }
        let unreachable_count = key_bytes.iter().filter(|byte| byte.is_none()).count();
        fixture
            .wait_for_metric("randomness_unreachable_replicas", unreachable_count as u64)
            .await;
        fixture
            .wait_for_metric("randomness_key_disagreements", expected_disagreement_count)
            .await;
        // The time comes from the `Date` header.
        let get_key_byte = |document: &Option<KeysDocument>| {
            let document = document.as_ref()?;
            document
                .unix_time_s
                .map(|_| document.public_keys[&EPOCH].0[0])
        };
        let documents = &fixture.cluster.randomness_documents;
        wait_until(async || documents.read().iter().map(get_key_byte).eq(key_bytes)).await;
        assert_eq!(fetch_config(&fixture).await, expected_config);
    }
}

#[tokio::test]
async fn invalid_settings_are_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    let missing_path = directory.path().join("missing");
    for (setting, expected_message) in [
        (
            "flush_interval_ms = 0".to_owned(),
            "collector.flush_interval_ms is 0",
        ),
        ("max_threads = 0".to_owned(), "collector.max_threads is 0"),
        (
            "randomness_urls = ['no scheme']".to_owned(),
            "URL \"no scheme\" is invalid",
        ),
        (
            format!("ohttp_key_path = {missing_path:?}"),
            "collector.ohttp_key_path",
        ),
        (
            format!("randomness_ca_certificate_path = {missing_path:?}"),
            "cannot load CA certificate",
        ),
    ] {
        let config =
            toml::from_str(&format!("listener.address = '127.0.0.1:0'\n{setting}")).unwrap();
        let cluster = MockCluster::new(ScriptedShards::default(), 1, Vec::new());
        let disk = std::sync::Arc::new(asterism_storage::MemoryDisk::new(0));
        let error = start_collector(
            config,
            cluster,
            disk,
            &mut Default::default(),
            Default::default(),
        )
        .unwrap_err();
        assert!(error.to_string().contains(expected_message), "{error}");
    }
}

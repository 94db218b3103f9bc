//! Many clients in one process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;

use crate::mock::{DAY_MS, Mock, VALUES, copy_fixture, create_config, create_config_with_mode};

/// Submits `VALUES` once for each of `client_ids`, as a new process would.
async fn submit_values(
    mock: &Arc<Mock>,
    store: impl SegmentStore + 'static,
    client_ids: &[u32],
) -> Result<Epoch, ClientError> {
    let create_measurement = |id: &u32| Measurement {
        client_id: id.to_string(),
        values: VALUES.map(String::from).into(),
    };
    let measurements: Vec<_> = client_ids.iter().map(create_measurement).collect();
    let connection = BulkSubmitter::connect(create_config(), mock.clone(), store);
    tokio::spawn(async move { connection.await?.submit("m0", &measurements).await })
        .await
        .unwrap()
}

/// Returns the numbers of reports, of innermost shares, and of distinct innermost shares.
fn count_shares(mock: &Mock) -> [usize; 3] {
    let reports = mock.extract_shares(VALUES);
    let shares: Vec<_> = reports
        .iter()
        .filter_map(|shares| shares[1].as_ref())
        .collect();
    [
        reports.len(),
        shares.len(),
        BTreeSet::from_iter(shares).len(),
    ]
}

#[tokio::test(start_paused = true)]
async fn client_id_is_one_client_per_epoch_across_runs() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    assert_eq!(
        submit_values(&mock, store.clone(), &[1, 2, 1])
            .await
            .unwrap(),
        Epoch::new(100)
    );
    assert_eq!(mock.lock().evaluation_sizes, [2]);
    submit_values(&mock, store.clone(), &[2, 3]).await.unwrap();
    assert_eq!(count_shares(&mock), [5, 3, 3]);
    mock.advance_time(7 * DAY_MS);
    assert_eq!(
        submit_values(&mock, store.clone(), &[1]).await.unwrap(),
        Epoch::new(101)
    );
    assert_eq!(count_shares(&mock), [6, 4, 4]);
}

#[tokio::test(start_paused = true)]
async fn every_row_is_sealed_under_its_own_prefixes() {
    let mock = Mock::new();
    mock.lock().evaluation_statuses = [429, 410].into();
    mock.lock().report_statuses = [204, 503, 425].into();
    let create_measurement = |index: u32| Measurement {
        client_id: index.to_string(),
        values: vec![(index % 3).to_string(), (index % 400).to_string()],
    };
    let mut measurements: Vec<_> = (0..1300).map(create_measurement).collect();
    let mut submitter =
        BulkSubmitter::connect(create_config(), mock.clone(), MemoryStore::default())
            .await
            .unwrap();
    submitter.submit("m0", &measurements).await.unwrap();
    measurements[7].values.pop();
    assert!(matches!(
        submitter.submit("m0", &measurements).await,
        Err(ClientError::Value(_))
    ));

    assert_eq!(mock.lock().attempts.len(), 1302);
    assert_eq!(mock.extract_share_flags(["0", "0"]), [[true; 2]; 2]);
    assert_eq!(mock.extract_share_flags(["2", "399"]), [[true; 2]]);
}

#[tokio::test(start_paused = true)]
async fn next_run_delivers_the_reports_of_a_failed_run() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    mock.lock().unreachable_pattern = Some("reports");
    assert!(matches!(
        submit_values(&mock, store.clone(), &[1]).await,
        Err(ClientError::Transport { .. })
    ));
    mock.lock().unreachable_pattern = None;
    submit_values(&mock, store.clone(), &[1]).await.unwrap();
    assert_eq!(count_shares(&mock), [2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn refused_report_is_an_error_and_releases_its_shares() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    mock.lock().report_statuses = [400].into();
    let result = submit_values(&mock, store.clone(), &[1, 2]).await;
    assert!(matches!(
        result,
        Err(ClientError::ReportsRefused {
            report_count: 1,
            status: 400
        })
    ));
    submit_values(&mock, store.clone(), &[1, 2]).await.unwrap();
    assert_eq!(count_shares(&mock), [3, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn repeated_import_skips_only_the_reports_of_its_interrupted_run() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    let run_import = async |content: &str| {
        let measurements = [Measurement {
            client_id: content.into(),
            values: VALUES.map(String::from).into(),
        }];
        let mut submitter =
            BulkSubmitter::connect(create_config(), mock.clone(), store.clone()).await?;
        let delivered_count = submitter.begin_import([content]);
        submitter
            .submit("m0", &measurements[delivered_count..])
            .await?;
        submitter.finish_import()
    };
    for (repeated_content, expected_report_count) in [("first", 1), ("first", 2), ("second", 4)] {
        mock.lock().unreachable_pattern = Some("reports");
        run_import("first").await.unwrap_err();
        mock.lock().unreachable_pattern = None;
        run_import(repeated_content).await.unwrap();
        assert_eq!(mock.lock().reports.len(), expected_report_count);
    }
    // The import of "second" came between the interrupted run and this repetition.
    run_import("first").await.unwrap();
    assert_eq!(mock.lock().reports.len(), 4);

    mock.lock().report_statuses = [410].into();
    run_import("first").await.unwrap_err();
    run_import("first").await.unwrap();
    assert_eq!(mock.lock().reports.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn shares_are_appended_as_segments_and_removed_in_the_next_epoch() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    submit_values(&mock, store.clone(), &[0]).await.unwrap();
    let state_size_bytes = store.load_state().unwrap().unwrap().len();
    let first_segment = store.load_segment(0).unwrap();
    // Several sealing threads get the same clients.
    let client_ids = Vec::from_iter((0..600).map(|index| index % 100));
    for _ in 0..2 {
        submit_values(&mock, store.clone(), &client_ids)
            .await
            .unwrap();
    }
    assert_eq!(count_shares(&mock), [1201, 100, 100]);
    assert_eq!(store.load_state().unwrap().unwrap().len(), state_size_bytes);
    assert_eq!(store.load_segment(0).unwrap(), first_segment);
    assert!(store.load_segment(1).unwrap().is_some());

    mock.advance_time(7 * DAY_MS);
    submit_values(&mock, store.clone(), &[0]).await.unwrap();
    assert_eq!(store.load_segment(1).unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn partial_loss_of_the_store_suspends_submission_until_the_next_epoch() {
    for paths in [
        &["state"][..],
        &["segments/0"],
        &["state", "lock"],
        &["state", "segments/0"],
    ] {
        let (mock, directory) = (Mock::new(), tempfile::tempdir().unwrap());
        let open_store = || FileStore::open(&directory).unwrap();
        submit_values(&mock, open_store(), &[1]).await.unwrap();
        for path in paths {
            std::fs::remove_file(directory.path().join(path)).unwrap();
        }
        for _ in 0..2 {
            let error = submit_values(&mock, open_store(), &[1]).await.unwrap_err();
            assert!(
                error.to_string().contains("second share"),
                "{paths:?}: {error}"
            );
        }
        mock.advance_time(7 * DAY_MS);
        submit_values(&mock, open_store(), &[1]).await.unwrap();
        assert_eq!(mock.list_epochs(), [100, 101]);
    }
}

#[tokio::test(start_paused = true)]
async fn old_state_beside_newer_segments_yields_no_second_share() {
    for (backup_age_days, expected_counts) in [(0, [3, 2, 2]), (7, [2, 2, 2])] {
        let (mock, mut store) = (Mock::new(), MemoryStore::default());
        submit_values(&mock, store.clone(), &[1]).await.unwrap();
        let backup = store.load_state().unwrap().unwrap();
        mock.advance_time(backup_age_days * DAY_MS);
        submit_values(&mock, store.clone(), &[2]).await.unwrap();
        store.save_state(&backup).unwrap();
        let result = submit_values(&mock, store, &[2]).await;
        assert_eq!(result.is_ok(), backup_age_days == 0);
        assert_eq!(count_shares(&mock), expected_counts);
    }
}

#[tokio::test(start_paused = true)]
async fn store_of_another_schedule_is_refused_and_unchanged() {
    let (mock, store, mut config) = (Mock::new(), MemoryStore::default(), create_config());
    submit_values(&mock, store.clone(), &[1]).await.unwrap();
    config.schedule.length_s = 86_400;
    let result = BulkSubmitter::connect(config, Mock::new(), store.clone()).await;
    assert!(matches!(result, Err(ClientError::Config(_))));
    submit_values(&mock, store, &[1]).await.unwrap();
    assert_eq!(count_shares(&mock), [2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn outbox_of_an_unregistered_metric_does_not_block_another() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    mock.lock().unreachable_pattern = Some("reports");
    submit_values(&mock, store.clone(), &[1]).await.unwrap_err();
    mock.lock().unreachable_pattern = None;
    mock.lock().unregistered_metric = Some(create_config().metrics[0].clone());
    let connection = BulkSubmitter::connect(create_config(), mock.clone(), store.clone());
    let measurement = Measurement {
        client_id: "1".into(),
        values: vec![String::new(); 2],
    };
    connection
        .await
        .unwrap()
        .submit("m1", &[measurement])
        .await
        .unwrap();

    mock.lock().unregistered_metric = None;
    submit_values(&mock, store, &[1]).await.unwrap();
    assert_eq!(count_shares(&mock), [2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn refusal_by_a_proxy_is_retried_after_its_retry_after() {
    let mock = Mock::new();
    mock.lock().proxy_statuses = [400, 410, 413, 503].into();
    let start_time = tokio::time::Instant::now();
    submit_values(&mock, MemoryStore::default(), &[1])
        .await
        .unwrap();
    assert!(start_time.elapsed().as_secs() >= 20);
}

#[tokio::test(start_paused = true)]
async fn store_of_release_0_1_opens_with_its_outbox_import_and_share_marks() {
    let (mock, directory) = (Mock::new(), copy_fixture("released-bulk"));
    let open_store = || FileStore::open(&directory).unwrap();
    let connection = BulkSubmitter::connect(create_config(), mock.clone(), open_store());
    assert_eq!(connection.await.unwrap().begin_import(["file"]), 1);
    assert_eq!(count_shares(&mock), [1, 1, 1]);
    submit_values(&mock, open_store(), &[1, 2, 3, 4])
        .await
        .unwrap();
    assert_eq!(count_shares(&mock), [5, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn next_run_is_told_of_the_dropped_reports_of_an_interrupted_one() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    mock.lock().unreachable_pattern = Some("reports");
    submit_values(&mock, store.clone(), &[1, 2])
        .await
        .unwrap_err();
    mock.lock().unreachable_pattern = None;
    mock.advance_time(7 * DAY_MS);
    let submitter = BulkSubmitter::connect(create_config(), mock, store)
        .await
        .unwrap();
    assert!(matches!(
        submitter.resumption_error(),
        Some(ClientError::ReportsRefused {
            report_count: 2,
            status: 410
        })
    ));
}

/// Runs an import of three chunks of one measurement each, and cuts the link before `failing_index`.
async fn run_import(
    mock: &Arc<Mock>,
    store: impl SegmentStore + 'static,
    failing_index: Option<usize>,
    action: Option<UnconfirmedAction>,
) -> Result<(), ClientError> {
    mock.lock().unreachable_pattern = None;
    let mut submitter = BulkSubmitter::connect(create_config(), mock.clone(), store).await?;
    let mut sent_count = submitter.begin_import(["file"]);
    if let Some(action) = action {
        sent_count = submitter.resolve_unconfirmed(action);
    }
    for index in sent_count..3 {
        mock.lock().unreachable_pattern = (failing_index == Some(index)).then_some("reports");
        let measurement = Measurement {
            client_id: index.to_string(),
            values: VALUES.map(String::from).into(),
        };
        submitter.submit("m0", &[measurement]).await?;
    }
    submitter.confirm_reports("m0").await?;
    submitter.finish_import()
}

#[tokio::test(start_paused = true)]
async fn import_does_not_finish_while_a_collector_refuses_its_reports() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    run_import(&mock, store.clone(), Some(2), None)
        .await
        .unwrap_err();
    mock.lock().unreachable_pattern = None;
    mock.lock().report_statuses = [422].into();
    let connection = BulkSubmitter::connect(create_config(), mock.clone(), store.clone());
    let mut submitter = connection.await.unwrap();
    assert_eq!(submitter.begin_import(["file"]), 3);
    assert!(submitter.finish_import().is_err());

    mock.lock().report_statuses = [422, 422].into();
    run_import(&mock, store, None, None).await.unwrap();
    assert_eq!(mock.lock().reports.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn import_that_resumes_after_the_close_repeats_no_acknowledged_report() {
    for (action, expected_epochs) in [
        (UnconfirmedAction::Resend, &[100, 101, 101][..]),
        (UnconfirmedAction::Skip, &[100, 101]),
    ] {
        let (mock, store) = (Mock::new(), MemoryStore::default());
        run_import(&mock, store.clone(), Some(1), None)
            .await
            .unwrap_err();
        mock.advance_time(7 * DAY_MS);
        for _ in 0..2 {
            let result = run_import(&mock, store.clone(), None, None).await;
            assert!(
                matches!(&result, Err(ClientError::Unconfirmed(indexes)) if *indexes == (1..2)),
                "{result:?}"
            );
        }
        run_import(&mock, store, None, Some(action)).await.unwrap();
        assert_eq!(mock.list_epochs(), expected_epochs);
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_repeats_a_chunk_only_if_none_of_it_can_count() {
    for (statuses, is_repeated) in [(vec![204, 410], true), (vec![204, 503, 410], false)] {
        let (mock, store) = (Mock::new(), MemoryStore::default());
        mock.lock().report_statuses = statuses.into();
        run_import(&mock, store.clone(), None, None)
            .await
            .unwrap_err();
        let result = run_import(&mock, store, None, None).await;
        assert_eq!(result.is_ok(), is_repeated);
        assert_eq!(mock.lock().reports.len(), if is_repeated { 3 } else { 1 });
    }
}

/// The fixture is the store of `run_import` with `failing_index` 1.
#[tokio::test(start_paused = true)]
async fn store_of_release_0_3_opens_with_its_outbox_import_and_share_marks() {
    let (mock, directory) = (Mock::new(), copy_fixture("released-bulk-0.3"));
    let open_store = || FileStore::open(&directory).unwrap();
    run_import(&mock, open_store(), None, None).await.unwrap();
    assert_eq!(count_shares(&mock), [2, 2, 2]);
    submit_values(&mock, open_store(), &[0, 1, 2, 3])
        .await
        .unwrap();
    assert_eq!(count_shares(&mock), [6, 3, 3]);
}

/// Each request gets an eighth of a link of 160 kbit/s, and has the timeout of `submit`.
struct SlowUplink(Arc<Mock>);

#[async_trait::async_trait]
impl Transport for SlowUplink {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let size_bytes = request.body.as_ref().map_or(0, Vec::len);
        let transfer = tokio::time::sleep(Duration::from_secs(size_bytes as u64) / 2500);
        tokio::time::timeout(Duration::from_secs(20), transfer).await?;
        self.0.send_request(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn batches_shrink_until_they_fit_a_slow_uplink() {
    let mock = Mock::new();
    let measurements = Vec::from_iter((0..3000).map(|index: u32| Measurement {
        client_id: index.to_string(),
        values: VALUES.map(String::from).into(),
    }));
    mock.lock().report_statuses = [204, 503].into();
    let transport = Arc::new(SlowUplink(mock.clone()));
    let connection = BulkSubmitter::connect(create_config(), transport, MemoryStore::default());
    let mut submitter = connection.await.unwrap();
    submitter.submit("m0", &measurements).await.unwrap();
    assert_eq!(mock.lock().reports.len(), 3000);
}

/// The first batch fails after 6 s. The others take 1 s, whatever their size.
struct DistantCollector {
    mock: Arc<Mock>,
    batch_sizes: std::sync::Mutex<Vec<usize>>,
}

#[async_trait::async_trait]
impl Transport for DistantCollector {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        if request.url.ends_with("/batch") {
            (self.batch_sizes.lock().unwrap()).push(request.body.as_ref().map_or(0, Vec::len));
            if self.batch_sizes.lock().unwrap().len() == 1 {
                tokio::time::sleep(Duration::from_secs(6)).await;
                return Err("connection reset".into());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        self.mock.send_request(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn batches_grow_again_after_a_slow_failure_of_a_distant_collector() {
    let measurements = Vec::from_iter((0..3000).map(|index: u32| Measurement {
        client_id: index.to_string(),
        values: VALUES.map(String::from).into(),
    }));
    let transport = Arc::new(DistantCollector {
        mock: Mock::new(),
        batch_sizes: Default::default(),
    });
    let store = MemoryStore::default();
    let connection = BulkSubmitter::connect(create_config(), transport.clone(), store);
    let mut submitter = connection.await.unwrap();
    submitter.submit("m0", &measurements).await.unwrap();
    let batch_count = transport.batch_sizes.lock().unwrap().len();
    submitter.submit("m0", &measurements).await.unwrap();
    let sizes = transport.batch_sizes.lock().unwrap();
    let (earlier, later) = sizes.split_at(batch_count);
    assert_eq!(later.iter().max(), earlier.iter().max(), "{sizes:?}");
}

#[tokio::test]
async fn integer_id_in_two_notations_sends_one_share() {
    for (mode, report_count) in [(Mode::AllValues, 3), (Mode::SingleValue, 2)] {
        for client_ids in [
            ["7", "7.0", "8.0"],
            ["7.0", "7", "7.1"],
            ["007", "7", "70"],
            ["7.0", "007", "0"],
            ["0", "000", "00a"],
            ["-07", "-7", "7"],
        ] {
            let (mock, store) = (Mock::new(), MemoryStore::default());
            mock.lock().mode = mode;
            for client_id in client_ids {
                let config = create_config_with_mode(mode);
                let connection = BulkSubmitter::connect(config, mock.clone(), store.clone());
                let measurement = Measurement {
                    client_id: client_id.into(),
                    values: VALUES.map(String::from).into(),
                };
                let mut submitter = connection.await.unwrap();
                submitter.submit("m0", &[measurement]).await.unwrap();
            }
            assert_eq!(mock.lock().reports.len(), report_count);
            if mode == Mode::AllValues {
                assert_eq!(count_shares(&mock), [3, 2, 2]);
            }
        }
    }
}

/// Returns the number of reports that the collector has stored so far.
async fn submit_private_ids(
    mock: &Arc<Mock>,
    store: &MemoryStore,
    suffix: &str,
) -> Result<usize, asterism_client::ClientError> {
    mock.lock().mode = Mode::DifferentiallyPrivate;
    let config = create_config_with_mode(Mode::DifferentiallyPrivate);
    let measurements = Vec::from_iter((0..500).map(|index| Measurement {
        client_id: format!("{index}{suffix}"),
        values: VALUES.map(String::from).into(),
    }));
    let connection = BulkSubmitter::connect(config, mock.clone(), store.clone());
    let mut submitter = connection.await.unwrap();
    submitter.submit("m0", &measurements).await?;
    Ok(mock.lock().reports.len())
}

#[tokio::test]
async fn integer_id_in_two_notations_is_sampled_once() {
    for [first_suffix, second_suffix] in [["", ".0"], [".0", ""]] {
        let (mock, store) = (Mock::new(), MemoryStore::default());
        let report_count = submit_private_ids(&mock, &store, first_suffix)
            .await
            .unwrap();
        assert!(report_count > 0);
        assert_eq!(
            submit_private_ids(&mock, &store, second_suffix)
                .await
                .unwrap(),
            report_count
        );
    }
}

#[tokio::test]
async fn ids_of_release_0_3_are_refused_in_another_notation() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    let report_count = submit_private_ids(&mock, &store, "").await.unwrap();
    // That release wrote only the segment of the reports, and not the preceding one of the marks.
    let segment = store.load_segment(1).unwrap().unwrap();
    store.save_segment(0, &segment).unwrap();
    let error = submit_private_ids(&mock, &store, ".0").await.unwrap_err();
    assert!(error.to_string().contains("another notation"), "{error}");
    assert_eq!(mock.lock().reports.len(), report_count);
}

#[tokio::test(start_paused = true)]
async fn import_of_totals_continues_only_in_its_first_epoch() {
    let (mock, store, mut config) = (Mock::new(), MemoryStore::default(), create_config());
    let metric = Metric::new("searches", 50, vec![Attribute::new("total", 8)]).unwrap();
    config.metrics = vec![metric.with_aggregate(Aggregate::Count).unwrap()];
    mock.lock().extra_metrics = config.metrics.clone();
    let submit_total = async |content, client_id: &str| {
        let connection = BulkSubmitter::connect(config.clone(), mock.clone(), store.clone());
        let mut submitter = connection.await.unwrap();
        submitter.begin_import([content]);
        let measurement = Measurement {
            client_id: client_id.into(),
            values: vec!["7".into()],
        };
        submitter.submit("searches", &[measurement]).await
    };
    submit_total("file", "a").await.unwrap();
    submit_total("file", "b").await.unwrap();
    mock.advance_time(7 * DAY_MS);
    let error = submit_total("file", "c").await.unwrap_err();
    assert!(matches!(error, ClientError::ImportEpochEnded(epoch) if epoch == Epoch::new(100)));
    submit_total("next file", "a").await.unwrap();
    assert_eq!(mock.list_epochs(), [100, 100, 101]);
}

#[tokio::test(start_paused = true)]
async fn epoch_of_release_0_3_keeps_leading_zeros_until_it_ends() {
    let (mock, directory) = (Mock::new(), copy_fixture("released-bulk-0.3"));
    let count_new_shares = async || {
        let store = FileStore::open(&directory).unwrap();
        let connection = BulkSubmitter::connect(create_config(), mock.clone(), store);
        let mut submitter = connection.await.unwrap();
        mock.lock().reports.clear();
        for client_id in ["77", "077"] {
            let measurement = Measurement {
                client_id: client_id.into(),
                values: VALUES.map(String::from).into(),
            };
            submitter.submit("m0", &[measurement]).await.unwrap();
        }
        count_shares(&mock)[2]
    };
    // That release may have derived a secret from `077`, which must not change within the epoch.
    assert_eq!(count_new_shares().await, 2);
    mock.advance_time(7 * DAY_MS);
    assert_eq!(count_new_shares().await, 1);
}

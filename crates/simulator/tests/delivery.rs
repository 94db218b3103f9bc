//! The simulator's behaviour as an HTTP client.

mod mock_cluster;

use std::collections::HashSet;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use asterism_protocol::ReportStatus;
use asterism_simulator::{
    RandomnessMode, SimulationOptions, SimulationRun, run_simulation, verify_run,
};
use mock_cluster::{create_cluster_file, start_collector};

const REPORT_COUNT: u64 = 600;

fn create_options() -> SimulationOptions {
    SimulationOptions {
        report_count: REPORT_COUNT,
        randomness: RandomnessMode::KeyedHash,
        thread_count: 3,
        connection_count: Some(32),
        ..SimulationOptions::default()
    }
}

async fn send_workload(
    urls: Vec<String>,
    options: SimulationOptions,
) -> anyhow::Result<SimulationRun> {
    run_simulation(&create_cluster_file(urls), &options, Arc::default()).await
}

async fn collect_reports(options: SimulationOptions) -> Vec<Vec<u8>> {
    let (sender, reports) = std::sync::mpsc::channel();
    let url = start_collector(move |report| {
        sender.send(report.to_vec()).unwrap();
        ReportStatus::Accepted
    });
    send_workload(vec![url], options).await.unwrap();
    reports.try_iter().collect()
}

#[tokio::test]
async fn report_bytes_do_not_depend_on_partitions_batches_or_replays() {
    let expected = HashSet::<_>::from_iter(collect_reports(create_options()).await);
    assert_eq!(expected.len() as u64, REPORT_COUNT);
    let mut actual = Vec::new();
    for partition in ["0/2", "1/2"] {
        let partition = partition.parse().unwrap();
        let options = SimulationOptions {
            partition,
            batch_size: 7,
            replay_fraction: 0.5,
            ..create_options()
        };
        actual.extend(collect_reports(options).await);
    }
    assert_eq!(actual.len() as u64, REPORT_COUNT * 3 / 2);
    assert!(HashSet::from_iter(actual) == expected);
}

#[tokio::test]
async fn refused_and_unanswered_reports_are_retried_with_identical_bytes() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let disconnecting_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    for batch_size in [1, 50] {
        let seen_reports = Arc::new(Mutex::new(HashSet::new()));
        let reports = seen_reports.clone();
        let overloaded_url = start_collector(move |report| {
            let is_new = reports.lock().unwrap().insert(report.to_vec());
            if is_new && report[report.len() - 1] < 128 {
                ReportStatus::Unavailable
            } else {
                ReportStatus::Accepted
            }
        });
        let urls = vec![disconnecting_url.clone(), overloaded_url];
        let options = SimulationOptions {
            batch_size,
            ..create_options()
        };
        let summary = send_workload(urls, options).await.unwrap().summary;
        assert_eq!(summary.acknowledged_count, REPORT_COUNT);
        assert_eq!(seen_reports.lock().unwrap().len() as u64, REPORT_COUNT);
        assert!(summary.collectors[0].unanswered_count > 0);
        assert!(summary.collectors[1].refused_count > 0);
    }
}

#[tokio::test]
async fn open_loop_latency_includes_every_report_that_a_stall_delays() {
    let stall = Once::new();
    let url = start_collector(move |_| {
        stall.call_once(|| std::thread::sleep(Duration::from_millis(400)));
        ReportStatus::Accepted
    });
    // All reports are due within 100 ms, and only the first is in flight during the stall.
    let options = SimulationOptions {
        rate: Some(6000.0),
        connection_count: Some(1),
        ..create_options()
    };
    let summary = send_workload(vec![url], options).await.unwrap().summary;
    assert!(summary.acknowledgement_latency.p50_ms >= 300.0);
}

#[tokio::test]
async fn permanent_rejection_and_lasting_outage_are_errors() {
    for status in [ReportStatus::Malformed, ReportStatus::Unavailable] {
        let options = SimulationOptions {
            stall_timeout_s: 1,
            ..create_options()
        };
        let result = send_workload(vec![start_collector(move |_| status)], options).await;
        let message = format!("{:#}", result.err().unwrap());
        assert!(
            message.contains(&format!("status {}", status.code())),
            "{message}"
        );
    }
}

#[tokio::test]
async fn verification_fails_if_acknowledged_reports_are_lost() {
    let urls = vec![start_collector(|_| ReportStatus::Accepted)];
    let options = SimulationOptions {
        stall_timeout_s: 1,
        ..create_options()
    };
    let run = send_workload(urls.clone(), options).await.unwrap();
    let verification = verify_run(&create_cluster_file(urls), &run).await.unwrap();
    assert!(!verification.is_exact());
    assert_eq!(
        verification.differences[0],
        "epoch 0: the counter `accepted` is 0, expected 600"
    );
}

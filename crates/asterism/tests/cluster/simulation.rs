//! `simulate` and `benchmark`.

use std::sync::Arc;

use asterism_simulator::WorkloadKind;
use serde_json::{Value, json};

use crate::harness::{TestCluster, TestDirectory, Traffic, TrafficCounts, read_unix_ms};

const SIMULATE: &str = "simulate --threads 2 --batch-size 50 --randomness keyed-hash --json";
/// An upload with its TLS handshake.
const MAX_ATTEMPT_BYTES: u64 = 16_000;
const BENCHMARK: &str = "benchmark --threads 2 --max-delay-ms 200 --parent-directory . --set cluster.disk_reserve_mib=64";

#[tokio::test]
async fn partitions_replays_and_later_runs_verify_but_a_wrong_seed_does_not() {
    let cluster = TestCluster::start_with_reference_metrics("").await;
    let directory = &cluster.directory;
    let command = format!("{SIMULATE} --reports 50000");
    let count_rows = async |options| {
        let verification = &directory.run_json_command(&command, options).await["verification"];
        ["row_count", "bounded_row_count"].map(|name| verification[name].as_u64().unwrap())
    };
    let ([first_count, _], [second_count, _]) = tokio::join!(
        count_rows("--seed 1 --verify --partition 0/2"),
        count_rows("--seed 1 --verify --partition 1/2 --replay-fraction 0.1"),
    );
    assert!(first_count > 0 && second_count > 0);
    let expected = [first_count + second_count, 0];
    assert_eq!(count_rows("--seed 1 --verify-only").await, expected);
    assert_eq!(count_rows("--seed 1 --verify").await, expected);
    let wrong_seed = format!("{command} --seed 2 --verify-only --stall-timeout-s 2");
    directory
        .assert_failure(&wrong_seed, "differ from the plaintext model")
        .await;

    let [row_count, bounded_count] = count_rows("--seed 2 --verify").await;
    assert!(bounded_count > 0);
    assert_eq!(row_count - bounded_count, expected[0]);
    assert_eq!(count_rows("--seed 2 --verify").await, [row_count, 0]);
}

#[tokio::test]
async fn sessions_through_relays_continue_across_an_unplanned_rollover() {
    let options = "--nodes 1 --randomness-nodes 1 --relays 2 --epoch-length 12s --grace-period 2m";
    let cluster = TestCluster::start_with_reference_metrics(options).await;
    cluster.wait_for_relays(&[1, 2]).await;
    cluster.wait_for_new_epoch().await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let line = "simulate --path mixing --threads 1 --reports 1400 --rate 100 --json";
    cluster.directory.run_command(line).await;
}

#[tokio::test]
async fn simulation_trusts_the_randomness_service_only_through_its_own_authority() {
    let cluster =
        TestCluster::start_with_reference_metrics("--tls --nodes 1 --randomness-nodes 1").await;
    let line = "simulate --threads 2 --reports 175";
    cluster.directory.run_command(line).await;

    let mut file = cluster.load_file();
    let cluster_ca = file.ca_certificate.take().unwrap();
    let randomness_ca = file.randomness_ca_certificate.replace(cluster_ca.clone());
    file.ca_certificate = Some(cluster_ca + &randomness_ca.unwrap());
    cluster
        .directory
        .write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    cluster
        .directory
        .assert_failure(&format!("{line} --stall-timeout-s 5"), "certificate")
        .await;
}

#[tokio::test]
async fn benchmark_verifies_both_epochs_of_a_rollover_with_a_killed_node() {
    let options = "--workload hot --reports 32000 --rate 2000 --batch-size 20 --seed 1 \
                   --replay-fraction 0.05 --rollover-after-s 12 --fault kill --fault-duration-s 1 --json";
    let results = TestDirectory::new()
        .run_json_command(BENCHMARK, options)
        .await;
    assert_eq!(results["simulation"]["epochs"], json!([0, 1]));
    assert_eq!(results["simulation"]["dropped_count"], 0);
    // The hot value is revealed at 3 depths in each epoch.
    assert_eq!(results["verification"]["row_count"], 6);
    assert!(results["close"]["deleted_after_s"].is_number());
}

#[tokio::test]
async fn benchmark_verifies_a_rollover_through_relays_of_a_separate_operator() {
    let options = "--workload hot --reports 10500 --rate 1500 --prepared-reports 1000 --seed 1 \
                   --nodes 1 --separate-operators --rollover-after-s 20 --json";
    let results = TestDirectory::new()
        .run_json_command(BENCHMARK, options)
        .await;
    assert_eq!(results["simulation"]["epochs"], json!([0, 1]));
    assert_eq!(results["verification"]["row_count"], 6);
    // Each client needs randomness on the first day of each epoch.
    assert!(results["simulation"]["sessions"]["randomness"]["request_count"].as_u64() >= Some(120));
}

#[tokio::test]
async fn clients_that_run_all_day_deliver_an_epoch_in_8_sessions() {
    let options = "--all-day --reports 700 --rate 20 --nodes 1 --seed 1 --json";
    let results = TestDirectory::new()
        .run_json_command(BENCHMARK, options)
        .await;
    let sessions = &results["simulation"]["sessions"];
    let session_count = sessions["session_count"].as_u64();
    assert!(
        (4 * 6..=4 * 8).contains(&session_count.unwrap()),
        "{results}"
    );
}

#[tokio::test]
async fn benchmark_prints_the_cpu_rate_last() {
    let line = format!(
        "{BENCHMARK} --workload deep --reports 20000 --seed 1 --randomness keyed-hash --measure-restart --measure-rebuild"
    );
    let output = TestDirectory::new().run_command(&line).await;
    assert!(!output.contains("passed, 0 rows"), "{output}");
    assert!(output.contains("\nRebuild: "), "{output}");
    let mut lines = output.lines();
    let network_bytes = lines.find_map(|line| line.strip_suffix(" network bytes per report"));
    // A collector has received each report, which has 8 layers of at least 66 bytes.
    assert_eq!(
        network_bytes.is_some_and(|text| text.parse::<u64>().unwrap() > 8 * 66),
        cfg!(target_os = "linux"),
        "{output}"
    );
    let rate = output
        .lines()
        .last()
        .unwrap()
        .strip_suffix(" reports per server CPU-second");
    assert!(
        rate.is_some_and(|rate| rate.parse::<u64>().is_ok()),
        "{output}"
    );
}

#[tokio::test]
async fn benchmark_verifies_the_catalog_on_three_schedules() {
    let options =
        "--workload catalog --reports 3500 --first-day --rate 1000 --seed 1 --nodes 1 --json";
    let results = TestDirectory::new()
        .run_json_command(BENCHMARK, options)
        .await;
    assert_eq!(results["simulation"]["epochs"].as_array().unwrap().len(), 3);
    let verification = &results["verification"];
    assert!(verification["row_count"].as_u64() >= Some(10), "{results}");
    assert!(verification["sealed_tag_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn simulated_sessions_have_the_traffic_of_real_clients() {
    compare_with_real_clients(
        WorkloadKind::Girasol,
        "--reports 3500 --rate 1000 --threads 2",
    )
    .await;
}

/// Only a first day is comparable, because real clients would keep one daily epoch's randomness.
#[tokio::test]
async fn simulated_catalog_sessions_have_the_traffic_of_real_clients() {
    let options = "--first-day --reports 250 --rate 250 --threads 2";
    compare_with_real_clients(WorkloadKind::Catalog, options).await;
}

#[tokio::test]
async fn catalog_client_uploads_at_most_200_kib_a_week() {
    const CLIENT_COUNT: u64 = 5;
    let options = format!("--reports {} --rate 250 --threads 2", CLIENT_COUNT * 175);
    let (_, traffic) = measure_traffic(WorkloadKind::Catalog, &options).await;
    let sent_bytes = traffic.iter().map(|counts| counts.sent_bytes).sum::<u64>() / CLIENT_COUNT;
    println!("{sent_bytes} bytes per client: {traffic:?}");
    assert!(sent_bytes <= 200 << 10, "{sent_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement with 2,000 clients that takes 3 minutes; add --nocapture"]
async fn measure_traffic_of_simulated_and_real_clients() {
    compare_with_real_clients(
        WorkloadKind::Girasol,
        "--reports 350000 --rate 3000 --threads 12",
    )
    .await;
}

async fn compare_with_real_clients(workload: WorkloadKind, options: &str) {
    let real_options = format!("{options} --real-clients");
    let ((simulated, simulated_traffic), (real, real_traffic)) = tokio::join!(
        measure_traffic(workload, options),
        measure_traffic(workload, &real_options)
    );
    let get_counts = |pointer: &str| {
        let counts = [&simulated, &real].map(|results| results.pointer(pointer).unwrap());
        println!("{pointer}: {counts:?}");
        counts.map(|count| count.as_u64().unwrap())
    };
    let [simulated_count, real_count] = get_counts("/simulation/evaluation_count");
    assert_eq!(simulated_count, real_count);
    for (index, kind) in ["relays", "randomness"].into_iter().enumerate() {
        let [requests, failures] = ["request_count", "failure_count"]
            .map(|name| get_counts(&format!("/simulation/sessions/{kind}/{name}")));
        let (actual, expected) = (&simulated_traffic[index], &real_traffic[index]);
        let error = &real["simulation"]["sessions"][kind]["last_error"];
        let description = format!("simulated: {actual:?}\nreal: {expected:?}, last error {error}");
        println!("{description}");
        // A server on a loaded machine may refuse a request. Only its retry may cause a difference.
        let retry_count = failures[0] + failures[1];
        assert!(
            requests[0].abs_diff(requests[1]) <= retry_count,
            "{requests:?}"
        );
        assert!(
            actual.connection_count.abs_diff(expected.connection_count) <= retry_count,
            "{description}"
        );
        assert!(
            actual
                .client_hello_sizes
                .keys()
                .eq(expected.client_hello_sizes.keys()),
            "{description}"
        );
        for (actual_bytes, expected_bytes) in [
            (actual.sent_bytes, expected.sent_bytes),
            (actual.received_bytes, expected.received_bytes),
        ] {
            // The sizes of signatures and the boundaries of TLS records vary.
            let tolerance_bytes = expected_bytes / 200 + retry_count * MAX_ATTEMPT_BYTES;
            assert!(
                actual_bytes.abs_diff(expected_bytes) <= tolerance_bytes,
                "{description}"
            );
        }
    }
}

/// Returns the results of a verified run, and its traffic to the relay and to the randomness replica.
async fn measure_traffic(workload: WorkloadKind, options: &str) -> (Value, [TrafficCounts; 2]) {
    let schedules = workload.get_schedule_arguments().iter();
    let schedules = String::from_iter(schedules.map(|text| format!(" --schedule {text}")));
    // In an epoch's first slot, a real client with a single value would also ask a replica for the time.
    let origin_s = read_unix_ms() / 1000 - 3 * 3600;
    let init_options = format!("--tls --nodes 1 --relays 2 --epoch-origin {origin_s}{schedules}");
    let cluster = TestCluster::start_with_workload(workload, &init_options).await;
    let command = format!("simulate --workload {workload} --path mixing --seed 1 --verify --json");
    let mut file = cluster.load_file();
    let [relay, randomness] = [(); 2].map(|()| Arc::<Traffic>::default());
    // With one server of each kind no client hedges, so the counts do not depend on the load.
    file.relay_urls = relay.start_proxies(&file.relay_urls[..1]).await;
    file.randomness_urls = randomness.start_proxies(&file.randomness_urls[..1]).await;
    let directory = &cluster.directory;
    directory.write_file("cluster.json", &serde_json::to_string(&file).unwrap());
    // The measurement outlasts the harness's timeout, and the command has one of its own.
    let output = directory
        .build_command(&format!("{command} {options}"))
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let results = serde_json::from_slice(&output.stdout).unwrap();
    (results, [relay.get_counts(), randomness.get_counts()])
}

#[tokio::test]
async fn partitions_of_a_first_day_start_together_and_verify() {
    let cluster = TestCluster::start_with_reference_metrics("--nodes 1 --relays 2").await;
    let start_unix_s = read_unix_ms() / 1000 + 3;
    let command = format!(
        "simulate --path mixing --first-day --workload hot --reports 2500 --threads 2 --seed 1 \
         --start-at {start_unix_s} --verify --json"
    );
    let results = futures::future::join_all(
        ["--partition 0/2", "--partition 1/2"]
            .map(|options| cluster.directory.run_json_command(&command, options)),
    )
    .await;
    for summary in results.iter().map(|results| &results["simulation"]) {
        assert_eq!(summary["sessions"]["session_count"], 50);
        assert!(summary["start_unix_ms"].as_u64().unwrap() >= start_unix_s * 1000);
    }
    // The hot value has the clients of both partitions, and neither alone reaches the threshold.
    assert_eq!(results[0]["verification"]["row_count"], 3);
}

#[tokio::test]
async fn benchmark_counts_all_servers_while_one_of_each_kind_is_frozen() {
    let options = "--first-day --reports 5000 --rate 1000 --seed 1 \
                   --fault freeze --fault-server relay,node,randomness --separate-operators --json";
    let results = TestDirectory::new()
        .run_json_command(BENCHMARK, options)
        .await;
    let (summary, sessions) = (&results["simulation"], &results["simulation"]["sessions"]);
    assert_eq!(summary["evaluation_count"], 3 * 5000);
    assert_eq!(sessions["verified_proof_count"], 2);
    for kind in ["relays", "randomness"] {
        assert_ne!(sessions[kind]["hedge_count"], 0, "{sessions}");
    }
    let costs_us = ["relays_us", "randomness_us", "nodes_us"]
        .map(|name| results["cost"][name].as_f64().unwrap());
    assert!(
        costs_us.iter().all(|&cost_us| cost_us > 0.0),
        "{costs_us:?}"
    );
    let product = results["reports_per_cpu_s"].as_f64().unwrap() * costs_us.iter().sum::<f64>();
    assert_eq!(product.round(), 1e6);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn clients_with_geographic_dns_leave_their_region_only_when_it_fails() {
    let run_benchmark = async |options| {
        let options = format!(
            "--regions 60,80,100 --geographic-dns --reports 5250 --rate 1000 --seed 1 --json {options}"
        );
        let directory = TestDirectory::new();
        directory.run_json_command(BENCHMARK, &options).await
    };
    let (healthy, failed) = tokio::join!(run_benchmark(""), run_benchmark("--fault region"));
    let get_bytes = |results: &Value, pointer| {
        results["traffic"]
            .pointer(pointer)
            .unwrap()
            .as_u64()
            .unwrap()
    };
    // A server on a loaded machine may refuse a request.
    let [within_bytes, across_bytes] = ["/within_regions/clients", "/across_regions/clients"];
    assert!(get_bytes(&healthy, within_bytes) > 10 * get_bytes(&healthy, across_bytes));
    assert!(get_bytes(&failed, within_bytes) < 10 * get_bytes(&failed, across_bytes));
    assert!(get_bytes(&healthy, "/across_regions/copies") > 5250 * 256);
    assert_eq!(get_bytes(&healthy, "/within_regions/copies"), 0);
    let latency = &healthy["simulation"]["sessions"]["confirmation_latency"];
    assert!(latency["p50_ms"].as_f64().unwrap() > 60.0, "{latency}");
}

#[tokio::test]
async fn standard_relay_gets_a_connection_per_session_or_per_request() {
    let count_connections = async |path| {
        let options = format!("--path {path} --nodes 1 --reports 350 --json");
        let results = TestDirectory::new()
            .run_json_command(BENCHMARK, &options)
            .await;
        let relays = &results["simulation"]["sessions"]["relays"];
        ["connection_count", "request_count"].map(|name| relays[name].as_u64().unwrap())
    };
    let counts = tokio::join!(
        count_connections("oblivious"),
        count_connections("oblivious-unpooled")
    );
    // Each of the 14 sessions also asks for the collector's configuration.
    assert_eq!(counts, ([14, 364], [364, 364]));
}

#[tokio::test]
async fn invalid_options_are_named() {
    let directory = TestDirectory::new();
    for (line, expected) in [
        ("simulate --partition 0/2", "--seed"),
        ("simulate --seed 1 --partition 2/2", "from 0 to COUNT - 1"),
        ("simulate --start-at 1", "--start-at needs a path"),
        (
            "benchmark --path mixing --batch-size 2",
            "--batch-size needs direct",
        ),
        ("benchmark --path oblivious --real-clients", "needs mixing"),
        (
            "benchmark --fault kill --fault-server relay --relays 2",
            "at least 3",
        ),
        ("benchmark --all-day --reports 1", "--all-day needs 15"),
        (
            "benchmark --first-day --rollover-after-s 9",
            "excludes --first-day",
        ),
        ("benchmark --fault region", "needs --regions"),
        ("benchmark --regions 80,120", "expected 3"),
        ("benchmark --regions --relays 2", "needs 3 to 64"),
        (
            "benchmark --regions --path direct",
            "--regions needs a path",
        ),
        ("benchmark --reports 0", "--reports is 0"),
        ("benchmark --rate NaN", "--rate is NaN"),
        ("benchmark --batch-size 13232", "expected 1 to 13231"),
        ("benchmark --fault kill --nodes 2", "at least 3"),
        ("benchmark --fault kill --fault-node 4", "--fault-node is 4"),
    ] {
        directory.assert_failure(line, expected).await;
    }
}

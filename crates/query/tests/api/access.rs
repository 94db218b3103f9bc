//! Tokens, health, epoch documents, Prometheus metrics and admin routes.

use std::sync::atomic::Ordering::SeqCst;

use asterism_cluster_api::{
    AdminCommand, AdminError, EpochState, Member, NodeCommand, NodeFault, NodeId, Unavailable,
};
use asterism_protocol::{Attribute, Epoch, EpochSchedule, Metric};
use asterism_query::documents::{EpochList, EpochSelector};
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::*;

#[tokio::test]
async fn data_needs_a_valid_token() {
    let fixture = Fixture::start().await;
    let metric_paths =
        ["values", "breakdown", "trend", "export"].map(|route| format!("{METRIC_PATH}/{route}"));
    let paths = [
        "/metrics",
        "/v1/status",
        "/v1/metrics",
        "/v1/epochs",
        "/v1/epochs/7",
    ];
    for path in metric_paths.iter().map(String::as_str).chain(paths) {
        let request = fixture.build_request(Method::GET, path);
        assert_problem(request.send().await.unwrap(), 401, "Authorization").await;
        let request = fixture
            .build_request(Method::GET, path)
            .bearer_auth(&READ_TOKEN[1..]);
        assert_problem(request.send().await.unwrap(), 401, "not valid").await;
    }
}

#[tokio::test]
async fn tokens_rotate_without_a_restart() {
    let fixture = Fixture::start().await;
    let path = fixture.directory.path().join("read-tokens");
    let is_accepted = async |token: &str| {
        let request = fixture
            .build_request(Method::GET, "/v1/epochs")
            .bearer_auth(token);
        request.send().await.unwrap().status() == 200
    };
    let new_token = "new-0123456789abcdef";
    let text = format!("\u{feff}# Analysts\r\n{READ_TOKEN}\r\n\r\n {new_token}  # added\r\n");
    std::fs::write(&path, text).unwrap();
    wait_until(async || is_accepted(new_token).await).await;
    assert!(is_accepted(READ_TOKEN).await);

    std::fs::write(&path, new_token).unwrap();
    wait_until(async || !is_accepted(READ_TOKEN).await).await;
    assert!(is_accepted(new_token).await);

    std::fs::remove_file(&path).unwrap();
    wait_until(async || !is_accepted(new_token).await).await;
    assert!(is_accepted(ADMIN_TOKEN).await);
}

#[tokio::test]
async fn invalid_settings_are_refused_by_name() {
    type UpdateConfig = fn(&mut asterism_query::OperatorConfig);
    let cases: [(UpdateConfig, &str); 6] = [
        (
            |config| config.listener.address = "0.0.0.0:0".into(),
            "operator.listener.tls",
        ),
        (
            |config| config.admin_tokens_path = "absent".into(),
            "cannot read token file",
        ),
        (
            |config| config.cache_mib = (1 << 20) + 1,
            "operator.cache_mib",
        ),
        (
            |config| config.retention_epochs = Some(0),
            "operator.retention_epochs",
        ),
        (
            |config| config.retention_epochs = Some(1),
            "operator.allow_unarchived_expiry",
        ),
        (
            |config| config.archive = toml::from_str("").ok(),
            "exactly one of directory and s3",
        ),
    ];
    for (update_config, expected) in cases {
        let error = Fixture::start_with(&["a"], 1, update_config)
            .await
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn node_that_has_not_caught_up_answers_503() {
    let fixture = Fixture::start().await;
    let get_health = async || {
        fixture
            .build_request(Method::GET, "/healthz")
            .send()
            .await
            .unwrap()
    };
    assert_eq!(get_health().await.status(), 200);
    fixture.cluster.update_view(|view| view.is_ready = false);
    assert_problem(get_health().await, 503, "starting").await;
    for path in [
        "/v1/status",
        "/v1/epochs",
        "/v1/epochs/7",
        &format!("{METRIC_PATH}/export"),
    ] {
        assert_problem(fixture.send_get(path).await, 503, "starting").await;
    }
}

#[tokio::test]
async fn every_method_gets_the_health_and_an_unhealthy_node_still_serves_reads() {
    let fixture = Fixture::start().await;
    let fault = Some(asterism_cluster_api::NodeFault::DiskFailing);
    for (operator_fault, expected) in [(None, 200), (fault, 503)] {
        fixture
            .cluster
            .update_view(|view| view.health.operator_fault = operator_fault);
        for method in [Method::GET, Method::HEAD, Method::OPTIONS, Method::POST] {
            let request = fixture.build_request(method.clone(), "/healthz");
            assert_eq!(request.send().await.unwrap().status(), expected, "{method}");
        }
        assert_eq!(fixture.send_get("/v1/epochs").await.status(), 200);
    }
}

#[tokio::test]
async fn epoch_document_sums_all_shards_or_fails() {
    let fixture = Fixture::start().await;
    let expected = json!({
        "epoch": 7, "state": "open", "is_incomplete": false,
        "period": "1970-01-01T00:11:40Z", "start_ms": 700_000, "end_ms": 800_000, "close_ms": 810_000, "row_count": 0,
        "reports": {"accepted": 50, "duplicate": 20, "counted": 35, "sealed": 10, "invalid": 5},
    });
    assert_eq!(fixture.get_json::<Value>("/v1/epochs/7").await, expected);
    assert_eq!(
        fixture.get_json::<Value>("/v1/epochs/current").await,
        expected
    );
    assert_problem(fixture.send_get("/v1/epochs/6").await, 404, "epoch 6").await;
    assert_problem(fixture.send_get("/v1/epochs/last").await, 400, "\"last\"").await;
    fixture
        .cluster
        .read_limit
        .store(fixture.cluster.read_count.load(SeqCst) + 4, SeqCst);
    assert_problem(fixture.send_get("/v1/epochs/7").await, 503, "shard 4").await;
}

#[tokio::test]
async fn scrape_has_recent_epochs_and_succeeds_without_a_quorum() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    fixture.cluster.set_epoch_state(6, EpochState::Closed);
    let text = fixture.get_text("/metrics").await;
    assert!(
        text.contains("asterism_epoch_accepted{epoch=\"7\"} 50\n"),
        "{text}"
    );
    assert!(
        text.contains("asterism_epoch_sealed{epoch=\"6\"} 10\n"),
        "{text}"
    );
    assert!(!text.contains("epoch=\"5\""), "{text}");
    fixture.cluster.read_limit.store(0, SeqCst);
    let text = fixture.get_text("/metrics").await;
    assert!(
        text.contains("asterism_epoch_readable{epoch=\"7\"} 0\n"),
        "{text}"
    );
    assert!(!text.contains("asterism_epoch_accepted{"), "{text}");
}

#[tokio::test]
async fn scrape_omits_old_epochs_in_their_grace_period() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closing);
    (8..=30).for_each(|epoch| fixture.cluster.set_epoch_state(epoch, EpochState::Grace));
    let text = fixture.get_text("/metrics").await;
    let epochs = (0..=30).filter(|epoch| text.contains(&format!("epoch=\"{epoch}\"")));
    assert!(epochs.eq([EPOCH].into_iter().chain(23..=30)), "{text}");
}

#[tokio::test]
async fn new_schedule_is_refused_until_every_relay_supports_schedules() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    cluster.has_status.store(true, SeqCst);
    let settings = asterism_cluster_api::Cluster::get_view(&**cluster)
        .settings
        .clone();
    let schedule = settings
        .schedules()
        .create_named("daily", 86_400, 0)
        .unwrap();
    let add_schedule = async |support_flags: [bool; 3]| {
        let relays = (1..).zip(support_flags).map(|(number, is_supported)| {
            let mut relay = asterism_cluster_api::RelayStatus::default();
            relay.report.name = format!("relay-{number}");
            relay.supports_schedules = is_supported;
            relay
        });
        *cluster.relays.lock() = relays.collect();
        let request = fixture.build_request(Method::POST, "/v1/schedules");
        let request = request.bearer_auth(ADMIN_TOKEN).json(&schedule);
        request.send().await.unwrap()
    };
    let expected = r#"["relay-2", "relay-3"] have not reported release 0.4"#;
    assert_problem(add_schedule([true, false, false]).await, 422, expected).await;
    assert!(cluster.commands.lock().is_empty());
    assert_eq!(add_schedule([true; 3]).await.status(), 204);

    // The repetition of a committed command succeeds, whatever the relays report.
    cluster.update_view(|view| view.settings.named_schedules.push(schedule.clone()));
    assert_eq!(add_schedule([false; 3]).await.status(), 204);
}

#[tokio::test]
async fn admin_routes_execute_their_command_only_with_an_admin_token() {
    use AdminCommand::*;
    let fixture = Fixture::start().await;
    (fixture.cluster.has_status).store(true, std::sync::atomic::Ordering::SeqCst);
    let metric = Metric::new("added", 50, vec![Attribute::new("a", 30)]).unwrap();
    let metrics = json!({"metrics": [{"name": "added", "attributes": [{"name": "a"}]}]});
    let member = Member {
        id: NodeId(4),
        peer_address: "node-4:1".into(),
        zone: "b".into(),
        is_storage: true,
    };
    for (method, path, body, expected) in [
        (
            Method::POST,
            "/v1/metrics",
            metrics,
            ApplyMetrics(vec![metric]),
        ),
        (Method::POST, "/v1/nodes", json!(member), AddNode(member)),
        (
            Method::DELETE,
            "/v1/nodes/2",
            Value::Null,
            RemoveNode(NodeId(2)),
        ),
        (
            Method::PUT,
            "/v1/nodes/2/stops/7",
            Value::Null,
            Node(NodeId(2), NodeCommand::AnnounceStop(7)),
        ),
        (
            Method::DELETE,
            "/v1/nodes/2/stops/7",
            Value::Null,
            Node(NodeId(2), NodeCommand::WithdrawStop(7)),
        ),
        (
            Method::PUT,
            "/v1/nodes/2/scrubs/7",
            Value::Null,
            Node(NodeId(2), NodeCommand::Scrub(7)),
        ),
        (
            Method::PUT,
            "/v1/settings/replication-factor",
            json!({"replication_factor": 5}),
            SetReplicationFactor(5),
        ),
        (
            Method::PUT,
            "/v1/settings/shard-count",
            json!({"shard_count": null}),
            SetShardCount(None),
        ),
        (
            Method::POST,
            "/v1/epochs/7/force-close",
            Value::Null,
            ForceClose(Epoch::new(7)),
        ),
        (
            Method::POST,
            "/v1/recover",
            json!({"lost_nodes": [2]}),
            Recover {
                recovery_key: None,
                lost_nodes: vec![NodeId(2)],
            },
        ),
        (
            Method::POST,
            "/v1/time/confirm",
            json!({"unix_ms": 5}),
            ConfirmTime(5),
        ),
        (
            Method::POST,
            "/v1/results/expire",
            json!({"through_epoch": 3, "allow_unarchived": true}),
            ExpireResults(Epoch::new(3)),
        ),
    ] {
        let send_request = |token| {
            fixture
                .build_request(method.clone(), path)
                .bearer_auth(token)
                .json(&body)
                .send()
        };
        assert_problem(send_request(READ_TOKEN).await.unwrap(), 403, "read-only").await;
        assert_eq!(
            send_request(ADMIN_TOKEN).await.unwrap().status(),
            204,
            "{path}"
        );
        assert_eq!(
            std::mem::take(&mut *fixture.cluster.commands.lock()),
            [expected]
        );
    }
}

#[tokio::test]
async fn admin_errors_name_their_cause() {
    let fixture = Fixture::start().await;
    let apply_metrics = async |body: Value| {
        let request = fixture
            .build_request(Method::POST, "/v1/metrics")
            .bearer_auth(ADMIN_TOKEN);
        request.json(&body).send().await.unwrap()
    };
    assert_problem(
        apply_metrics(json!({})).await,
        400,
        "missing field `metrics`",
    )
    .await;
    *fixture.cluster.command_error.lock() = Some(AdminError::Rejected("threshold is 2".into()));
    assert_problem(
        apply_metrics(json!({"metrics": []})).await,
        422,
        "threshold is 2",
    )
    .await;
    *fixture.cluster.command_error.lock() = Some(Unavailable::NoQuorum.into());
    assert_problem(apply_metrics(json!({"metrics": []})).await, 503, "majority").await;
}

#[tokio::test]
async fn registration_keeps_the_active_definitions_below_the_response_limit_of_clients() {
    let attributes = (0..16).map(|index| Attribute::new(format!("a{index:0127}"), 1));
    let attributes = Vec::from_iter(attributes);
    let create_metric =
        |index| Metric::new(format!("m{index:05}"), 50, attributes.clone()).unwrap();
    let fitting_count = (12 << 20) / (json!(create_metric(0)).to_string().len() + 1);
    let fixture = Fixture::start().await;
    let metrics = (1..fitting_count).map(create_metric);
    (fixture.cluster).update_view(|view| view.metrics = metrics.collect());
    let apply_metrics = async |indexes: &[usize]| {
        let metrics = Vec::from_iter(indexes.iter().copied().map(create_metric));
        let request = fixture
            .build_request(Method::POST, "/v1/metrics")
            .bearer_auth(ADMIN_TOKEN);
        request
            .json(&json!({"metrics": metrics}))
            .send()
            .await
            .unwrap()
    };
    assert_eq!(apply_metrics(&[0, 1]).await.status(), 204);
    assert_problem(apply_metrics(&[0, fitting_count]).await, 422, "retire").await;

    // An earlier release had no limit, and its registrations are still safe to repeat.
    let metrics = (0..=fitting_count).map(create_metric);
    (fixture.cluster).update_view(|view| view.metrics = metrics.collect());
    assert_eq!(apply_metrics(&[0]).await.status(), 204);

    let retired_metrics = [0, 1].map(|index| (create_metric(index).id(), Epoch::new(0)));
    (fixture.cluster).update_view(|view| view.retired_metrics = retired_metrics.into());
    assert_eq!(apply_metrics(&[0, fitting_count + 1]).await.status(), 204);
}

#[tokio::test]
async fn registration_limits_the_size_of_the_retired_definitions_too() {
    let labels = (0..4096).map(|index| format!("{index:056}"));
    let attribute = Attribute {
        max_bytes: 64,
        ..Attribute::from_values("label", labels)
    };
    let create_metric =
        |index| Metric::new(format!("m{index:05}"), 50, vec![attribute.clone()]).unwrap();
    let fitting_count = (96 << 20) / (json!(create_metric(0)).to_string().len() + 1);
    let fixture = Fixture::start().await;
    fixture.cluster.update_view(|view| {
        view.metrics = (1..fitting_count).map(create_metric).collect();
        view.retired_metrics = (view.metrics.iter())
            .map(|metric| (metric.id(), Epoch::new(0)))
            .collect();
    });
    let apply_metrics = async |indexes: &[usize]| {
        let metrics = Vec::from_iter(indexes.iter().copied().map(create_metric));
        let request = fixture.build_request(Method::POST, "/v1/metrics");
        let request = request.bearer_auth(ADMIN_TOKEN);
        (request.json(&json!({"metrics": metrics})).send().await).unwrap()
    };
    assert_eq!(apply_metrics(&[0]).await.status(), 204);
    let response = apply_metrics(&[0, fitting_count]).await;
    assert_problem(response, 422, "retired ones included").await;
}

#[tokio::test]
async fn node_that_has_missed_a_close_resolves_last_closed_to_no_earlier_epoch() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    cluster.set_epoch_state(EPOCH - 2, EpochState::Closed);
    let miss_close = || {
        cluster.set_epoch_state(EPOCH - 1, EpochState::Grace);
        *cluster.missed_close.lock() = Some(EPOCH - 1);
    };
    miss_close();
    let document: Value = fixture.get_json("/v1/epochs/last-closed").await;
    assert_eq!(document["epoch"], EPOCH - 1);

    miss_close();
    let list: EpochList = fixture.get_json("/v1/epochs").await;
    let epoch = EpochSelector::LastClosed.find_epoch(&list, None).unwrap();
    assert_eq!(epoch.number(), EPOCH - 1);

    miss_close();
    cluster.is_partitioned.store(true, SeqCst);
    let response = fixture.send_get("/v1/epochs/last-closed").await;
    assert_eq!(response.status(), 503);
    fixture.get_text(&format!("/v1/epochs/{}", EPOCH - 2)).await;
}

#[tokio::test]
async fn node_that_may_have_missed_a_mark_labels_no_count_as_final() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    cluster.add_row(5, 0, &["a"], (50, 50));
    let export_path = "/v1/epochs/5/metrics/usage/export?labels=true&allow_incomplete=true";
    let markers = [r#""is_stale":true"#, r#""is_incomplete":true"#];
    for (path, [stale_marker, incomplete_marker]) in [
        (
            export_path,
            [r#""counts":"unconfirmed""#, r#""counts":"incomplete""#],
        ),
        ("/v1/epochs/5", markers),
        ("/v1/epochs/5/metrics/usage", markers),
        ("/v1/epochs/5/metrics/usage/values", markers),
        ("/v1/epochs/5/metrics/usage/trend?value=a", markers),
        ("/v1/epochs/7/metrics/usage/trend?value=a", markers),
    ] {
        cluster.set_epoch_state(5, EpochState::Closed);
        assert!(
            !fixture.get_text(path).await.contains(stale_marker),
            "{path}"
        );

        *cluster.missed_mark.lock() = Some(5);
        cluster.update_view(|view| view.health.operator_fault = Some(NodeFault::NoLeader(None)));
        assert!(
            fixture.get_text(path).await.contains(stale_marker),
            "{path}"
        );

        cluster.update_view(|view| view.health.operator_fault = None);
        assert!(
            fixture.get_text(path).await.contains(incomplete_marker),
            "{path}"
        );
    }
}

#[tokio::test]
async fn isolated_node_with_a_clock_behind_does_not_resolve_last_closed() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    cluster.set_epoch_state(EPOCH - 2, EpochState::Closed);
    cluster.set_epoch_state(EPOCH - 1, EpochState::Grace);
    *cluster.missed_close.lock() = Some(EPOCH - 1);
    cluster.is_partitioned.store(true, SeqCst);
    // By this node's clock, the grace period has just started.
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    cluster.update_view(|view| {
        view.settings.schedule = EpochSchedule {
            origin_s: now_s - 7 * u64::from(EPOCH) * 86_400,
            ..EpochSchedule::default()
        };
    });
    let response = fixture.send_get("/v1/epochs/last-closed").await;
    assert_ne!(response.status(), 200, "the node resolves last-closed");
}

#[tokio::test]
async fn node_without_a_leader_resolves_no_epoch_name_after_a_rollover_or_a_close() {
    let fixture = Fixture::start().await;
    fixture
        .cluster
        .set_epoch_state(EPOCH - 2, EpochState::Closed);
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let no_leader = Some(NodeFault::NoLeader(None));
    for (fault, elapsed_days, previous_state, current_status) in [
        (no_leader, 0, EpochState::Grace, 200),
        (no_leader, 3, EpochState::Grace, 503),
        (no_leader, 3, EpochState::Closed, 200),
        (no_leader, 8, EpochState::Closed, 503),
        (None, 8, EpochState::Closed, 200),
    ] {
        fixture.cluster.set_epoch_state(EPOCH - 1, previous_state);
        fixture.cluster.update_view(|view| {
            view.health.operator_fault = fault;
            view.settings.schedule = EpochSchedule {
                origin_s: now_s - (7 * u64::from(EPOCH) + elapsed_days) * 86_400,
                ..EpochSchedule::default()
            };
        });
        let last_closed_status = fault.map_or(200, |_| 503);
        for (name, expected_status) in [
            ("current", current_status),
            ("last-closed", last_closed_status),
        ] {
            let response = fixture.send_get(&format!("/v1/epochs/{name}")).await;
            assert_eq!(
                response.status(),
                expected_status,
                "{name}, {elapsed_days} days"
            );
        }
        fixture.get_text(&format!("/v1/epochs/{}", EPOCH - 2)).await;
        let list: Value = fixture.get_json("/v1/epochs").await;
        assert_eq!(list["is_stale"] == true, fault.is_some());
    }
}

#[tokio::test]
async fn node_without_a_leader_denies_no_epoch_that_has_started() {
    let fixture = Fixture::start().await;
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let no_leader = Some(NodeFault::NoLeader(None));
    for (fault, epoch, expected_status) in [
        (no_leader, EPOCH - 2, 404),
        (no_leader, EPOCH + 1, 503),
        (no_leader, EPOCH + 2, 404),
        (None, EPOCH + 1, 404),
    ] {
        fixture.cluster.update_view(|view| {
            view.health.operator_fault = fault;
            view.settings.schedule = EpochSchedule {
                origin_s: now_s - (7 * u64::from(EPOCH) + 8) * 86_400,
                ..EpochSchedule::default()
            };
        });
        let response = fixture.send_get(&format!("/v1/epochs/{epoch}")).await;
        assert_eq!(response.status(), expected_status, "epoch {epoch}");
    }
}

#[tokio::test]
async fn node_without_a_leader_denies_no_metric() {
    let fixture = Fixture::start().await;
    for (fault, expected_status) in [(None, 404), (Some(NodeFault::NoLeader(None)), 503)] {
        (fixture.cluster).update_view(|view| view.health.operator_fault = fault);
        let response = fixture.send_get("/v1/epochs/7/metrics/added/values").await;
        assert_eq!(response.status(), expected_status);
    }
}

/// Returns whether a valid token gets 401 within 60 s in which the process has no free descriptor.
async fn is_token_refused_without_descriptors() -> bool {
    let fixture = Fixture::start().await;
    // The later requests reuse this connection.
    fixture.get_text("/v1/epochs").await;
    let mut files = Vec::new();
    for _ in 0..600 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        // A concurrent reload may have released a descriptor since the previous iteration.
        files.extend(std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()));
        let response = fixture.send_get("/v1/epochs").await;
        if response.status() == 401 {
            return true;
        }
        response.bytes().await.unwrap();
    }
    false
}

#[tokio::test]
async fn node_without_descriptors_accepts_a_valid_token() {
    const CHILD_VARIABLE: &str = "ASTERISM_TEST_HAS_LOW_OPEN_FILE_LIMIT";
    const REFUSED_EXIT_CODE: i32 = 41;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let is_refused = is_token_refused_without_descriptors().await;
        std::process::exit(if is_refused { REFUSED_EXIT_CODE } else { 0 });
    }
    // The open-file limit applies to a whole process, so this test runs itself as a child.
    let output = std::process::Command::new("sh")
        .args(["-c", r#"ulimit -n 256 && exec "$@""#, "sh"])
        .arg(std::env::current_exe().unwrap())
        .arg("node_without_descriptors_accepts_a_valid_token")
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    let exit_code = output.status.code();
    assert_ne!(exit_code, Some(REFUSED_EXIT_CODE), "a valid token got 401");
    assert!(output.status.success(), "{output:?}");
}

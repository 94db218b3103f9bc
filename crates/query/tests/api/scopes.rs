//! Tokens that are limited to some metrics or to closed epochs.

use asterism_cluster_api::EpochState;
use reqwest::{Method, Response};
use serde_json::{Value, json};

use crate::fixture::*;

const METRIC_TOKEN: &str = "metric-0123456789abcdef";
const CLOSED_TOKEN: &str = "closed-0123456789abcdef";
const RESOURCES: [&str; 7] = [
    "",
    "/values",
    "/breakdown?attribute=locale",
    "/trend?value=a",
    "/trend-values",
    "/export",
    "/series",
];

/// Epochs 5 and 7 are closed, 6 is closing and 8 is open.
async fn start_fixture() -> Fixture {
    let fixture = Fixture::start().await;
    let text =
        format!("{METRIC_TOKEN} metrics=usage,absent # analyst\n{CLOSED_TOKEN} epochs=closed\n");
    write_tokens(&fixture, &text, 200).await;
    use EpochState::{Closed, Closing, Open};
    for (epoch, state) in (5..).zip([Closed, Closing, Closed, Open]) {
        fixture.cluster.set_epoch_state(epoch, state);
    }
    fixture
}

async fn write_tokens(fixture: &Fixture, text: &str, expected_status: u16) {
    std::fs::write(fixture.directory.path().join("limited.tokens"), text).unwrap();
    wait_until(async || {
        send_get(fixture, CLOSED_TOKEN, "/v1/epochs").await.status() == expected_status
    })
    .await;
}

async fn send_get(fixture: &Fixture, token: &str, path: &str) -> Response {
    let request = fixture.build_request(Method::GET, path);
    request.bearer_auth(token).send().await.unwrap()
}

async fn list_members(
    fixture: &Fixture,
    token: &str,
    path: &str,
    [list, member]: [&str; 2],
) -> Value {
    let document: Value = send_get(fixture, token, path).await.json().await.unwrap();
    let entries = document[list].as_array().unwrap().iter();
    entries.map(|entry| entry[member].clone()).collect()
}

#[tokio::test]
async fn every_route_applies_the_scope() {
    let fixture = start_fixture().await;
    let mut cases = vec![
        ("/v1/epochs/7".to_owned(), [403, 200]),
        ("/v1/epochs/current".to_owned(), [403, 403]),
        ("/v1/status".to_owned(), [403, 403]),
        ("/metrics".to_owned(), [403, 403]),
    ];
    for (path, statuses) in [
        ("7/metrics/usage", [200, 200]),
        ("7/metrics/unused", [403, 200]),
        ("7/metrics/unknown", [403, 404]),
        ("6/metrics/usage", [200, 403]),
        ("current/metrics/usage", [200, 403]),
    ] {
        cases.extend(RESOURCES.map(|resource| (format!("/v1/epochs/{path}{resource}"), statuses)));
    }
    for (path, statuses) in cases {
        for (token, expected) in [METRIC_TOKEN, CLOSED_TOKEN].into_iter().zip(statuses) {
            let status = send_get(&fixture, token, &path).await.status();
            assert_eq!(status, expected, "{token} {path}");
        }
    }
    for path in ["/v1/metrics", "/v1/metrics/usage/retire"] {
        let request = fixture
            .build_request(Method::POST, path)
            .bearer_auth(METRIC_TOKEN);
        assert_problem(request.send().await.unwrap(), 403, "read-only").await;
    }
}

#[tokio::test]
async fn last_closed_selects_the_latest_closed_epoch() {
    let path = "/v1/epochs/last-closed/metrics/usage";
    assert_problem(
        Fixture::start().await.send_get(path).await,
        404,
        "no closed epoch",
    )
    .await;
    assert_eq!(
        start_fixture().await.get_json::<Value>(path).await["epoch"],
        7
    );
}

#[tokio::test]
async fn lists_omit_what_the_scope_excludes() {
    let fixture = start_fixture().await;
    let trend_path = format!("{METRIC_PATH}/trend?value=a");
    for (token, path, members, expected) in [
        (
            METRIC_TOKEN,
            "/v1/metrics",
            ["metrics", "name"],
            json!(["usage"]),
        ),
        (
            CLOSED_TOKEN,
            "/v1/epochs",
            ["epochs", "epoch"],
            json!([5, 7]),
        ),
        (
            CLOSED_TOKEN,
            &trend_path,
            ["points", "epoch"],
            json!([5, 7]),
        ),
        (
            METRIC_TOKEN,
            &trend_path,
            ["points", "epoch"],
            json!([5, 6, 7]),
        ),
    ] {
        assert_eq!(list_members(&fixture, token, path, members).await, expected);
    }
}

#[tokio::test]
async fn cursor_and_coverage_disclose_nothing_outside_of_the_scope() {
    let fixture = start_fixture().await;
    let path = "/v1/epochs/8/metrics/usage/values?limit=1";
    fixture.cluster.add_row(8, 0, &["a"], (90, 90));
    fixture.cluster.add_row(8, 0, &["b"], (50, 50));
    let page: Value = send_get(&fixture, METRIC_TOKEN, path)
        .await
        .json()
        .await
        .unwrap();
    assert_eq!([&page["coverage"], &page["max_coverage"]], [0.0, 1.0]);
    assert_eq!(page["values"][0]["share"]["min"], 0.0);
    for (route, expected) in [
        (
            "trend?value=a",
            r#""unpublished_share":{"min":0.0,"max":1.0}"#,
        ),
        ("export?attribute=age&labels=true", r#""min_share":0.0,"#),
    ] {
        let path = format!("/v1/epochs/8/metrics/usage/{route}");
        let text = send_get(&fixture, METRIC_TOKEN, &path).await.text().await;
        assert!(text.unwrap().contains(expected), "{route}");
    }

    fixture.cluster.add_row(8, 0, &["b"], (1, 1));
    fixture.cluster.set_epoch_state(8, EpochState::Closed);
    let path = format!("{path}&cursor={}", page["next_cursor"].as_str().unwrap());
    let counts = list_members(&fixture, CLOSED_TOKEN, &path, ["values", "clients"]).await;
    assert_eq!(counts, json!([51]));
}

#[tokio::test]
async fn token_without_a_valid_scope_is_refused() {
    let fixture = start_fixture().await;
    write_tokens(&fixture, CLOSED_TOKEN, 401).await;
}

#[tokio::test]
async fn annotations_name_no_metric_outside_of_the_scope() {
    let fixture = start_fixture().await;
    crate::plaintext::update_record(&fixture, |record| {
        record.annotations.supersedes = Some("unused".into());
        record.annotations.population = Some("unused".into());
    });
    for (token, expected_count) in [(METRIC_TOKEN, 0), (CLOSED_TOKEN, 3)] {
        let text = send_get(&fixture, token, "/v1/metrics")
            .await
            .text()
            .await
            .unwrap();
        assert_eq!(text.matches("unused").count(), expected_count, "{text}");
    }
}

//! Published rows as Prometheus series.

use asterism_cluster_api::EpochState;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::fixture::*;
use crate::plaintext::*;

const GRAFANA_DASHBOARD: &str = include_str!("../../../../deploy/grafana/results.json");

async fn list_samples(fixture: &Fixture, query: &str) -> Vec<String> {
    let text = fixture
        .get_text(&format!("{METRIC_PATH}/series?{query}"))
        .await;
    let lines = text
        .lines()
        .filter_map(|line| line.strip_prefix("asterism_result_"));
    Vec::from_iter(lines.map(|line| line.replace(r#"metric="usage","#, "")))
}

/// A breakdown scans one selection, and a series all of its groups at once.
#[tokio::test]
async fn groups_of_a_shared_scan_equal_separate_breakdowns() {
    let mut generator = StdRng::seed_from_u64(1);
    let mut draw_value = || ((5.0 * generator.random::<f64>().powi(2)) as u8).to_string();
    let reports =
        Vec::from_iter((0..9000).map(|index| (index % 5000, [(); 3].map(|()| draw_value()))));
    let names = ["age", "locale", "count"];
    for state in [EpochState::Open, EpochState::Closed] {
        let (fixture, reference) = (Fixture::start().await, Fixture::start().await);
        for own in [&fixture, &reference] {
            own.cluster.set_epoch_state(EPOCH, state);
            publish_reports(own, EPOCH, &reports);
        }
        for (listed, by, has_filter) in (0..18).map(|code| (code % 3, code / 3 % 3, code >= 9)) {
            if listed == by {
                continue;
            }
            let (name, other_name) = (names[listed], names[3 - listed - by]);
            let mut query = format!("attribute={name}");
            if has_filter {
                query += &format!("&filter={other_name}=0&filter={other_name}=1");
            }
            let by = names[by];
            let samples = list_samples(&fixture, &format!("{query}&by={by}&value=0")).await;
            for group in 0..4 {
                let route = format!("breakdown?{query}&filter={by}={group}");
                let row = &get_document(&reference, &route).await["values"][0];
                for bound in ["min", "max"] {
                    let clients = row["distinct_clients"][bound]
                        .as_f64()
                        .or(row["clients"].as_f64());
                    for (series, expected) in [
                        ("clients", clients),
                        ("share_ratio", row["share"][bound].as_f64()),
                    ] {
                        let start = format!(
                            r#"{series}{{attribute="{name}",by="{by}",group="{group}",value="0",bound="{bound}"}} "#
                        );
                        let text = samples
                            .iter()
                            .find_map(|sample| sample.strip_prefix(&start));
                        let difference = text.unwrap().parse::<f64>().unwrap() - expected.unwrap();
                        assert!(difference.abs() < 1e-12, "{route}: {start} {text:?} {row}");
                    }
                }
            }
        }
    }
}

#[tokio::test]
async fn each_group_has_the_bounds_of_the_named_value() {
    let fixture = Fixture::start().await;
    let odd_version = "\"}\n\\";
    let groups = [
        (60, ["a", "1.0", "yes"]),
        (140, ["a", "1.0", "no"]),
        (10, ["a", odd_version, "yes"]),
        (90, ["a", odd_version, "no"]),
        (50, ["a", "rare", "yes"]),
    ];
    publish_groups(&fixture, EPOCH, &groups);
    let mut samples = list_samples(
        &fixture,
        "attribute=count&by=locale&value=yes&group_limit=2",
    )
    .await;
    samples.sort();
    let expected = [
        r#"clients{attribute="count",by="locale",group="1.0",value="yes",bound="max"} 60.0"#,
        r#"clients{attribute="count",by="locale",group="1.0",value="yes",bound="min"} 60.0"#,
        r#"epoch{attribute="count"} 7.0"#,
        r#"finality{attribute="count",counts="final"} 1.0"#,
        r#"share_ratio{attribute="count",by="locale",group="1.0",value="yes",bound="max"} 0.3"#,
        r#"share_ratio{attribute="count",by="locale",group="1.0",value="yes",bound="min"} 0.3"#,
        r#"share_ratio{attribute="count",by="locale",group="\"}\n\\",value="yes",bound="max"} 0.1"#,
        r#"share_ratio{attribute="count",by="locale",group="\"}\n\\",value="yes",bound="min"} 0.0"#,
    ];
    assert_eq!(samples, expected);
}

#[tokio::test]
async fn private_series_have_the_finality_and_the_error_of_their_estimates() {
    let fixture = Fixture::start().await;
    fixture.cluster.update_view(|view| {
        let mode = asterism_protocol::Mode::DifferentiallyPrivate;
        view.metrics[0] = view.metrics[0].clone().with_mode(mode).unwrap();
    });
    let check_samples = async |finality: &str, lower_bound_flag: u8| {
        let samples = list_samples(&fixture, "prefix=a&prefix=de").await;
        let row = &get_document(&fixture, "values?prefix=a&prefix=de").await["values"][0];
        let (labels, error) = (r#"{attribute="count",value="1"}"#, &row["standard_error"]);
        for expected in [
            format!(r#"finality{{attribute="count",counts="{finality}"}} 1.0"#),
            format!("standard_error{labels} {error}.0"),
            format!("is_lower_bound{labels} {lower_bound_flag}.0"),
        ] {
            assert!(samples.contains(&expected), "{expected}: {samples:?}");
        }
    };
    fixture
        .cluster
        .add_row(EPOCH, 0, &["a", "de", "1"], (100, 100));
    check_samples("provisional", 0).await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    check_samples("final", 0).await;
    let set_fault =
        |fault| (fixture.cluster).update_view(|view| view.health.operator_fault = fault);
    set_fault(Some(asterism_cluster_api::NodeFault::NoLeader(None)));
    check_samples("unconfirmed", 0).await;
    set_fault(None);
    fixture.cluster.mark_incomplete(EPOCH);
    check_samples("incomplete", 1).await;
}

#[tokio::test]
async fn number_of_series_is_bounded() {
    let fixture = Fixture::start().await;
    for index in 0..300 {
        fixture
            .cluster
            .add_row(EPOCH, index, &[index.to_string()], (50, 50));
    }
    for (query, value_count) in [("", 10), ("limit=100", 100)] {
        assert_eq!(
            list_samples(&fixture, query).await.len(),
            2 + 4 * value_count
        );
    }
    for query in [
        "limit=101",
        "by=locale&group_limit=21",
        &"&value=a".repeat(101),
    ] {
        let response = fixture
            .send_get(&format!("{METRIC_PATH}/series?{query}"))
            .await;
        assert_problem(response, 400, "expected").await;
    }
}

#[tokio::test]
async fn every_grafana_panel_charts_an_existing_series_by_its_labels() {
    let (fixture, _) = start_with_buckets(5).await;
    publish_groups(&fixture, EPOCH, &[(60, ["a", "de", "[5,10)"])]);
    let samples = list_samples(&fixture, "attribute=count&by=locale").await;
    let dashboard: Value = serde_json::from_str(GRAFANA_DASHBOARD).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        let expression = panel["targets"][0]["expr"].as_str().unwrap();
        let (labels, selector) = expression["max by (".len()..]
            .split_once(") (asterism_result_")
            .unwrap();
        let name = selector.split_inclusive('{').next().unwrap();
        let sample = samples
            .iter()
            .find(|sample| sample.starts_with(name))
            .expect(name);
        assert!(
            labels
                .split(", ")
                .all(|label| sample.contains(&format!("{label}=\""))),
            "{sample}"
        );
    }
}

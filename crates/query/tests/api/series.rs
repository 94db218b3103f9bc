//! Published rows as Prometheus series.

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
        r#"share_ratio{attribute="count",by="locale",group="1.0",value="yes",bound="max"} 0.3"#,
        r#"share_ratio{attribute="count",by="locale",group="1.0",value="yes",bound="min"} 0.3"#,
        r#"share_ratio{attribute="count",by="locale",group="\"}\n\\",value="yes",bound="max"} 0.1"#,
        r#"share_ratio{attribute="count",by="locale",group="\"}\n\\",value="yes",bound="min"} 0.0"#,
    ];
    assert_eq!(samples, expected);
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
            1 + 4 * value_count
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

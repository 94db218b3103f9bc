//! The trend of a metric that supersedes another.

use std::sync::Arc;

use asterism_cluster_api::EpochState;
use asterism_protocol::{Attribute, Epoch, Metric};
use serde_json::{Value, json};

use crate::fixture::Fixture;

const NEW_METRIC_PATH: &str = "/v1/epochs/3/metrics/new";

/// In epoch 1 only `old` has reports, in epoch 2 both, and in epoch 3 only `new`, which has other
/// themes and its attributes in another order.
async fn start_with_two_versions() -> Fixture {
    let fixture = Fixture::start().await;
    let create_theme = |labels: &[&str]| Attribute {
        fallback: Some("other".into()),
        ..Attribute::from_values("theme", labels.iter().copied())
    };
    let os = Attribute::new("os", 10);
    let old = vec![create_theme(&["dark", "light", "other"]), os.clone()];
    let new = vec![
        os,
        create_theme(&["dark", "light", "blue", "other"]),
        Attribute::new("size", 1),
    ];
    let metrics = [("old", old), ("new", new)]
        .map(|(name, attributes)| Metric::new(name, 50, attributes).unwrap());
    for epoch in 1..=3 {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    }
    fixture.cluster.update_view(|view| {
        view.retired_metrics.insert(metrics[0].id(), Epoch::new(2));
        let record = Arc::make_mut(&mut view.metric_records)
            .entry(metrics[1].id())
            .or_default();
        record.first_epoch = Epoch::new(2);
        record.annotations.supersedes = Some("old".into());
        view.metrics = metrics.into();
    });
    for (epoch, metric_index, values, count) in [
        (1, 0, &["dark"][..], 300),
        (1, 0, &["dark", "linux"], 200),
        (1, 0, &["other"], 100),
        (1, 0, &["other", "linux"], 100),
        (2, 0, &["dark"], 100),
        (2, 0, &["dark", "linux"], 100),
        (2, 1, &["linux"], 300),
        (2, 1, &["linux", "dark"], 150),
        (2, 1, &["linux", "light"], 90),
        (2, 1, &["linux", "blue"], 60),
        (3, 1, &["linux"], 400),
        (3, 1, &["linux", "dark"], 400),
    ] {
        (fixture.cluster).add_metric_row(epoch, metric_index, 0, values, (count, count));
    }
    fixture
}

/// Returns the joined metrics, and the first value's figures in the epochs 1 to 3.
async fn get_trend(fixture: &Fixture, query: &str) -> (Value, Vec<Value>) {
    let trend: Value =
        (fixture.get_json(&format!("{NEW_METRIC_PATH}/trend?epoch_count=3&{query}"))).await;
    let points = trend["points"].as_array().unwrap().iter();
    (
        trend["joined_metrics"].clone(),
        points.map(|point| point["counts"][0].clone()).collect(),
    )
}

#[tokio::test]
async fn trend_continues_across_versions_with_bounds_where_both_have_reports() {
    let fixture = start_with_two_versions().await;
    let (names, counts) = get_trend(&fixture, "prefix=linux&value=dark").await;
    assert_eq!(names, json!(["old"]));
    assert_eq!(
        Vec::from_iter(counts.iter().map(|entry| &entry["reports"])),
        [200, 250, 400]
    );
    // Between none and all of the 100 clients of the old version have also reported the new one.
    let bounds = &counts[1]["distinct_clients"];
    assert_eq!(bounds["min"], 150);
    assert!(bounds["max"].as_u64() >= Some(250), "{bounds}");
    assert_eq!(counts[2]["distinct_clients"], Value::Null);
    let max_change = counts[2]["change"]["max"].as_f64().unwrap();
    assert!(
        (max_change - (400.0 / 150.0 - 1.0)).abs() < 1e-12,
        "{max_change}"
    );
}

#[tokio::test]
async fn value_with_another_meaning_in_the_old_version_is_not_taken_from_it() {
    let fixture = start_with_two_versions().await;
    let (_, counts) = get_trend(&fixture, "prefix=linux&value=other").await;
    assert_eq!(counts[0], Value::Null);
    let (_, counts) = get_trend(&fixture, "prefix=linux&value=blue").await;
    assert_eq!(counts[1]["is_lower_bound"], true);
    // Any report of the old version may be of a client with that theme.
    let bounds = &counts[1]["distinct_clients"];
    assert!(
        bounds["min"] == 60 && bounds["max"].as_u64() >= Some(160),
        "{bounds}"
    );
}

#[tokio::test]
async fn version_without_the_selected_attributes_is_not_joined() {
    let fixture = start_with_two_versions().await;
    for query in [
        "attribute=size&value=s",
        "filter=size=s&value=linux",
        "filter=theme=blue&value=linux",
    ] {
        assert_eq!(get_trend(&fixture, query).await.0, Value::Null, "{query}");
    }
}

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
async fn value_below_the_higher_threshold_of_the_old_version_may_be_above_the_new_one() {
    for (old_threshold, expected) in [(50, "below_threshold"), (100, "unknown")] {
        let fixture = Fixture::start().await;
        let metrics = [("old", old_threshold), ("new", 50)].map(|(name, threshold)| {
            Metric::new(name, threshold, vec![Attribute::new("theme", 10)]).unwrap()
        });
        fixture.cluster.set_epoch_state(3, EpochState::Closed);
        fixture.cluster.update_view(|view| {
            let records = Arc::make_mut(&mut view.metric_records);
            let record = records.entry(metrics[1].id()).or_default();
            record.first_epoch = Epoch::new(4);
            record.annotations.supersedes = Some("old".into());
            view.metrics = metrics.into();
        });
        fixture.cluster.add_row(3, 0, &["light"], (200, 200));
        let path = format!("{NEW_METRIC_PATH}/trend?epoch_count=1&value=dark");
        let trend: Value = fixture.get_json(&path).await;
        assert_eq!(trend["points"][0]["absence"], expected);
    }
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
    for query in ["attribute=size&value=s", "filter=size=s&value=linux"] {
        assert_eq!(get_trend(&fixture, query).await.0, Value::Null, "{query}");
    }
}

#[tokio::test]
async fn filter_value_that_the_old_version_lacks_may_match_any_of_its_reports() {
    let fixture = start_with_two_versions().await;
    let query = "filter=theme=dark&filter=theme=blue&value=linux";
    let (names, counts) = get_trend(&fixture, query).await;
    assert_eq!(names, json!(["old"]));
    let list_field = |name| Vec::from_iter(counts[..2].iter().map(|entry| entry[name].clone()));
    assert_eq!(list_field("reports"), [200, 310]);
    assert_eq!(list_field("is_lower_bound"), [true, true]);

    let path = format!("{NEW_METRIC_PATH}/trend?epoch_count=3&filter=theme=blue&value=linux");
    let points = fixture.get_json::<Value>(&path).await["points"].take();
    assert_eq!(points[0]["absence"], "unknown");
    assert_eq!(points[0]["unpublished_share"]["max"], 1.0);
    assert_eq!(points[1]["counts"][0]["reports"], 60);
    assert_eq!(points[1]["counts"][0]["is_lower_bound"], true);
}

#[tokio::test]
async fn row_that_is_hidden_in_one_version_is_hidden_in_the_other() {
    let cases = [(1, &["linux", "dark"][..]), (1, &["linux"]), (0, &["dark"])];
    for (metric_index, row) in cases {
        let fixture = start_with_two_versions().await;
        let query = "prefix=linux&value=dark";
        assert_eq!(get_trend(&fixture, query).await.1[0]["reports"], 200);
        fixture.cluster.update_view(|view| {
            let records = Arc::make_mut(&mut view.metric_records);
            let record = records.entry(view.metrics[metric_index].id()).or_default();
            record.hidden_rows = [row.iter().map(|&value| value.into()).collect()].into();
        });
        let (_, counts) = get_trend(&fixture, query).await;
        assert!(counts.iter().all(Value::is_null), "{row:?}: {counts:?}");
        for name in ["old", "new"] {
            let path = format!("/v1/epochs/2/metrics/{name}/export?depth=2");
            assert!(!fixture.get_text(&path).await.contains("dark"), "{row:?}");
        }
    }
}

#[tokio::test]
async fn trend_values_include_those_of_the_old_version_with_the_same_meaning() {
    let fixture = start_with_two_versions().await;
    for (epoch, query, expected) in [
        (1, "attribute=theme", &["dark"][..]),
        (1, "search=NUX", &["linux"]),
        (1, "search=windows", &[]),
        (2, "prefix=linux&limit=2", &["dark", "light"]),
    ] {
        let path = format!("/v1/epochs/{epoch}/metrics/new/trend-values?{query}");
        let values = Vec::from_iter(expected.iter().map(|value| json!({ "value": value })));
        assert_eq!(
            fixture.get_json::<Value>(&path).await,
            json!({ "values": values })
        );
    }
}

#[tokio::test]
async fn return_rate_needs_a_prefix_with_the_same_meaning_in_the_population() {
    let fixture = Fixture::start().await;
    let create_channel = |labels: &[&str]| Attribute {
        fallback: Some("other".into()),
        ..Attribute::from_values("channel", labels.iter().copied())
    };
    let active = vec![create_channel(&["release", "other"])];
    let total = vec![
        create_channel(&["release", "beta", "other"]),
        Attribute::new("count", 9),
    ];
    let metrics = [("active", active), ("total", total)]
        .map(|(name, attributes)| Metric::new(name, 50, attributes).unwrap());
    fixture.cluster.update_view(|view| {
        let record = Arc::make_mut(&mut view.metric_records).entry(metrics[1].id());
        record.or_default().annotations.population = Some("active".into());
        view.metrics = metrics.into();
    });
    for (epoch, metric_index, count) in [(1, 0, 200), (2, 1, 100)] {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
        for value in ["release", "other"] {
            (fixture.cluster).add_metric_row(epoch, metric_index, 0, &[value], (count, count));
        }
    }
    for (value, expected) in [("release", json!(0.5)), ("other", Value::Null)] {
        let path = format!("/v1/epochs/2/metrics/total/values?prefix={value}");
        let page: Value = fixture.get_json(&path).await;
        assert_eq!(page["return_rate"]["rate"]["min"], expected, "{value}");
    }
}

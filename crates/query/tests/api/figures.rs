//! Estimates, bounds, shares and changes, which every route must give alike.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use asterism_cluster_api::EpochState;
use asterism_protocol::{Attribute, Buckets, Epoch, Metric, Mode, SAMPLING_RATE, Scale};
use asterism_shard::{DeltaProgress, MetricCounters};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::plaintext::{Report, get_document, publish_reports};

const ATTRIBUTES: [&str; 3] = ["age", "locale", "count"];
const VALUES: [&str; 4] = ["a", "b", "c", "d"];

async fn start_with_private_metric() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.cluster.update_view(|view| {
        let metric = view.metrics[0].clone();
        view.metrics[0] = metric.with_mode(Mode::DifferentiallyPrivate).unwrap();
    });
    fixture
}

async fn export_rows(fixture: &Fixture, query: &str) -> Vec<Value> {
    let path = format!("{METRIC_PATH}/export?{query}");
    let text = fixture.get_text(&path).await;
    Vec::from_iter(text.lines().map(|line| line.parse().unwrap()))
}

#[tokio::test]
async fn private_row_has_the_same_estimate_and_bound_on_every_route() {
    let fixture = start_with_private_metric().await;
    for (values, count) in [(&["a"][..], 1253), (&["a"; 2], 1253), (&["a"; 3], 628)] {
        fixture.cluster.add_row(EPOCH, 0, values, (count, count));
    }
    for (index, attribute) in ATTRIBUTES.iter().enumerate() {
        let query = format!("attribute={attribute}{}", "&prefix=a".repeat(index));
        let trend = get_document(&fixture, &format!("trend?{query}&value=a")).await;
        for row in [
            &get_document(&fixture, &format!("breakdown?{query}")).await["values"][0],
            &trend["points"][0]["counts"][0],
            &export_rows(&fixture, &query).await[0],
            &export_rows(&fixture, "").await[index],
            &export_rows(&fixture, "labels=true").await[index],
        ] {
            let names = ["estimated_clients", "standard_error", "is_lower_bound"];
            let actual = names.map(|name| &row[name]);
            assert_eq!(json!(actual), json!([5981, 226, index < 2]), "{row}");
        }
        assert_eq!(trend["points"][0]["is_lower_bound"], index < 2);
    }
}

#[tokio::test]
async fn responses_for_a_private_metric_do_not_depend_on_its_sealed_reports() {
    let mut responses = Vec::new();
    for sealed in [0, 150] {
        let fixture = start_with_private_metric().await;
        for (epoch, counted) in [(6, 0), (EPOCH, 60)] {
            let counters = MetricCounters {
                counted,
                sealed,
                invalid: 0,
            };
            fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
            fixture.cluster.set_metric_counters(epoch, counters);
        }
        for (values, count) in [(&["a"][..], 60 + sealed), (&["a"; 3], 60), (&["b"], sealed)] {
            if count > 0 {
                fixture.cluster.add_row(EPOCH, 0, values, (count, count));
            }
        }
        let page = get_document(&fixture, "values?prefix=b").await;
        let trend = get_document(&fixture, "trend?value=a&value=b").await;
        assert_eq!(page["parent_absence"], "unknown");
        assert_eq!(trend["points"][1]["absence"], "unknown");
        responses.push(json!([
            page,
            trend,
            get_document(&fixture, "values").await,
            get_document(&fixture, "breakdown?prefix=a&attribute=count").await,
            export_rows(&fixture, "labels=true").await,
            export_rows(&fixture, "labels=true&attribute=count").await,
        ]));
    }
    assert_eq!(responses[0], responses[1]);
}

#[tokio::test]
async fn change_of_a_private_count_allows_for_the_sampling_error() {
    let fixture = start_with_private_metric().await;
    // The first three are samples of 1,500 clients.
    for (epoch, count) in (4..).zip([148, 167, 152, 304]) {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
        fixture.cluster.add_row(epoch, 0, &["a"; 3], (count, count));
    }
    let trend = get_document(&fixture, "trend?prefix=a&prefix=a&value=a").await;
    let get_change = |index: usize| &trend["points"][index]["counts"][0]["change"];
    assert!(contains_number(get_change(1), 0.0) && contains_number(get_change(2), 0.0));
    assert!(contains_number(get_change(3), 1.0) && !contains_number(get_change(3), 0.5));
}

/// Returns 50 evenly spaced quantiles of the sampled count, given that it reaches the threshold of 50.
fn list_published_quantiles(client_count: u64) -> Vec<u64> {
    let (mut weight, mut sums) = (1.0, vec![1.0]);
    for count in 50..client_count {
        weight *= (client_count - count) as f64 / (count + 1) as f64;
        weight *= SAMPLING_RATE / (1.0 - SAMPLING_RATE);
        sums.push(sums[sums.len() - 1] + weight);
    }
    let limits = (0..50).map(|index| (f64::from(index) + 0.5) / 50.0 * sums[sums.len() - 1]);
    Vec::from_iter(limits.map(|limit| 50 + sums.partition_point(|&sum| sum < limit) as u64))
}

#[tokio::test]
async fn change_of_a_private_count_keeps_its_confidence_near_the_threshold() {
    let cases = [
        (300, 2000),
        (400, 2000),
        (2000, 400),
        (480, 1000),
        (300, 480),
        (480, 480),
        (700, 900),
        (2000, 3000),
    ];
    let coverages = cases.map(async |(old_count, new_count)| {
        let fixture = start_with_private_metric().await;
        let [old_samples, new_samples] = [old_count, new_count].map(list_published_quantiles);
        // Each value has one old sample, and each pair of epochs has one new sample.
        for (epoch, &new) in (0..).step_by(2).zip(&new_samples) {
            for (index, &old) in old_samples.iter().enumerate() {
                let values = ["a", "a", &index.to_string()];
                fixture.cluster.add_row(epoch, 0, &values, (old, old));
                fixture.cluster.add_row(epoch + 1, 0, &values, (new, new));
            }
        }
        for epoch in 0..100 {
            fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
        }
        let expected = new_count as f64 / old_count as f64 - 1.0;
        let mut match_count = 0;
        for index in 0..50 {
            let path = "/v1/epochs/99/metrics/usage/trend?prefix=a&prefix=a&epoch_count=100";
            let trend: Value = fixture.get_json(&format!("{path}&value={index}")).await;
            let points = trend["points"]
                .as_array()
                .unwrap()
                .iter()
                .skip(1)
                .step_by(2);
            let changes = points.map(|point| &point["counts"][0]["change"]);
            match_count += changes
                .filter(|change| contains_number(change, expected))
                .count();
        }
        match_count as f64 / 2500.0
    });
    let coverages = futures::future::join_all(coverages).await;
    println!("cases={cases:?} coverages={coverages:?}");
    assert!(coverages.iter().all(|&coverage| coverage > 0.94));
    assert!(
        coverages[7] < 0.96,
        "the interval is too wide far above the threshold"
    );
}

#[tokio::test]
async fn epoch_without_reports_or_after_the_retirement_is_not_collected() {
    let fixture = Fixture::start().await;
    for (epoch, sealed) in [(5, 0), (6, 1)] {
        let counters = MetricCounters {
            sealed,
            ..Default::default()
        };
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
        fixture.cluster.set_metric_counters(epoch, counters);
    }
    fixture.cluster.update_view(|view| {
        view.retired_metrics
            .insert(view.metrics[0].id(), Epoch::new(6));
    });
    for query in ["", "&prefix=a"] {
        let trend = get_document(&fixture, &format!("trend?value=a{query}")).await;
        assert_eq!(
            [0, 1, 2].map(|index| &trend["points"][index]["absence"]),
            ["not_collected", "below_threshold", "not_collected"]
        );
    }
}

#[tokio::test]
async fn epoch_without_reports_is_collected_until_it_closes() {
    let fixture = Fixture::start().await;
    for state in [EpochState::Grace, EpochState::Closing, EpochState::Closed] {
        fixture.cluster.set_epoch_state(6, state);
        (fixture.cluster).set_metric_counters(6, MetricCounters::default());
        let page: Value = fixture.get_json("/v1/epochs/6/metrics/usage/values").await;
        assert_eq!(
            page["absence"] == "not_collected",
            state == EpochState::Closed,
            "{state:?}"
        );
    }
}

#[tokio::test]
async fn private_metric_is_not_collected_before_its_registration() {
    let fixture = start_with_private_metric().await;
    for epoch in [5, 6] {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    }
    fixture.cluster.update_view(|view| {
        let records = std::sync::Arc::make_mut(&mut view.metric_records);
        records.entry(view.metrics[0].id()).or_default().first_epoch = Epoch::new(6);
    });
    let trend = get_document(&fixture, "trend?value=a").await;
    assert_eq!(
        [0, 1].map(|index| &trend["points"][index]["absence"]),
        ["not_collected", "unknown"]
    );
}

#[tokio::test]
async fn shares_of_an_open_epoch_allow_for_reports_in_transit() {
    let routes = ["values?prefix=a", "export?labels=true&depth=2"];
    let cases = routes
        .into_iter()
        .flat_map(|route| [(route, true), (route, false)]);
    let checks = cases.map(async |(route, is_delivered)| {
        let fixture = Fixture::start_with(&ATTRIBUTES, 1, |_| {}).await.unwrap();
        let cluster = &fixture.cluster;
        // The parent has 200 reports, of which 75 are in transit to it and 20 to the child.
        cluster.add_row(EPOCH, 0, &["a"], (50, 125));
        cluster.add_row(EPOCH, 0, &["a", "x"], (50, 100));
        let set_progress = async |unflushed_since_ms, sent, received| {
            *cluster.delta_progress.lock() = DeltaProgress {
                unflushed_since_ms,
                sent_sequences: vec![sent],
                received_sequences: vec![received],
            };
            let read_count = cluster.progress_read_count.load(SeqCst);
            wait_until(async || cluster.progress_read_count.load(SeqCst) > read_count + 1).await;
        };
        let deliver_deltas = async {
            set_progress(Some(0), 0, 0).await;
            set_progress(Some(50), 1, 0).await;
            if is_delivered {
                cluster.add_row(EPOCH, 0, &["a"], (0, 75));
                set_progress(Some(100), 2, 1).await;
            }
            std::future::pending().await
        };
        let document: Value = tokio::select! {
            biased;
            document = deliver_deltas => document,
            document = get_document(&fixture, route) => document,
        };
        let share = match document.get("min_share") {
            Some(min) => json!({"min": min, "max": document["max_share"]}),
            None => document["values"][0]["share"].clone(),
        };
        let expected_min = if is_delivered { 0.5 } else { 0.0 };
        assert_eq!(share, json!({"min": expected_min, "max": 1.0}), "{route}");
        if route.starts_with("values") {
            let expected = is_delivered.then_some(100);
            assert_eq!(document["sealed"]["reports"].as_u64(), expected);
        }
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn breakdown_that_equals_a_lagging_parent_is_a_lower_bound() {
    let fixture = Fixture::start_with(&ATTRIBUTES, 1, |_| {}).await.unwrap();
    for values in [&["a"][..], &["a", "x", "1"]] {
        fixture.cluster.add_row(EPOCH, 0, values, (50, 100));
    }
    fixture.cluster.delta_progress.lock().unflushed_since_ms = Some(0);
    let page = get_document(&fixture, "breakdown?prefix=a&attribute=count").await;
    assert_eq!(page["sealed"], Value::Null);
    assert_eq!(page["values"][0]["is_lower_bound"], true);
}

#[tokio::test]
async fn exported_shares_are_exact_across_batches() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    for index in 0..1200 {
        let values = [(index / 100).to_string(), format!("{index:8000}")];
        let reports = 50 + index as u64 / 100;
        for depth in [1, 2] {
            fixture
                .cluster
                .add_row(EPOCH, index, &values[..depth], (50, reports));
        }
    }
    let rows = export_rows(&fixture, "labels=true&depth=2").await;
    let is_exact = |row: &&Value| row["min_share"] == 0.01 && row["max_share"] == 0.01;
    assert_eq!(rows.iter().filter(is_exact).count(), 1200);
}

#[tokio::test]
async fn epoch_that_becomes_incomplete_says_so_on_every_route_and_has_no_share() {
    let fixture = Fixture::start().await;
    fixture.cluster.add_row(EPOCH, 0, &["a"], (50, 50));
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    let page = get_document(&fixture, "values").await;
    assert_eq!(page["is_incomplete"], false);
    fixture.cluster.mark_incomplete(EPOCH);
    let page = get_document(&fixture, "values").await;
    let point = &get_document(&fixture, "trend?value=a").await["points"][0];
    for (document, list) in [(&page, "values"), (point, "counts")] {
        assert_eq!(document["is_incomplete"], true);
        assert_eq!(document["absence"], "unknown");
        assert_eq!(document[list][0]["is_lower_bound"], true);
        assert_eq!(document[list][0].get("share"), Some(&Value::Null));
    }
    for query in ["jsonl", "csv", "parquet", "csv&attribute=age&labels=false"] {
        let path = format!("{METRIC_PATH}/export?allow_incomplete=true&format={query}");
        let file = fixture.send_get(&path).await.bytes().await.unwrap();
        let text = String::from_utf8_lossy(&file);
        assert!(text.contains("incomplete"), "{query}");
    }
}

#[tokio::test]
async fn every_share_interval_contains_the_plaintext_share() {
    let mut inexact_count = 0;
    for seed in 0..12 {
        let reports = generate_reports(seed);
        let fixture = Fixture::start().await;
        let is_closed = seed % 2 == 0;
        if is_closed {
            fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
        }
        let published_rows = publish_reports(&fixture, EPOCH, &reports);
        for row in export_rows(&fixture, "labels=true").await {
            let values = row["values"].as_array().unwrap().iter();
            let mut prefix = Vec::from_iter(values.map(|value| value.as_str().unwrap()));
            let value = prefix.pop().unwrap();
            let expected = compute_share(&reports, &prefix, prefix.len(), value);
            let paths = reports.iter().map(|(_, values)| &values[..=prefix.len()]);
            let paths = Vec::from_iter(paths.filter(|path| path.starts_with(&prefix)));
            let candidates = paths.iter().filter(|&path| {
                path.ends_with(&[value]) || (!is_closed && !published_rows.contains(path))
            });
            let expected_max = divide_counts(candidates.count(), paths.len());
            assert_eq!(
                [&row["min_share"], &row["max_share"]],
                [expected, expected_max]
            );
        }
        for prefix in published_rows.into_iter().chain([&[][..]]) {
            for attribute_index in prefix.len()..ATTRIBUTES.len() {
                println!("seed={seed} prefix={prefix:?} attribute_index={attribute_index}");
                inexact_count += check_shares(&fixture, &reports, prefix, attribute_index).await;
            }
        }
    }
    assert!(inexact_count > 100, "inexact_count={inexact_count}");
}

/// Checks one breakdown on every route. Returns the number of published values that lack reports.
async fn check_shares(
    fixture: &Fixture,
    reports: &[Report],
    prefix: &[&str],
    attribute_index: usize,
) -> usize {
    let mut query = format!("attribute={}", ATTRIBUTES[attribute_index]);
    query.extend(prefix.iter().flat_map(|value| ["&prefix=", value]));
    let page = get_document(fixture, &format!("breakdown?{query}")).await;
    let rows = export_rows(fixture, &format!("{query}&labels=true")).await;
    let route = format!("trend?{query}&value={}", VALUES.join("&value="));
    let point = &get_document(fixture, &route).await["points"][0];
    assert_eq!(point["unpublished_share"], page["unpublished_share"]);
    if prefix.is_empty() {
        check_distinct_clients(&page["distinct_clients"], reports.iter());
    }
    let sealed_share = 1.0 - page["coverage"].as_f64().unwrap();
    let mut inexact_count = 0;
    for (index, value) in VALUES.into_iter().enumerate() {
        let expected = compute_share(reports, prefix, attribute_index, value);
        let mut listed_rows = page["values"].as_array().unwrap().iter();
        let mut share = &page["unpublished_share"];
        if let Some(rank) = listed_rows.position(|row| row["value"] == value) {
            share = &page["values"][rank]["share"];
            assert_eq!(point["counts"][index]["share"], *share);
            assert_eq!(rows[rank]["min_share"], share["min"]);
            assert_eq!(rows[rank]["max_share"], share["max"]);
            inexact_count += usize::from(share["min"] != expected);
            if attribute_index > prefix.len() {
                let bounds = &page["values"][rank]["distinct_clients"];
                let matches = reports.iter().filter(|(_, values)| {
                    values.starts_with(prefix) && values[attribute_index] == value
                });
                check_distinct_clients(bounds, matches);
                assert_eq!(point["counts"][index]["distinct_clients"], *bounds);
                assert_eq!(rows[rank]["min_distinct_clients"], bounds["min"]);
                assert_eq!(rows[rank]["max_distinct_clients"], bounds["max"]);
            }
        }
        assert!(contains_number(share, expected), "{share} {expected}");
        let width = share["max"].as_f64().unwrap() - share["min"].as_f64().unwrap();
        assert!(width < sealed_share + 1e-9, "{share} {sealed_share}");
    }
    inexact_count
}

/// The values are skewed, and clients differ in their number of reports and change their values.
fn generate_reports(seed: u64) -> Vec<Report> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut reports = Vec::new();
    for client in 0..rng.random_range(200..3000) {
        for _ in 0..=rng.random_range(0..=seed % 3) {
            let values = [(); 3].map(|()| VALUES[(rng.random::<f64>().powi(3) * 4.0) as usize]);
            reports.extend(vec![(client, values); rng.random_range(1..4)]);
        }
    }
    reports
}

fn compute_share(reports: &[Report], prefix: &[&str], attribute_index: usize, value: &str) -> f64 {
    let measurements = reports.iter().map(|(_, values)| values);
    let parent = measurements.filter(|values| values.starts_with(prefix));
    let matches = (parent.clone()).filter(|values| values[attribute_index] == value);
    divide_counts(matches.count(), parent.count())
}

/// The result passes through JSON like a response, because `serde_json` may change its last bit.
fn divide_counts(count: usize, parent_count: usize) -> f64 {
    let share = count as f64 / parent_count as f64;
    serde_json::from_str(&json!(share).to_string()).unwrap()
}

fn contains_number(interval: &Value, number: f64) -> bool {
    (interval["min"].as_f64().unwrap()..=interval["max"].as_f64().unwrap()).contains(&number)
}

#[tokio::test]
async fn breakdown_bounds_the_distinct_clients_and_their_change() {
    let fixture = Fixture::start().await;
    // The same 60 clients have `count` en. In the later epoch each reports it under two locales.
    for (epoch, locales) in [(6, &["1"][..]), (EPOCH, &["1", "2"])] {
        let cluster = &fixture.cluster;
        cluster.set_epoch_state(epoch, EpochState::Closed);
        cluster.add_row(epoch, 0, &["a"], (60, 60 * locales.len() as u64));
        for locale in locales {
            cluster.add_row(epoch, 0, &["a", locale], (60, 60));
            cluster.add_row(epoch, 0, &["a", locale, "en"], (60, 60));
        }
    }
    let query = "prefix=a&attribute=count";
    let trend = get_document(&fixture, &format!("trend?{query}&value=en")).await;
    let entry = &trend["points"][1]["counts"][0];
    assert_eq!(entry["change"], json!({"min": 0.0, "max": 0.0}));
    assert_eq!(entry["distinct_clients"], json!({"min": 60, "max": 60}));

    // Now 70 more clients have sealed values, so the parent no longer excludes 120.
    fixture.cluster.set_epoch_state(8, EpochState::Closed);
    for values in [&["a", "1", "en"], &["a", "2", "en"]] {
        fixture.cluster.add_row(8, 0, values, (60, 60));
    }
    fixture.cluster.add_row(8, 0, &["a"], (130, 190));
    let path = format!("/v1/epochs/8/metrics/usage/trend?{query}&value=en");
    let entry = &fixture.get_json::<Value>(&path).await["points"][2]["counts"][0];
    assert_eq!(entry["distinct_clients"], json!({"min": 60, "max": 130}));
    assert!(contains_number(&entry["change"], 0.0), "{entry}");
}

#[tokio::test]
async fn rows_of_a_single_value_metric_add_up_to_distinct_clients() {
    let fixture = Fixture::start().await;
    fixture.cluster.update_view(|view| {
        let metric = view.metrics[0].clone();
        view.metrics[0] = metric.with_mode(Mode::SingleValue).unwrap();
    });
    for age in ["a", "b"] {
        fixture.cluster.add_row(EPOCH, 0, &[age, "en"], (60, 60));
    }
    let page = get_document(&fixture, "breakdown?attribute=locale").await;
    let export = export_rows(&fixture, "attribute=locale").await;
    assert_eq!(page["values"][0]["clients"], 120);
    assert_eq!(export[0]["is_lower_bound"], page["is_lower_bound"]);
    assert!(!json!([page, export]).to_string().contains("distinct"));
}

/// Checks that `bounds` contain the number of distinct clients of `reports`.
fn check_distinct_clients<'a>(bounds: &Value, reports: impl Iterator<Item = &'a Report>) {
    let expected = BTreeSet::from_iter(reports.map(|(client, _)| client)).len();
    assert!(
        !bounds.is_null() && contains_number(bounds, expected as f64),
        "{bounds} {expected}"
    );
}

#[tokio::test]
async fn quantiles_without_metric_totals_allow_for_no_sealed_report() {
    // The shards have 120 sealed or invalid reports, which may all be of other metrics.
    let fixture = Fixture::start_with(&ATTRIBUTES, 40, |_| {}).await.unwrap();
    let mut attribute = Attribute::new("tabs", 30);
    attribute.buckets = Some(Buckets {
        scale: Scale::Linear,
        min: 0,
        max: 10,
        step: 1,
    });
    let boundaries = attribute.compute_boundaries().unwrap();
    fixture.cluster.update_view(|view| {
        view.metrics[0] = Metric::new("usage", 50, vec![attribute]).unwrap();
    });
    for (number, count) in [("0", 200), ("1", 60)] {
        let label = boundaries.format_label(boundaries.find_bucket(number).unwrap());
        fixture.cluster.add_row(EPOCH, 0, &[label], (count, count));
    }
    // With the lowest bucket published, a sealed report can only be above the others.
    let label = boundaries.format_label(0);
    fixture.cluster.add_row(EPOCH, 0, &[label], (50, 50));
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    let page = get_document(&fixture, "values").await;
    let quantiles = page["histogram"]["quantiles"].as_array().unwrap();
    let lower_bounds = Vec::from_iter(quantiles.iter().map(|quantile| &quantile["at_least"]));
    assert_eq!(json!(lower_bounds), json!([0, 0, 0, 1, 1, 1]));
    assert_eq!(quantiles[5]["below"], Value::Null);
}

#[tokio::test]
async fn open_epoch_without_metric_totals_allows_for_a_running_reveal() {
    // Of the shards' 200 reports, 140 are counted, but 90 of those are in a row that is not published.
    let fixture = Fixture::start_with(&ATTRIBUTES, 20, |_| {}).await.unwrap();
    fixture.cluster.add_row(EPOCH, 0, &["a"], (50, 50));
    let page = get_document(&fixture, "values").await;
    assert!(contains_number(&page["values"][0]["share"], 0.25), "{page}");
}

#[tokio::test]
async fn totals_of_an_incomplete_epoch_add_up_once_it_is_closed() {
    let fixture = Fixture::start_with(&["a"], 1, |_| {}).await.unwrap();
    fixture.cluster.accepted_count.store(13, SeqCst);
    for (state, expected) in [(EpochState::Grace, 13), (EpochState::Closed, 10)] {
        fixture.cluster.set_epoch_state(5, state);
        fixture.cluster.mark_incomplete(5);
        let document: Value = fixture.get_json("/v1/epochs/5").await;
        assert_eq!(document["reports"]["accepted"], expected);
    }
}

async fn start_with_numeric_metric() -> Fixture {
    let fixture = Fixture::start().await;
    let mut attribute = Attribute::new("tabs", 30);
    attribute.buckets = Some(Buckets {
        scale: Scale::Linear,
        min: 0,
        max: 100,
        step: 10,
    });
    let metric = Metric::new("usage", 50, vec![attribute, Attribute::new("version", 30)]).unwrap();
    fixture.cluster.update_view(|view| view.metrics[0] = metric);
    fixture
}

#[tokio::test]
async fn prefix_that_any_epoch_has_published_is_accepted() {
    let fixture = start_with_numeric_metric().await;
    for values in [&["other"][..], &["other", "1"]] {
        fixture.cluster.add_row(6, 0, values, (60, 60));
    }
    fixture.cluster.set_epoch_state(6, EpochState::Closed);
    let trend = get_document(&fixture, "trend?prefix=other&value=1").await;
    assert_eq!(trend["points"][0]["counts"][0]["clients"], 60);
    // `asterism trend` selects its default values with this request.
    assert_eq!(
        get_document(&fixture, "values?prefix=other").await["value_count"],
        0
    );
}

#[tokio::test]
async fn number_in_place_of_a_bucket_label_is_refused() {
    let fixture = start_with_numeric_metric().await;
    fixture.cluster.add_row(EPOCH, 0, &["published"], (60, 60));
    for route in ["trend?value=44", "values?prefix=44", "export?prefix=44"] {
        let response = fixture.send_get(&format!("{METRIC_PATH}/{route}")).await;
        assert_problem(response, 400, "[40,50)").await;
    }
    for value in ["[40,60)", "[40, 50)", ">=40", "<50", ""] {
        for route in ["trend?value", "values?prefix", "export?prefix"] {
            let path = format!("{METRIC_PATH}/{route}={value}");
            assert_problem(fixture.send_get(&path).await, 400, "a bucket label").await;
        }
    }
    for route in [
        "trend?value=published",
        "values?prefix=published",
        "breakdown?prefix=published&attribute=version",
        "trend?prefix=published&value=44",
        "export?prefix=published",
        "trend?value=[40,50)&value=<0&value=>=100",
        "trend?prefix=[40,50)&value=44",
        "trend?attribute=version&value=44",
    ] {
        get_document(&fixture, route).await;
    }
}

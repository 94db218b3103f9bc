//! Metrics with further attribute orders, against the plaintext.

use std::collections::BTreeSet;

use asterism_cluster_api::EpochState;
use asterism_protocol::Mode;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::plaintext::*;

const ATTRIBUTE_NAMES: [&str; 3] = ["age", "locale", "count"];

/// Registers the order with `indexes` of the first metric, and publishes `reports` in it.
fn publish_order<Text: AsRef<[u8]> + Ord + Clone>(
    fixture: &Fixture,
    indexes: &[usize],
    reports: &[Report<Text>],
) {
    let mut metric_index = 0;
    fixture.cluster.update_view(|view| {
        let attributes = view.metrics[0].attributes();
        let names = Vec::from_iter(indexes.iter().map(|&index| &attributes[index].name));
        let order = view.metrics[0].derive_order(&names).unwrap();
        metric_index = view.metrics.len() as u32;
        view.metrics.push(order);
    });
    let reports = Vec::from_iter(reports.iter().map(|(client, values)| {
        let values = indexes.iter().map(|&index| values[index].clone());
        (*client, Vec::from_iter(values))
    }));
    publish_metric_reports(fixture, EPOCH, metric_index, &reports);
}

fn find_value<'a>(page: &'a Value, value: &str) -> Option<&'a Value> {
    let rows = page["values"].as_array().unwrap();
    rows.iter().find(|row| row["value"] == value)
}

fn get_share(page: &Value, value: &str) -> Value {
    find_value(page, value)
        .map_or(&page["unpublished_share"], |row| &row["share"])
        .clone()
}

/// Each age has too few clients of a locale for `yes`. Half of `de` and a quarter of `fr` say `yes`.
fn create_reports() -> Vec<Report> {
    let groups = ["a", "b", "c", "d"].into_iter().flat_map(|age| {
        [
            (30, [age, "de", "yes"]),
            (30, [age, "de", "no"]),
            (20, [age, "fr", "yes"]),
            (60, [age, "fr", "no"]),
        ]
    });
    let measurements = groups.flat_map(|(count, values)| vec![values; count]);
    measurements.enumerate().collect()
}

/// The first `old_count` clients send only the first order.
async fn start_with_order(indexes: &[usize], old_count: usize) -> Fixture {
    let (fixture, reports) = (Fixture::start().await, create_reports());
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    publish_reports(&fixture, EPOCH, &reports);
    publish_order(&fixture, indexes, &reports[old_count..]);
    fixture
}

#[tokio::test]
async fn every_route_answers_from_the_tightest_order() {
    let fixture = start_with_order(&[1, 2], 0).await;
    let half = json!({"min": 0.5, "max": 0.5});
    let query = "attribute=count&filter=locale=de";
    let page = get_document(&fixture, &format!("breakdown?{query}")).await;
    assert_eq!(get_share(&page, "yes"), half);
    let order = json!({"metric": "usage.by.locale.count", "attributes": ["locale", "count"], "missing_reports": 0});
    assert_eq!((&page["order"], &page["prefix"]), (&order, &json!([])));
    assert_eq!(page["matching"]["clients"], json!({"min": 240, "max": 240}));
    let trend = get_document(&fixture, &format!("trend?{query}&value=yes")).await;
    assert_eq!(trend["points"][0]["counts"][0]["share"], half);
    let route = "compare?attribute=count&by=locale&baseline=fr&treatment=de&value=yes";
    let outcome = &get_document(&fixture, route).await["outcomes"][0];
    assert_eq!(outcome["baseline"], json!({"min": 0.25, "max": 0.25}));
    assert_eq!(outcome["treatment"], half);
    for (route, expected) in [
        (
            "series?attribute=count&by=locale",
            r#"group="fr",value="yes",bound="max"} 0.25"#,
        ),
        (&format!("export?{query}"), r#"["yes"],"clients":120"#),
    ] {
        let text = fixture.get_text(&format!("{METRIC_PATH}/{route}")).await;
        assert!(text.contains(expected), "{text}");
    }
    let first = get_document(&fixture, &format!("breakdown?{query}&limit=1")).await;
    let cursor = first["next_cursor"].as_str().unwrap();
    let second = get_document(&fixture, &format!("breakdown?{query}&cursor={cursor}")).await;
    assert_eq!(
        (&second["values"][0]["value"], &second["is_reordered"]),
        (&json!("yes"), &json!(false))
    );
    // The order lacks the attribute `age`.
    let page = get_document(&fixture, "breakdown?attribute=count&prefix=a").await;
    assert_eq!(
        (&page["order"], &page["parent"]["clients"]),
        (&Value::Null, &json!(140))
    );
}

#[tokio::test]
async fn reports_that_an_order_lacks_count_as_sealed() {
    let route = "breakdown?attribute=count&filter=locale=de";
    let page = get_document(&start_with_order(&[1, 2], 10).await, route).await;
    assert_eq!(page["order"]["missing_reports"], 10);
    let yes = find_value(&page, "yes").unwrap();
    assert_eq!(yes["distinct_clients"], json!({"min": 110, "max": 120}));
    assert!(
        is_within(&yes["share"], 0.5) && yes["is_lower_bound"] == true,
        "{yes}"
    );
    // With mostly earlier clients, the first order is tighter.
    let route = "breakdown?attribute=count&filter=locale=fr";
    let page = get_document(&start_with_order(&[1, 2], 420).await, route).await;
    assert_eq!(page["order"], Value::Null);
    assert_eq!(find_value(&page, "no").unwrap()["reports"], 240);
}

#[tokio::test]
async fn hidden_value_is_hidden_in_every_order() {
    let fixture = start_with_order(&[2, 1], 0).await;
    publish_order(&fixture, &[1, 0], &create_reports());
    for (metric_index, row, metric_name, route, expected) in [
        (
            0,
            &["a", "de", "yes"][..],
            "usage.by.count.locale",
            "values",
            &["no"][..],
        ),
        (
            0,
            &["a", "de", "yes"],
            "usage",
            "breakdown?attribute=count",
            &["no"],
        ),
        (0, &["a", "de"], "usage.by.locale.age", "values", &["fr"]),
        (
            0,
            &["a"],
            "usage.by.locale.age",
            "values?prefix=fr",
            &["b", "c", "d"],
        ),
        (0, &["a"], "usage.by.count.locale", "values", &["no", "yes"]),
        (2, &["no", "fr"], "usage", "values?prefix=b", &["de"]),
        (
            2,
            &["no", "fr"],
            "usage.by.count.locale",
            "values?prefix=yes",
            &["de", "fr"],
        ),
        (3, &["fr", "a"], "usage", "values", &["b", "c", "d"]),
    ] {
        fixture.cluster.update_view(|view| {
            let record = asterism_cluster_api::MetricRecord {
                hidden_rows: [row.iter().map(|&value| value.into()).collect()].into(),
                ..Default::default()
            };
            view.metric_records =
                std::sync::Arc::new([(view.metrics[metric_index].id(), record)].into());
        });
        let path = format!("/v1/epochs/{EPOCH}/metrics/{metric_name}/{route}");
        let page: Value = fixture.get_json(&path).await;
        let rows = page["values"].as_array().unwrap().iter();
        let values = BTreeSet::from_iter(rows.map(|row| row["value"].as_str().unwrap()));
        assert_eq!(Vec::from_iter(values), expected, "{row:?} {path}");
    }
}

/// Clients of an earlier release are those with a low age, so the orders have a biased part of the fleet.
#[tokio::test]
async fn bounds_hold_the_plaintext_whichever_clients_send_an_order() {
    let mut order_answer_count = 0;
    for seed in 0..24 {
        let mut generator = StdRng::seed_from_u64(seed);
        let mut draw_value = |count: f64| (count * generator.random::<f64>().powi(2)) as usize;
        let is_single = seed % 2 == 0;
        let reports = Vec::from_iter((0..3000).map(|index| {
            let values = [12.0, 5.0, 4.0].map(|count| draw_value(count).to_string());
            (if is_single { index } else { index % 1800 }, values)
        }));
        let fixture = Fixture::start().await;
        if is_single {
            let update =
                |metric: &asterism_protocol::Metric| metric.clone().with_mode(Mode::SingleValue);
            (fixture.cluster)
                .update_view(|view| view.metrics[0] = update(&view.metrics[0]).unwrap());
        }
        let state = [EpochState::Closed, EpochState::Open][seed as usize / 2 % 2];
        fixture.cluster.set_epoch_state(EPOCH, state);
        publish_reports(&fixture, EPOCH, &reports);
        let old_count = [0, 200, 1500][seed as usize % 3];
        let mut new_reports = reports.clone();
        new_reports.retain(|(client, values)| *client >= old_count || values[1] != "1");
        publish_order(&fixture, &[1, 2], &new_reports);
        publish_order(&fixture, &[2, 0, 1], &new_reports);
        for (listed, filtered, value) in (0..27).map(|code| (code % 3, code / 3 % 3, code / 9)) {
            let (name, value) = (ATTRIBUTE_NAMES[filtered], value.to_string());
            let filter = match (listed == filtered, filtered) {
                (true, _) => String::new(),
                (false, 0) => format!("prefix={value}"),
                (false, _) => format!("filter={name}={value}"),
            };
            let route = format!("breakdown?attribute={}&{filter}", ATTRIBUTE_NAMES[listed]);
            let page = get_document(&fixture, &route).await;
            order_answer_count += usize::from(!page["order"].is_null());
            let is_selected =
                |report: &&Report<String>| filter.is_empty() || report.1[filtered] == value;
            let selected = Vec::from_iter(reports.iter().filter(is_selected));
            let count_clients = |reports: &[&Report<String>]| {
                BTreeSet::from_iter(reports.iter().map(|report| report.0)).len() as f64
            };
            let context = format!("seed={seed} {route}: {page}");
            for bounds in [&page["matching"]["clients"], &page["distinct_clients"]] {
                assert!(
                    bounds.is_null() || is_within(bounds, count_clients(&selected)),
                    "{context}"
                );
            }
            for value in (0..12).map(|value| value.to_string()) {
                let mut own = selected.clone();
                own.retain(|report| report.1[listed] == value);
                let share = own.len() as f64 / selected.len() as f64;
                assert!(
                    is_within(&get_share(&page, &value), share),
                    "{value} {context}"
                );
                let Some(row) = find_value(&page, &value) else {
                    continue;
                };
                let (clients, true_clients) =
                    (row["clients"].as_f64().unwrap(), count_clients(&own));
                let is_right = match (&row["distinct_clients"], row["is_lower_bound"] == true) {
                    (Value::Null, true) => clients <= true_clients,
                    (Value::Null, false) => clients == true_clients,
                    (bounds, _) => is_within(bounds, true_clients),
                };
                assert!(is_right, "{value} {context}");
            }
        }
    }
    assert!(order_answer_count > 200, "{order_answer_count}");
}

/// 200 countries have Zipf sizes, and 2% of each use a feature. The first order has 240 combinations of
/// other attributes before the feature. The rows are computed, because the fleet has 40 million clients.
#[tokio::test]
async fn adoption_in_rare_countries_is_exact_with_an_order_by_country() {
    const FLEET_SIZE: f64 = 40e6;
    let fixture = Fixture::start_with(&["country", "segment", "feature"], 5, |_| {});
    let fixture = fixture.await.unwrap();
    let list_shares = |count: u32, exponent: f64| {
        let weights = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
        let total: f64 = weights.clone().sum();
        Vec::from_iter(weights.map(|weight| weight / total))
    };
    let (mut total_count, mut order_rows) = (0, Vec::new());
    let add_row = |metric_index, values: &[&str], count: u64| {
        if count >= 50 {
            (fixture.cluster).add_metric_row(
                EPOCH,
                metric_index,
                values.len(),
                values,
                (count, count),
            );
        }
    };
    for (rank, country_share) in (1..).zip(list_shares(200, 1.1)) {
        let (country, mut counts) = (format!("c{rank}"), [0; 2]);
        for (index, share) in list_shares(240, 1.0).into_iter().enumerate() {
            let yes_count = (FLEET_SIZE * country_share * share / 50.0).round() as u64;
            let segment = index.to_string();
            add_row(0, &[&country, &segment], 50 * yes_count);
            add_row(0, &[&country, &segment, "yes"], yes_count);
            add_row(0, &[&country, &segment, "no"], 49 * yes_count);
            counts = [counts[0] + yes_count, counts[1] + 49 * yes_count];
        }
        add_row(0, &[&country], counts[0] + counts[1]);
        total_count += counts[0] + counts[1];
        order_rows.push((country, counts));
    }
    let create_counters = |counted| asterism_shard::MetricCounters {
        counted,
        ..Default::default()
    };
    let set_total = |index| {
        fixture
            .cluster
            .set_counters_of_metric(EPOCH, index, create_counters(total_count))
    };
    let read_shares = async || {
        let mut shares = Vec::new();
        for country in ["c20", "c100"] {
            let route = format!("breakdown?attribute=feature&filter=country={country}");
            shares.push(get_share(&get_document(&fixture, &route).await, "yes"));
        }
        println!("adoption in the 20th and the 100th country: {shares:?}");
        shares
    };
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    set_total(0);
    for (share, max_lower_bound) in read_shares().await.iter().zip([0.014, 0.009]) {
        assert!(is_within(share, 0.02) && share["min"].as_f64() < Some(max_lower_bound));
    }
    fixture.cluster.update_view(|view| {
        let order = view.metrics[0].derive_order(&["country", "feature"]);
        view.metrics.push(order.unwrap());
    });
    let add_old_clients = || {
        let add_country = |(country, counts): &(String, [u64; 2])| {
            let count = (counts[0] + counts[1]) / 100;
            add_row(0, &[country], count);
            count
        };
        order_rows.iter().map(add_country).sum::<u64>()
    };
    for (country, [yes_count, no_count]) in order_rows.clone() {
        add_row(2, &[&country], yes_count + no_count);
        add_row(2, &[&country, "yes"], yes_count);
        add_row(2, &[&country, "no"], no_count);
    }
    set_total(2);
    assert_eq!(
        read_shares().await,
        vec![json!({"min": 0.02, "max": 0.02}); 2]
    );

    // 1% of the clients lack the order. The first order limits those of a country to 1% of its own.
    let old_count = add_old_clients();
    fixture
        .cluster
        .set_counters_of_metric(EPOCH, 0, create_counters(total_count + old_count));
    (fixture.cluster)
        .update_view(|view| view.epochs.values_mut().for_each(|own| own.generation += 1));
    for share in read_shares().await {
        assert!(is_within(&share, 0.02) && share["min"].as_f64() > Some(0.0197));
        assert!(share["max"].as_f64() < Some(0.03), "{share}");
    }
}

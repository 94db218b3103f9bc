//! Publishes plaintext reports as a cluster would, so that a test can compare answers with the truth.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{EpochState, MetricRecord};
use asterism_protocol::{Attribute, Buckets, Metric, Scale};
use asterism_shard::MetricCounters;
use serde_json::Value;

use crate::fixture::{Fixture, METRIC_PATH};

/// A client's index and its measurement.
pub type Report<Text = &'static str> = (usize, [Text; 3]);

/// Adds the rows that reach the threshold, and returns their values.
pub fn publish_reports<'a, Text: AsRef<[u8]> + Ord>(
    fixture: &Fixture,
    epoch: u32,
    reports: &'a [Report<Text>],
) -> Vec<&'a [Text]> {
    let mut rows = BTreeMap::<_, (BTreeSet<_>, u64)>::new();
    for (client, values) in reports {
        for depth in 1..=values.len() {
            let (clients, report_count) = rows.entry(&values[..depth]).or_default();
            clients.insert(client);
            *report_count += 1;
        }
    }
    rows.retain(|_, (clients, _)| clients.len() >= 50);
    let mut counters = MetricCounters::default();
    for (index, (values, (clients, report_count))) in rows.iter().enumerate() {
        let counts = (clients.len() as u64, *report_count);
        fixture.cluster.add_row(epoch, index, values, counts);
        counters.counted += if values.len() == 1 { counts.1 } else { 0 };
    }
    counters.sealed = reports.len() as u64 - counters.counted;
    fixture.cluster.set_metric_counters(epoch, counters);
    rows.into_keys().collect()
}

/// Publishes a closed epoch in which each group of new clients sends one report.
pub fn publish_groups(fixture: &Fixture, epoch: u32, groups: &[(usize, [&'static str; 3])]) {
    let measurements = groups
        .iter()
        .flat_map(|&(count, values)| vec![values; count]);
    fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    publish_reports(fixture, epoch, &Vec::from_iter(measurements.enumerate()));
}

pub fn update_record(fixture: &Fixture, update: impl FnOnce(&mut MetricRecord)) {
    fixture.cluster.update_view(|view| {
        let records = std::sync::Arc::make_mut(&mut view.metric_records);
        update(records.entry(view.metrics[0].id()).or_default());
    });
}

/// Starts a fixture whose attribute `count` has linear buckets from 0 to 20.
pub async fn start_with_buckets(step: u32) -> (Fixture, Buckets) {
    let fixture = Fixture::start().await;
    let buckets = Buckets {
        scale: Scale::Linear,
        min: 0,
        max: 20,
        step,
    };
    let mut attributes = ["age", "locale", "count"].map(|name| Attribute::new(name, 100));
    attributes[2].buckets = Some(buckets);
    let metric = Metric::new("usage", 50, attributes.into()).unwrap();
    fixture.cluster.update_view(|view| view.metrics[0] = metric);
    (fixture, buckets)
}

pub async fn get_document(fixture: &Fixture, route: &str) -> Value {
    fixture.get_json(&format!("{METRIC_PATH}/{route}")).await
}

/// Allows for the last bit of a number, which `serde_json` may change.
pub fn is_within(interval: &Value, number: f64) -> bool {
    let [min, max] = ["min", "max"].map(|name| interval[name].as_f64().unwrap());
    (min - 1e-12..=max + 1e-12).contains(&number)
}

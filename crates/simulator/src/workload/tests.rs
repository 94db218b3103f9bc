use std::collections::{HashMap, HashSet};

use super::*;

fn list_measurements(workload: &Workload) -> impl Iterator<Item = Measurement> {
    (0..workload.report_count).map(|report_index| workload.get_measurement(report_index, 0))
}

fn count_values(kind: WorkloadKind) -> Vec<u64> {
    let mut counts = HashMap::new();
    for measurement in list_measurements(&Workload::new(kind, 500_000, 1)) {
        *counts
            .entry((measurement.metric_index, measurement.values))
            .or_default() += 1;
    }
    counts.into_values().collect()
}

#[test]
fn client_shares_each_tag_once_per_epoch() {
    for &kind in WorkloadKind::value_variants() {
        let workload = Workload::new(kind, 40_001, 2);
        for epoch_reports in [0..17_123, 17_123..40_001] {
            let mut shared_tags = HashSet::new();
            for report_index in epoch_reports.clone() {
                let measurement = workload.get_measurement(report_index, epoch_reports.start);
                for prefix in workload.list_prefixes(&measurement) {
                    let is_first = shared_tags.insert((measurement.client, prefix));
                    assert_eq!(
                        prefix.depth() > measurement.repeated_depth,
                        is_first,
                        "{kind}"
                    );
                }
            }
        }
    }
}

#[test]
fn time_order_and_client_order_list_the_same_reports() {
    for &kind in WorkloadKind::value_variants() {
        for report_count in [1, 174, 175, 176, 10_007] {
            let workload = Workload::new(kind, report_count, 3);
            let (mut actual, mut reports) = (Vec::new(), Vec::new());
            for client in 0..workload.client_count {
                for metric_index in 0..workload.schema.metrics.len() {
                    workload.list_reports(client, metric_index, &mut reports);
                    actual.extend(
                        reports
                            .iter()
                            .map(|&(index, values)| (index, client, metric_index, values)),
                    );
                }
            }
            actual.sort_by_key(|report| report.0);
            let expected: Vec<_> = list_measurements(&workload)
                .map(|report| {
                    (
                        report.report_index,
                        report.client,
                        report.metric_index,
                        report.values,
                    )
                })
                .collect();
            assert_eq!(actual, expected, "{kind}, {report_count} reports");
        }
    }
}

#[test]
fn slots_cover_the_week() {
    let workload = Workload::new(WorkloadKind::Girasol, 7_000_000_000, 1);
    assert_eq!(workload.client_count, 40_000_000);
    assert_eq!(workload.get_slot(0), Slot(0));
    assert_eq!(workload.get_slot(1_000_000_000), Slot(24));
    assert_eq!(workload.get_slot(6_999_999_999), Slot(167));
}

#[test]
fn hot_workload_has_90_percent_on_one_value() {
    let max_count = count_values(WorkloadKind::Hot).into_iter().max().unwrap();
    assert!((440_000..460_000).contains(&max_count), "{max_count}");
}

#[test]
fn singletons_workload_has_50_percent_unique_values() {
    let counts = count_values(WorkloadKind::Singletons);
    let unique_count = counts.iter().filter(|&&count| count == 1).count();
    assert!((248_000..260_000).contains(&unique_count), "{unique_count}");
}

#[test]
fn catalog_client_has_105_of_290_other_metrics_and_one_set_of_shared_values() {
    let workload = Workload::new(WorkloadKind::Catalog, 175_000, 5);
    let (mut client_counts, mut shared_values) = ([0; 300], HashMap::new());
    for measurement in list_measurements(&workload).filter(|each| each.repeated_depth == 0) {
        client_counts[measurement.metric_index] += 1;
        let prefix = workload.schema.get_prefix(0, measurement.values, MAX_DEPTH);
        let values = workload.schema.format_prefix(prefix).split_off(1);
        assert_eq!(
            *shared_values
                .entry(measurement.client)
                .or_insert(values.clone()),
            values
        );
    }
    assert!(client_counts[..10].iter().all(|&count| count >= 1000));
    assert_eq!(client_counts[10..].iter().sum::<u64>(), 105 * 1000);
    assert!(
        client_counts[10..]
            .iter()
            .all(|count| (30..800).contains(count))
    );
}

#[test]
fn partitions_send_each_report_once_and_replay_only_sent_reports() {
    let workload = Workload::new(WorkloadKind::Girasol, 10_007, 4);
    let mut originals = HashSet::new();
    for index in 0..7 {
        let order = SendOrder::new(&workload, format!("{index}/7").parse().unwrap(), 0.25);
        let mut replay_count = 0;
        for position in 0..order.position_count() {
            let (report_index, is_replay) = order.get_report(position, 0).unwrap();
            assert_eq!(originals.insert(report_index), !is_replay);
            replay_count += u64::from(is_replay);
        }
        assert!(replay_count.abs_diff(order.original_count / 4) <= 1);
    }
    assert_eq!(originals, (0..10_007).collect());
}

#[test]
fn replays_stay_inside_their_epoch() {
    let workload = Workload::new(WorkloadKind::Girasol, 1000, 4);
    let order = SendOrder::new(&workload, Partition::default(), 1.0);
    assert_eq!(order.get_report(501, 501), None);
    for position in 502..order.position_count() {
        assert!(order.get_report(position, 501).unwrap().0 >= order.get_next_original(501));
    }
}

#[test]
fn partition_index_must_be_below_the_count() {
    assert!("3/4".parse::<Partition>().is_ok());
    for text in ["4/4", "0/0", "1", "-1/4", "a/b"] {
        assert!(text.parse::<Partition>().is_err(), "{text}");
    }
}

#[test]
fn each_release_changes_the_most_frequent_values() {
    for workload in [
        WorkloadKind::Girasol,
        WorkloadKind::Deep,
        WorkloadKind::Catalog,
    ] {
        let workload = Workload::from_options(&SimulationOptions {
            workload,
            report_count: 350_000,
            is_release_day: true,
            ..SimulationOptions::default()
        });
        let mut counts_by_day = vec![HashMap::new(); 7];
        for measurement in list_measurements(&workload).filter(|each| each.metric_index == 1) {
            let prefix = workload.list_prefixes(&measurement).nth(VERSION_LAYER);
            let counts = &mut counts_by_day[measurement.report_index as usize / 50_000];
            *counts.entry(prefix).or_insert(0) += 1;
        }
        let most_frequent = (counts_by_day.iter())
            .map(|counts| counts.iter().max_by_key(|&(_, count)| count).unwrap().0);
        assert_eq!(HashSet::<_>::from_iter(most_frequent).len(), 7);
    }
}

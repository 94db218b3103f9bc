//! Means, their trends, and comparisons of two groups.

use asterism_cluster_api::EpochState;
use asterism_protocol::{Attribute, Buckets, Metric, Mode};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::plaintext::*;

const QUERY: &str = "compare?attribute=count&by=locale&baseline=control&treatment=test";
const EXPERIMENT_COUNT: u32 = 300;

#[derive(Debug)]
struct Scenario {
    step: u32,
    client_count: usize,
    /// The groups are spread over this many values of the first attribute, which seals more.
    segment_count: usize,
    reports_per_client: usize,
    /// Each number is binomial with this many trials.
    trial_count: usize,
    /// The success probability of each group.
    probabilities: [f64; 2],
}

/// Returns the fractions of the intervals that contain the true difference, the true relative
/// difference and the true difference of a share, and the fraction that show a higher mean.
async fn run_experiments(scenario: &Scenario) -> [f64; 4] {
    let trial_count = scenario.trial_count;
    let (fixture, buckets) = start_with_buckets(scenario.step).await;
    update_record(&fixture, |record| {
        record.annotations.integer_attributes = ["count".into()].into();
        record.annotations.constant_attributes = ["age".into()].into();
    });
    let boundaries = buckets.compute_boundaries().unwrap();
    let labels = Vec::from_iter((0..=trial_count).map(|number| {
        boundaries.format_label(boundaries.find_bucket(&number.to_string()).unwrap())
    }));
    let [old, new] = scenario.probabilities;
    let [old_share, new_share] = scenario.probabilities.map(|probability| {
        let first_bucket = (0..scenario.step as i32).map(|number| {
            let ways: f64 = (0..number)
                .map(|index| f64::from(trial_count as i32 - index) / f64::from(index + 1))
                .product();
            ways * probability.powi(number) * (1.0 - probability).powi(trial_count as i32 - number)
        });
        first_bucket.sum::<f64>()
    });
    let mut counts = [0; 4];
    for seed in 0..EXPERIMENT_COUNT {
        let mut rng = StdRng::seed_from_u64(seed.into());
        let (mut reports, mut totals) = (Vec::new(), [(0.0, 0.0); 2]);
        for client in 0..scenario.client_count {
            let group = rng.random_range(0..2);
            let segment = (rng.random::<f64>().powi(4) * scenario.segment_count as f64) as usize;
            let number = (0..trial_count)
                .filter(|_| rng.random_bool(scenario.probabilities[group]))
                .count();
            totals[group] = (totals[group].0 + number as f64, totals[group].1 + 1.0);
            let values = [
                ["a", "b", "c", "d", "e", "f"][segment],
                ["control", "test"][group],
                &labels[number],
            ];
            reports.extend(vec![(client, values); scenario.reports_per_client]);
        }
        fixture.cluster.set_epoch_state(seed, EpochState::Closed);
        publish_reports(&fixture, seed, &reports);
        let path = format!(
            "/v1/epochs/{seed}/metrics/usage/{QUERY}&value={}",
            labels[0]
        );
        let document: Value = fixture.get_json(&path).await;
        let mean = &document["outcomes"][0];
        for (name, (sum, count)) in ["baseline", "treatment"].into_iter().zip(totals) {
            assert!(
                is_within(&mean[name], sum / count),
                "seed={seed} {scenario:?} {mean}"
            );
        }
        let results = [
            is_within(&mean["difference"], (new - old) * trial_count as f64),
            is_within(&mean["relative_difference"], new / old - 1.0),
            is_within(
                &document["outcomes"][1]["difference"],
                new_share - old_share,
            ),
            mean["difference"]["min"].as_f64() > Some(0.0),
        ];
        for (count, result) in counts.iter_mut().zip(results) {
            *count += u32::from(result);
        }
    }
    counts.map(|count| f64::from(count) / f64::from(EXPERIMENT_COUNT))
}

#[tokio::test]
async fn confidence_intervals_contain_the_true_effect() {
    let mut coverages = Vec::new();
    for (
        step,
        client_count,
        segment_count,
        reports_per_client,
        trial_count,
        probabilities,
        min_power,
    ) in [
        // Nothing is sealed, so sampling dominates.
        (1, 6000, 1, 1, 2, [0.5, 0.5], 0.0),
        (1, 6000, 1, 3, 2, [0.5, 0.54], 0.9),
        // Sealing or the width of the buckets dominates.
        (1, 6000, 1, 1, 12, [0.05, 0.08], 0.0),
        (1, 3000, 6, 1, 12, [0.2, 0.2072], 0.0),
        (4, 3000, 2, 1, 12, [0.3, 0.3108], 0.0),
    ] {
        let scenario = Scenario {
            step,
            client_count,
            segment_count,
            reports_per_client,
            trial_count,
            probabilities,
        };
        let [difference, ratio, share, power] = run_experiments(&scenario).await;
        println!("{scenario:?}: difference={difference} ratio={ratio} share={share} power={power}");
        assert!(power >= min_power, "{scenario:?}: power={power}");
        coverages.extend([difference, ratio, share]);
    }
    // This is two standard errors below 95%.
    assert!(
        coverages.iter().all(|&coverage| coverage > 0.925),
        "{coverages:?}"
    );
    // The first share is never sealed, so a much higher coverage would mean too wide an interval.
    assert!(coverages[2] < 0.98, "{coverages:?}");
}

#[tokio::test]
async fn mean_is_bounded_in_histograms_and_trends() {
    let (fixture, _) = start_with_buckets(5).await;
    publish_groups(
        &fixture,
        6,
        &[(100, ["a", "de", "[5,10)"]), (100, ["a", "de", ">=20"])],
    );
    publish_groups(
        &fixture,
        EPOCH,
        &[(90, ["a", "de", "[5,10)"]), (10, ["a", "de", "[0,5)"])],
    );
    let trend = get_document(&fixture, "trend?attribute=count").await;
    let [old, new] = [0, 1].map(|index| &trend["points"][index]["statistics"]);
    assert_eq!(old["mean"], json!({"min": 12.5, "max": 15.0}));
    assert_eq!(new["mean"], json!({"min": 4.5, "max": 11.0}));
    assert_eq!(
        new["quantiles"][1],
        json!({"percent": 50, "at_least": 5, "below": 10})
    );
    update_record(&fixture, |record| {
        record.annotations.integer_attributes = ["count".into()].into()
    });
    let page = get_document(&fixture, "breakdown?attribute=count").await;
    assert_eq!(page["histogram"]["mean"], json!({"min": 4.5, "max": 10.1}));
}

#[tokio::test]
async fn export_has_the_numeric_bounds_of_each_bucket() {
    let (fixture, _) = start_with_buckets(5).await;
    publish_groups(
        &fixture,
        EPOCH,
        &[(60, ["a", "de", "[5,10)"]), (50, ["a", "de", ">=20"])],
    );
    for query in ["", "&attribute=count"] {
        let text = fixture
            .get_text(&format!(
                "{METRIC_PATH}/export?format=csv&bucket_bounds=true{query}"
            ))
            .await;
        for ending in [
            ",bucket_at_least,bucket_below\r\n",
            ",5.0,10.0\r\n",
            ",20.0,\r\n",
        ] {
            assert!(text.contains(ending), "{text}");
        }
    }
}

#[tokio::test]
async fn comparison_without_a_meaningful_interval_is_refused() {
    let fixture = Fixture::start().await;
    publish_groups(
        &fixture,
        EPOCH,
        &[(60, ["a", "control", "1"]), (60, ["a", "test", "1"])],
    );
    let assert_refusal = async |query: &str, status, expected| {
        assert_problem(
            fixture.send_get(&format!("{METRIC_PATH}/{query}")).await,
            status,
            expected,
        )
        .await;
    };
    assert_eq!(
        get_document(&fixture, QUERY).await["outcomes"][0]["value"],
        "1"
    );
    assert_refusal(&format!("{QUERY}x"), 422, "locale \"testx\" is published").await;
    assert_refusal(&QUERY.replace("test", "control"), 400, "are equal").await;
    assert_refusal(
        &QUERY.replace("locale", "count"),
        400,
        "neither listed nor filtered",
    )
    .await;
    assert_refusal(
        &QUERY.replace("&treatment=test", ""),
        400,
        "treatment is required",
    )
    .await;
    fixture.cluster.mark_incomplete(EPOCH);
    assert_refusal(QUERY, 422, "incomplete").await;
    fixture.cluster.update_view(|view| {
        view.metrics[0] = view.metrics[0]
            .clone()
            .with_mode(Mode::DifferentiallyPrivate)
            .unwrap();
    });
    assert_refusal(QUERY, 422, "differentially private").await;
}

#[tokio::test]
async fn mean_that_may_be_negative_has_no_relative_difference() {
    for (labels, has_ratio) in [(["[-10,-9)", ">=10"], false), (["[4,5)", "[6,7)"], true)] {
        let (fixture, buckets) = start_with_buckets(1).await;
        let mut attributes = ["age", "locale", "count"].map(|name| Attribute::new(name, 100));
        attributes[2].buckets = Some(Buckets {
            min: -10,
            max: 10,
            ..buckets
        });
        let metric = Metric::new("usage", 50, attributes.into()).unwrap();
        fixture.cluster.update_view(|view| view.metrics[0] = metric);
        let groups = [
            (2000, ["a", "control", "[1,2)"]),
            (60, ["a", "test", labels[0]]),
            (60, ["a", "test", labels[1]]),
        ];
        publish_groups(&fixture, EPOCH, &groups);
        let outcome = &get_document(&fixture, QUERY).await["outcomes"][0];
        assert_eq!(
            !outcome["relative_difference"].is_null(),
            has_ratio,
            "{outcome}"
        );
    }
}

//! Filters on any attribute, and attributes that are declared constant.

use std::collections::BTreeSet;

use asterism_cluster_api::EpochState;
use asterism_protocol::Mode;
use rand::prelude::*;
use serde_json::json;

use crate::fixture::*;
use crate::plaintext::*;

const ATTRIBUTES: [&str; 3] = ["age", "locale", "count"];
const VALUES: [&str; 4] = ["a", "b", "c", "d"];

fn declare_constants(fixture: &Fixture, names: &[&str]) {
    let names = names.iter().map(|&name| name.to_owned());
    update_record(fixture, |record| {
        record.annotations.constant_attributes = names.collect()
    });
}

fn count_clients(reports: &[&Report]) -> f64 {
    BTreeSet::from_iter(reports.iter().map(|(client, _)| client)).len() as f64
}

#[tokio::test]
async fn every_filtered_bound_contains_the_plaintext_figure() {
    let mut inexact_count = 0;
    for seed in 0..32 {
        let mut rng = StdRng::seed_from_u64(seed);
        let is_constant = [1, 2, 4].map(|bit| seed & bit != 0);
        let mut reports = Vec::new();
        for client in 0..rng.random_range(300..4000) {
            let report_count = rng.random_range(1..4);
            let mut draw_values =
                || [(); 3].map(|()| VALUES[(rng.random::<f64>().powi(3) * 4.0) as usize]);
            let constants = draw_values();
            for _ in 0..report_count {
                let values = draw_values();
                let select_value = |index: usize| {
                    if is_constant[index] {
                        constants[index]
                    } else {
                        values[index]
                    }
                };
                reports.push((client, [0, 1, 2].map(select_value)));
            }
        }
        let fixture = Fixture::start().await;
        if seed & 8 != 0 {
            fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
        }
        publish_reports(&fixture, EPOCH, &reports);
        let names = (0..3)
            .filter(|&index| is_constant[index])
            .map(|index| ATTRIBUTES[index]);
        declare_constants(&fixture, &Vec::from_iter(names));
        if seed & 16 != 0 {
            update_record(&fixture, |record| {
                record.hidden_rows = [vec!["a".into(), "b".into()]].into()
            });
        }
        for _ in 0..40 {
            let filters = [(); 3].map(|()| {
                let value_count = [0, 0, 1, 1, 2][rng.random_range(0..5)];
                Vec::from_iter((0..value_count).map(|_| VALUES[rng.random_range(0..4)]))
            });
            println!("seed={seed} filters={filters:?}");
            inexact_count +=
                check_bounds(&fixture, &reports, &filters, rng.random_range(0..3)).await;
        }
    }
    assert!(inexact_count > 500, "inexact_count={inexact_count}");
}

/// Returns the number of published values that lack reports.
async fn check_bounds(
    fixture: &Fixture,
    reports: &[Report],
    filters: &[Vec<&str>; 3],
    listed_index: usize,
) -> usize {
    let mut query = format!("attribute={}", ATTRIBUTES[listed_index]);
    for (name, values) in ATTRIBUTES.iter().zip(filters) {
        query.extend(values.iter().map(|value| format!("&filter={name}={value}")));
    }
    let matches = Vec::from_iter(reports.iter().filter(|(_, values)| {
        (filters.iter().zip(values))
            .all(|(permitted, value)| permitted.is_empty() || permitted.contains(value))
    }));
    let page = get_document(fixture, &format!("breakdown?{query}")).await;
    if page["unpublished_share"].is_null() || matches.is_empty() {
        return 0;
    }
    assert_ne!(page["constancy"]["is_contradicted"], true);
    if let Some(matching) = page.get("matching") {
        assert!(
            is_within(&matching["reports"], matches.len() as f64),
            "{page}"
        );
        assert!(
            is_within(&matching["clients"], count_clients(&matches)),
            "{page}"
        );
    }
    let trend = get_document(
        fixture,
        &format!("trend?{query}&value={}", VALUES.join("&value=")),
    )
    .await;
    let mut inexact_count = 0;
    for (index, value) in VALUES.into_iter().enumerate() {
        let own = Vec::from_iter(
            matches
                .iter()
                .copied()
                .filter(|(_, values)| values[listed_index] == value),
        );
        let row = page["values"]
            .as_array()
            .unwrap()
            .iter()
            .find(|row| row["value"] == value);
        let share = row.map_or(&page["unpublished_share"], |row| &row["share"]);
        assert!(
            is_within(share, own.len() as f64 / matches.len() as f64),
            "{value} {page}"
        );
        let Some(row) = row else { continue };
        assert_eq!(trend["points"][0]["counts"][index]["share"], *share);
        assert!(
            row["reports"] == own.len() || row["is_lower_bound"] == true,
            "{page}"
        );
        inexact_count += usize::from(row["reports"] != own.len());
        if let Some(bounds) = row.get("distinct_clients") {
            assert!(is_within(bounds, count_clients(&own)), "{value} {page}");
        }
    }
    inexact_count
}

#[tokio::test]
async fn sealed_reports_that_cannot_match_do_not_widen_a_filtered_share() {
    let fixture = Fixture::start().await;
    let groups = [
        (60, ["new", "de", "on"]),
        (140, ["old", "de", "off"]),
        (40, ["new", "fr", "on"]),
        (40, ["old", "fr", "on"]),
        (500, ["old", "us", "on"]),
        (30, ["old", "us", "off"]),
    ];
    publish_groups(&fixture, EPOCH, &groups);
    let page = get_document(&fixture, "breakdown?attribute=count&filter=locale=de").await;
    assert_eq!(page["matching"]["reports"], json!({"min": 200, "max": 200}));
    assert_eq!(page["values"][1]["share"], json!({"min": 0.3, "max": 0.3}));
    // The 40 sealed reports of new clients may be of `us`.
    let page = get_document(&fixture, "breakdown?attribute=count&filter=locale=us").await;
    assert_eq!(page["matching"]["reports"], json!({"min": 530, "max": 570}));
    let by_filter = get_document(&fixture, "values?filter=age=old").await;
    assert_eq!(by_filter, get_document(&fixture, "values?prefix=old").await);
    let path = format!("{METRIC_PATH}/export?attribute=age&filter=locale=de&filter=count=on");
    assert!(
        fixture
            .get_text(&path)
            .await
            .starts_with(r#"{"values":["new"],"clients":60,"#)
    );
}

#[tokio::test]
async fn invalid_filter_is_refused() {
    let (fixture, _) = start_with_buckets(5).await;
    for (route, expected) in [
        ("values?filter=locale", "expected ATTRIBUTE=VALUE"),
        (
            "values?filter=city=a",
            "after the prefix: age, locale, count",
        ),
        (
            "values?prefix=a&filter=age=b",
            "after the prefix: locale, count",
        ),
        ("values?filter=count=7", "such as \"[5,10)\""),
        ("export?filter=age=a", "needs the parameter attribute"),
        (
            &format!("values?{}", "&filter=age=a".repeat(65)),
            "at most 64",
        ),
    ] {
        let response = fixture.send_get(&format!("{METRIC_PATH}/{route}")).await;
        assert_problem(response, 400, expected).await;
    }
}

#[tokio::test]
async fn filtered_private_metric_does_not_depend_on_its_sealed_reports() {
    let mut pages = Vec::new();
    for sealed_count in [0, 30] {
        let fixture = Fixture::start().await;
        fixture.cluster.update_view(|view| {
            view.metrics[0] = view.metrics[0]
                .clone()
                .with_mode(Mode::DifferentiallyPrivate)
                .unwrap();
        });
        publish_groups(
            &fixture,
            EPOCH,
            &[(60, ["a", "x", "1"]), (sealed_count, ["a", "x", "2"])],
        );
        pages.push(get_document(&fixture, "values?filter=locale=x").await);
    }
    assert_eq!(pages[0], pages[1]);
    assert_eq!(pages[0]["values"][0]["clients"], 60);
    assert_eq!(pages[0].get("matching"), None);
}

/// 60 clients of each locale report both days.
async fn start_with_two_days(is_locale_constant: bool) -> Fixture {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    let mut reports = Vec::new();
    for (offset, locale) in [(0, "de"), (if is_locale_constant { 60 } else { 0 }, "fr")] {
        for day in ["mon", "tue"] {
            reports.extend((0..60).map(|client| (offset + client, ["old", locale, day])));
        }
    }
    publish_reports(&fixture, EPOCH, &reports);
    fixture
}

#[tokio::test]
async fn rows_of_a_constant_attribute_add_up() {
    let fixture = start_with_two_days(true).await;
    for (names, min) in [(&[][..], 60), (&["locale"], 120), (&[], 60)] {
        declare_constants(&fixture, names);
        let page = get_document(&fixture, "breakdown?attribute=count").await;
        assert_eq!(
            page["values"][0]["distinct_clients"],
            json!({"min": min, "max": 120})
        );
    }
}

#[tokio::test]
async fn contradicted_declaration_is_reported_and_ignored() {
    let fixture = start_with_two_days(false).await;
    declare_constants(&fixture, &["locale"]);
    let page = get_document(&fixture, "breakdown?attribute=count").await;
    assert_eq!(
        page["constancy"],
        json!({"attributes": ["locale"], "is_contradicted": true})
    );
    assert_eq!(
        page["values"][0]["distinct_clients"],
        json!({"min": 60, "max": 60})
    );
}

#[tokio::test]
async fn upper_bound_of_a_breakdown_is_at_most_that_of_the_whole_metric() {
    let fixture = start_with_two_days(false).await;
    let expected = json!({"min": 60, "max": 60});
    assert_eq!(
        get_document(&fixture, "values").await["distinct_clients"],
        expected
    );
    let page = get_document(&fixture, "breakdown?attribute=count").await;
    assert_eq!(page["distinct_clients"], expected);
    assert_eq!(page["values"][0]["distinct_clients"], expected);
}

/// The excess of the locales is smaller than the gap between one day's clients and the parent's.
#[tokio::test]
async fn contradiction_anywhere_in_the_metric_applies_to_every_selection() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    let groups = [
        (0..1000, ["old", "us", "mon"]),
        (1000..2000, ["old", "us", "tue"]),
        (0..400, ["old", "de", "mon"]),
        (2000..2100, ["new", "us", "mon"]),
    ];
    let reports = groups.map(|(clients, values)| clients.map(move |client| (client, values)));
    publish_reports(
        &fixture,
        EPOCH,
        &Vec::from_iter(reports.into_iter().flatten()),
    );
    declare_constants(&fixture, &["age", "locale"]);
    let contradiction = json!({"attributes": ["locale"], "is_contradicted": true});
    for (query, min) in [("", 1000), ("&prefix=old", 1000), ("&prefix=new", 100)] {
        let page = get_document(&fixture, &format!("breakdown?attribute=count{query}")).await;
        assert_eq!(page["constancy"], contradiction, "{query}");
        assert_eq!(page["values"][0]["distinct_clients"]["min"], min, "{query}");
    }

    fixture.cluster.mark_incomplete(EPOCH);
    let page = get_document(&fixture, "breakdown?attribute=count").await;
    assert_eq!(page.get("constancy"), None);
    assert_eq!(page["values"][0]["distinct_clients"]["min"], 1000);
}

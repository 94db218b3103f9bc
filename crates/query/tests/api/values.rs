//! `values`, `breakdown` and `trend`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use asterism_cluster_api::EpochState;
use asterism_query::documents::{Absence, Counts, Trend, ValueCount, ValuesPage};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reqwest::Method;

use crate::fixture::*;

async fn start_with_tree() -> Fixture {
    let fixture = Fixture::start().await;
    let rows = [
        (&["old"][..], (300, 600)),
        (&[""], (100, 200)),
        (&["old", "es-MX"], (60, 100)),
        (&["old", "es-MX"], (50, 50)),
        (&["old", "Él"], (100, 300)),
        (&["", "Él"], (70, 150)),
        (&["old", "Él", "3"], (50, 60)),
    ];
    for (index, (values, counts)) in rows.into_iter().enumerate() {
        fixture.cluster.add_row(EPOCH, index, values, counts);
    }
    fixture
}

/// Adds the values 0 to 99, which rank in numeric order, in ties of ten.
async fn start_with_numbers() -> Fixture {
    let fixture = Fixture::start().await;
    for index in 0..100 {
        fixture.cluster.add_row(
            EPOCH,
            index,
            &[index.to_string()],
            (60 - index as u64 / 10, 99),
        );
    }
    fixture
}

async fn get_page(fixture: &Fixture, route: &str) -> ValuesPage {
    fixture.get_json(&format!("{METRIC_PATH}/{route}")).await
}

fn list_clients(page: &ValuesPage) -> Vec<(&str, u64)> {
    page.values
        .iter()
        .map(|row| (row.value.as_str(), row.figures.counts.clients))
        .collect()
}

#[tokio::test]
async fn children_are_ranked_with_their_parent_and_sealed_remainder() {
    let fixture = start_with_tree().await;
    let root = get_page(&fixture, "values?limit=&cursor=").await;
    assert_eq!(list_clients(&root), [("old", 300), ("", 100)]);
    assert_eq!((root.parent, root.sealed), (None, None));
    // The epoch has 15 reports whose first layer is sealed or invalid.
    assert!((root.coverage.unwrap() - 800.0 / 815.0).abs() < 1e-9);
    assert_eq!(root.max_coverage, Some(1.0));

    let page = get_page(&fixture, "values?prefix=old").await;
    assert_eq!(list_clients(&page), [("es-MX", 110), ("Él", 100)]);
    assert_eq!(
        page.parent.map(|parent| parent.counts),
        Some(Counts {
            clients: 300,
            reports: 600
        })
    );
    assert_eq!(
        page.sealed,
        Some(Counts {
            clients: 90,
            reports: 150
        })
    );
    assert_eq!(
        (page.attribute.as_str(), page.coverage),
        ("locale", Some(0.75))
    );

    assert_eq!(
        list_clients(&get_page(&fixture, "values?prefix=").await),
        [("Él", 70)]
    );
    let unpublished = get_page(&fixture, "values?prefix=new").await;
    assert_eq!((unpublished.value_count, unpublished.parent), (0, None));
}

#[tokio::test]
async fn breakdown_sums_over_skipped_attributes() {
    let fixture = start_with_tree().await;
    let page = get_page(&fixture, "breakdown?attribute=locale").await;
    assert_eq!(list_clients(&page), [("Él", 170), ("es-MX", 110)]);
    assert_eq!(page.max_coverage, Some(600.0 / 800.0));
    let page = get_page(&fixture, "breakdown?attribute=count&prefix=old").await;
    assert_eq!(
        (list_clients(&page), page.coverage),
        (vec![("3", 50)], Some(0.1))
    );
}

#[tokio::test]
async fn sums_that_may_lack_a_sealed_report_are_lower_bounds() {
    let fixture = Fixture::start().await;
    for values in [&["old"][..], &["old", "de"], &["old", "de", "3"]] {
        fixture.cluster.add_row(EPOCH, 0, values, (90, 90));
    }
    for (query, expected_coverage, is_lower_bound) in [
        // Only reports whose first attribute is sealed are missing.
        ("attribute=locale", 90.0 / 105.0, true),
        ("attribute=age", 90.0 / 105.0, false),
        ("attribute=count&prefix=old", 1.0, false),
    ] {
        let page = get_page(&fixture, &format!("breakdown?{query}")).await;
        assert_eq!(page.coverage, Some(expected_coverage), "{query}");
        assert_eq!(page.is_lower_bound, is_lower_bound, "{query}");
        let path = format!("{METRIC_PATH}/trend?{query}&value=de");
        let trend: Trend = fixture.get_json(&path).await;
        assert_eq!(trend.points[0].is_lower_bound, is_lower_bound, "{query}");
    }
}

#[tokio::test]
async fn sealed_report_has_a_client_although_the_rows_exceed_their_parent() {
    let fixture = Fixture::start().await;
    fixture.cluster.add_row(EPOCH, 0, &["old"], (60, 125));
    for locale in ["de", "fr"] {
        fixture
            .cluster
            .add_row(EPOCH, 0, &["old", locale], (60, 60));
    }
    let sealed = get_page(&fixture, "values?prefix=old")
        .await
        .sealed
        .unwrap();
    assert_eq!((sealed.clients, sealed.reports), (1, 5));
}

#[tokio::test]
async fn incomplete_epoch_has_lower_bounds_and_no_remainder_or_coverage() {
    let fixture = start_with_tree().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    fixture.cluster.update_view(|view| {
        view.epochs
            .values_mut()
            .for_each(|epoch| epoch.is_incomplete = true);
    });
    let page = get_page(&fixture, "values?prefix=old").await;
    assert!(page.is_lower_bound && page.parent.is_some());
    assert_eq!((page.sealed, page.coverage), (None, None));
}

#[tokio::test]
async fn search_ignores_outer_spaces_and_unicode_composition() {
    let fixture = Fixture::start().await;
    for value in [
        "caf\u{e9} bar",
        "CAFE\u{301}",
        "cafe",
        "한글",
        "\u{1112}\u{1161}\u{11ab}",
    ] {
        fixture.cluster.add_row(EPOCH, 0, &[value], (50, 50));
    }
    for (search, expected_count) in [("caf\u{e9}", 2), ("+cafe\u{301}+", 2), ("한", 2), ("+", 1)] {
        let page = get_page(&fixture, &format!("values?search={search}")).await;
        assert_eq!(page.match_count, expected_count, "{search:?}");
    }
}

#[tokio::test]
async fn offset_skips_matching_values() {
    let fixture = start_with_numbers().await;
    let page = get_page(&fixture, "values?search=1&offset=2&limit=2").await;
    assert_eq!(list_clients(&page), [("11", 59), ("12", 59)]);
    for (offset, value_count, has_more) in [(97, 2, true), (98, 2, false), (100, 0, false)] {
        let page = get_page(&fixture, &format!("values?offset={offset}&limit=2")).await;
        let actual = (page.values.len(), page.next_cursor.is_some());
        assert_eq!(actual, (value_count, has_more), "offset={offset}");
    }
}

#[tokio::test]
async fn search_is_a_case_insensitive_literal_within_one_value() {
    let fixture = start_with_tree().await;
    for (search, expected_count) in [("éL", 1), ("s-mx", 1), (".", 0), ("MXÉ", 0), ("", 2)] {
        let page = get_page(&fixture, &format!("values?prefix=old&search={search}")).await;
        let counts = (page.values.len() as u64, page.match_count, page.value_count);
        assert_eq!(counts, (expected_count, expected_count, 2), "{search}");
    }
}

#[tokio::test]
async fn cursor_returns_each_value_once_while_counts_change() {
    for search in ["", "1"] {
        let fixture = start_with_numbers().await;
        let (mut values, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(position) = cursor {
            let page = get_page(
                &fixture,
                &format!("values?limit=5&search={search}&cursor={position}"),
            )
            .await;
            assert!(!page.is_reordered && !page.values.is_empty());
            values.extend(page.values.into_iter().map(|row| row.value));
            cursor = page.next_cursor;
            fixture.cluster.add_row(EPOCH, 0, &["91"], (50, 50));
            assert_eq!(get_page(&fixture, "values").await.values[0].value, "91");
        }
        let expected = (0..100)
            .map(|index| index.to_string())
            .filter(|value| value.contains(search));
        assert_eq!(values, Vec::from_iter(expected));
    }
}

#[tokio::test]
async fn list_of_a_cursor_outlasts_many_other_queries() {
    let fixture = start_with_numbers().await;
    let cursor = get_page(&fixture, "values?limit=5")
        .await
        .next_cursor
        .unwrap();
    for index in 0..1100 {
        get_page(&fixture, &format!("values?prefix={index}")).await;
    }
    fixture.cluster.add_row(EPOCH, 0, &["91"], (50, 50));
    assert!(
        !get_page(&fixture, &format!("values?cursor={cursor}"))
            .await
            .is_reordered
    );
}

/// The values have ties, parts on several shards, zero bytes, and equal first 16 bytes.
#[tokio::test]
async fn pages_and_trends_of_random_rows_match_a_sorted_model() {
    for (seed, shard_count) in (0..).zip([1, 2, 3, 6, 13]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let fixture = Fixture::start_with(&["site", "page"], shard_count, |_| {})
            .await
            .unwrap();
        let mut model: BTreeMap<String, Counts> = BTreeMap::new();
        for _ in 0..1500 {
            let mut value = ["", "a-common-prefix"][rng.random_range(0..2)].to_owned();
            for _ in 0..rng.random_range(0..7) {
                value.push(['\0', 'x', 'é'][rng.random_range(0..3)]);
            }
            let (clients, reports) = (
                rng.random_range(50..55),
                (1 << rng.random_range(6..40)) - rng.random_range(0..2),
            );
            let shard_index = rng.random_range(0..shard_count).into();
            fixture
                .cluster
                .add_row(EPOCH, shard_index, &["site", &value], (clients, reports));
            *model.entry(value).or_default() += Counts { clients, reports };
        }
        for (search, limit) in [("", 37), ("", 128), ("", 10_000), ("xé", 16)] {
            let mut expected = Vec::from_iter(model.clone());
            expected.retain(|(value, _)| value.contains(search));
            expected.sort_by_key(|(value, counts)| (Reverse(counts.clients), value.len()));
            let (mut rows, mut cursor) = (Vec::new(), Some(String::new()));
            while let Some(position) = cursor {
                let route =
                    format!("values?prefix=site&limit={limit}&search={search}&cursor={position}");
                let page = get_page(&fixture, &route).await;
                assert_eq!(page.match_count, expected.len() as u64, "seed={seed}");
                for ValueCount { value, figures } in page.values {
                    rows.push((value, figures.counts));
                }
                assert!(expected.starts_with(&rows), "seed={seed} {route}");
                cursor = page.next_cursor;
            }
            assert_eq!(rows.len(), expected.len(), "seed={seed}");
        }
        let values = ["", "x", "y", "a-common-prefixx", &"z".repeat(50)];
        let path = format!(
            "{METRIC_PATH}/trend?attribute=page&value={}",
            values.join("&value=")
        );
        let counts = &fixture.get_json::<Trend>(&path).await.points[0].counts;
        assert_eq!(
            Vec::from_iter(counts.iter().map(|entry| Some((*entry)?.figures.counts))),
            values.map(|value| model.get(value).copied()),
            "seed={seed}"
        );
    }
}

#[tokio::test]
async fn another_node_continues_a_cursor_and_reports_reordering() {
    let cursor = get_page(&start_with_numbers().await, "values?limit=15")
        .await
        .next_cursor
        .unwrap();
    for has_changed in [false, true] {
        let fixture = start_with_numbers().await;
        fixture
            .cluster
            .add_row(EPOCH, 0, &["99"], (has_changed.into(), 1));
        let page = get_page(&fixture, &format!("values?limit=1&cursor={cursor}")).await;
        assert_eq!(
            (list_clients(&page), page.is_reordered),
            (vec![("15", 59)], has_changed)
        );
    }
}

#[tokio::test]
async fn only_closed_epochs_are_answered_from_the_cache_by_default() {
    let fixture = start_with_tree().await;
    let get_clients = async |route| {
        get_page(&fixture, route).await.values[0]
            .figures
            .counts
            .clients
    };
    assert_eq!(get_clients("values").await, 300);
    fixture.cluster.add_row(EPOCH, 0, &["old"], (1, 1));
    assert_eq!(get_clients("values?max_age_s=600").await, 300);
    assert_eq!(get_clients("values").await, 301);
    assert_eq!(get_clients("values?max_age_s=600").await, 301);

    fixture.cluster.add_row(EPOCH, 0, &["old"], (1, 1));
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    assert_eq!(get_clients("values?max_age_s=600").await, 302);
    fixture.cluster.read_limit.store(0, SeqCst);
    assert_eq!(get_clients("values").await, 302);
}

#[tokio::test]
async fn list_above_the_cache_size_is_refused() {
    let fixture = Fixture::start_with(&["a"], 2, |config| config.cache_mib = 1)
        .await
        .unwrap();
    for index in 0..11_000 {
        fixture
            .cluster
            .add_row(EPOCH, index, &[format!("{index:0100}")], (50, 50));
    }
    assert_problem(
        fixture.send_get(&format!("{METRIC_PATH}/values")).await,
        422,
        "cache_mib",
    )
    .await;
}

#[tokio::test]
async fn trend_distinguishes_unpublished_from_zero() {
    let fixture = start_with_tree().await;
    for epoch in [4, 5, 8] {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
        fixture
            .cluster
            .add_row(epoch, 0, &["old", "Él"], (50 + u64::from(epoch), 99));
    }
    for (query, expected) in [
        (
            "prefix=old",
            [(5, [Some(55), None]), (7, [Some(100), Some(110)])],
        ),
        (
            "attribute=locale",
            [(5, [Some(55), None]), (7, [Some(170), Some(110)])],
        ),
    ] {
        let path = format!("{METRIC_PATH}/trend?{query}&value=Él&value=es-MX&epoch_count=2");
        let points = fixture
            .get_json::<Trend>(&path)
            .await
            .points
            .into_iter()
            .map(|point| {
                (
                    point.summary.epoch.number(),
                    [0, 1].map(|index| Some(point.counts[index]?.figures.counts.clients)),
                )
            });
        assert_eq!(Vec::from_iter(points), expected, "{query}");
    }
}

#[tokio::test]
async fn trend_has_a_gap_for_an_unavailable_epoch_only_on_request() {
    let fixture = start_with_tree().await;
    for epoch in [6, EPOCH] {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    }
    // Only the later epoch is in the cache when the shards fail.
    get_page(&fixture, "values").await;
    fixture.cluster.read_limit.store(0, SeqCst);
    let path = format!("{METRIC_PATH}/trend?value=old");
    assert_eq!(fixture.send_get(&path).await.status(), 503);
    let trend: Trend = fixture
        .get_json(&format!("{path}&allow_unavailable=true"))
        .await;
    let [gap, point] = &trend.points[..] else {
        panic!("{trend:?}")
    };
    assert_eq!(
        (gap.is_unavailable, gap.counts[0], gap.absence),
        (true, None, Absence::Unknown)
    );
    let entry = point.counts[0].unwrap();
    assert_eq!(
        (
            point.is_unavailable,
            entry.figures.counts.clients,
            entry.change
        ),
        (false, 300, Default::default())
    );
}

#[tokio::test]
async fn invalid_parameters_are_refused_by_name() {
    let fixture = start_with_tree().await;
    let cursor = get_page(&fixture, "values?limit=1")
        .await
        .next_cursor
        .unwrap();
    for (route, expected) in [
        ("values?limit=0", "from 1 to 10000"),
        ("values?limit=10001", "from 1 to 10000"),
        ("values?limit=1&limit=2", "limit is repeated"),
        ("values?prefx=a", "\"prefx\" is unknown"),
        ("values?prefix=a&prefix=b&prefix=c", "at most 2"),
        ("values?cursor=xyz", "next_cursor"),
        (
            &format!("values?prefix=old&cursor={cursor}"),
            "belongs to another",
        ),
        (
            &format!("values?search={}", "a".repeat(1025)),
            "at most 1024",
        ),
        ("breakdown", "attribute is required"),
        ("breakdown?attribute=age&prefix=old", "locale, count"),
        ("trend", "expected 1 to 10"),
        ("export?format=xml", "`jsonl`, `csv`, `parquet`"),
        ("export?depth=4", "from 1 to 3"),
    ] {
        assert_problem(
            fixture.send_get(&format!("{METRIC_PATH}/{route}")).await,
            400,
            expected,
        )
        .await;
    }
    assert_problem(
        fixture.send_get("/v1/epochs/7/metrics/other/values").await,
        404,
        "other",
    )
    .await;
}

#[tokio::test]
async fn search_matches_every_composition_and_full_case_folding() {
    let fixture = Fixture::start().await;
    for value in [
        "Vi\u{1ec7}t",
        "Vie\u{323}\u{302}t",
        "Vi\u{ea}\u{323}t",
        "Straße",
        "STRA\u{1e9e}E",
        "strasse",
        "ΟΔΟΣ",
        "οδος",
    ] {
        fixture.cluster.add_row(EPOCH, 0, &[value], (50, 50));
    }
    for (search, expected_count) in [
        ("vi\u{1ec7}t", 3),
        ("VIE\u{302}\u{323}T", 3),
        ("STRASSE", 3),
        ("straße", 3),
        ("δοσ", 2),
        ("vie", 0),
    ] {
        let page = get_page(&fixture, &format!("values?search={search}")).await;
        assert_eq!(page.match_count, expected_count, "{search:?}");
    }
}

#[tokio::test]
async fn cursor_never_selects_an_older_list_with_the_same_order() {
    for (added_count, state) in [
        (0, EpochState::Closed),
        (1, EpochState::Open),
        (1, EpochState::Closed),
    ] {
        let nodes = [start_with_numbers().await, start_with_numbers().await];
        get_page(&nodes[1], "values").await;
        for node in &nodes {
            node.cluster.add_row(EPOCH, 0, &["1"], (0, added_count));
            node.cluster.set_epoch_state(EPOCH, state);
        }
        let cursor = get_page(&nodes[0], "values?limit=1").await.next_cursor;
        let route = format!("values?limit=1&cursor={}", cursor.unwrap());
        let page = get_page(&nodes[1], &route).await;
        let reports = page.values[0].figures.counts.reports;
        assert_eq!(
            (reports, page.state, page.is_reordered),
            (99 + added_count, state, false)
        );
    }
}

#[tokio::test]
async fn routes_without_parameters_refuse_any() {
    let fixture = Fixture::start().await;
    for path in [
        METRIC_PATH,
        "/v1/epochs/7",
        "/v1/epochs",
        "/v1/metrics",
        "/v1/token",
        "/v1/status",
        "/metrics",
    ] {
        let response = fixture.send_get(&format!("{path}?prefix=a")).await;
        assert_problem(response, 400, "\"prefix\" is unknown").await;
    }
    for (method, path) in [
        (Method::POST, "/v1/epochs/7/force-close"),
        (Method::POST, "/v1/metrics/usage/retire"),
        (Method::DELETE, "/v1/nodes/2"),
        (Method::PUT, "/v1/relays/first"),
        (Method::DELETE, "/v1/relays/first"),
    ] {
        let request = fixture.build_request(method, &format!("{path}?dry_run=true"));
        let response = request.bearer_auth(ADMIN_TOKEN).send().await.unwrap();
        assert_problem(response, 400, "\"dry_run\" is unknown").await;
    }
    assert!(fixture.cluster.commands.lock().is_empty());
}

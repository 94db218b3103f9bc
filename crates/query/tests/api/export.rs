//! Exports in each format.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use asterism_cluster_api::EpochState;
use asterism_shard::MetricCounters;
use bytes::Bytes;
use parquet::file::metadata::KeyValue;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reqwest::{Method, Version};

use crate::fixture::*;

pub type Rows = Vec<(Vec<String>, (u64, u64))>;

fn parse_jsonl(text: &str) -> Rows {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Line {
        values: Vec<String>,
        clients: u64,
        reports: u64,
    }
    let lines = text
        .lines()
        .map(|line| serde_json::from_str::<Line>(line).unwrap());
    lines
        .map(|line| (line.values, (line.clients, line.reports)))
        .collect()
}

/// Parses a file with three attribute columns.
pub fn parse_parquet(file: Bytes) -> Rows {
    let reader = SerializedFileReader::new(file).unwrap();
    let rows = reader.get_row_iter(None).unwrap().map(Result::unwrap);
    rows.map(|row| {
        let values: Vec<_> = (0..3)
            .filter_map(|index| row.get_string(index).ok().cloned())
            .collect();
        let [depth, clients, reports] = [3, 4, 5].map(|index| row.get_long(index).unwrap() as u64);
        assert_eq!(depth, values.len() as u64);
        (values, (clients, reports))
    })
    .collect()
}

#[tokio::test]
async fn export_equals_the_sum_of_all_shards() {
    for shard_count in [1, 3, 200] {
        let fixture = Fixture::start_with(&["a", "b", "c"], shard_count, |_| {})
            .await
            .unwrap();
        let mut generator = StdRng::seed_from_u64(shard_count.into());
        let alphabet = [
            "", "a", "b", "aa", "é", "\"", "\\", "\n", "\0", "=1", "日本",
        ];
        let mut model = BTreeMap::<Vec<String>, (u64, u64)>::new();
        for _ in 0..5000 {
            let values: Vec<_> = (0..generator.random_range(1..=3))
                .map(|_| alphabet[generator.random_range(0..alphabet.len())].to_owned())
                .collect();
            let counts = (
                generator.random_range(50..99),
                generator.random_range(99..1 << 40),
            );
            fixture
                .cluster
                .add_row(EPOCH, generator.random_range(0..200), &values, counts);
            let sum = model.entry(values).or_default();
            *sum = (sum.0 + counts.0, sum.1 + counts.1);
        }
        let mut rows = parse_jsonl(&fixture.get_text(&format!("{METRIC_PATH}/export")).await);
        let parquet = fixture
            .send_get(&format!("{METRIC_PATH}/export?format=parquet"))
            .await;
        assert_eq!(parse_parquet(parquet.bytes().await.unwrap()), rows);
        rows.sort();
        assert_eq!(rows, Rows::from_iter(model), "shard_count={shard_count}");
    }
}

#[tokio::test]
async fn parquet_spans_row_groups_and_may_be_empty() {
    let fixture = Fixture::start().await;
    let read_rows = async || {
        let response = fixture
            .send_get(&format!("{METRIC_PATH}/export?format=parquet"))
            .await;
        parse_parquet(response.bytes().await.unwrap())
    };
    assert_eq!(read_rows().await, []);
    let expected: Rows = (0..140_000)
        .map(|index| (vec![format!("{index:06}")], (50, index)))
        .collect();
    for (index, (values, counts)) in expected.iter().enumerate() {
        fixture.cluster.add_row(EPOCH, index, values, *counts);
    }
    assert!(read_rows().await == expected);
}

#[tokio::test]
async fn csv_has_unique_columns_escapes_formulas_and_distinguishes_empty_from_absent() {
    let fixture = Fixture::start_with(&["depth", "attribute_depth", "clients"], 2, |_| {})
        .await
        .unwrap();
    for values in [&[""][..], &["", "=1+1"], &["-5", "a,\"b\"\n", ""]] {
        fixture
            .cluster
            .add_row(EPOCH, values.len(), values, (50, 71));
    }
    let expected = "attribute_attribute_depth,attribute_depth,attribute_clients,depth,clients,reports\r\n\
        \"\",,,1,50,71\r\n\
        \"\",\"'=1+1\",,2,50,71\r\n\
        \"-5\",\"a,\"\"b\"\"\n\",\"\",3,50,71\r\n";
    assert_eq!(
        fixture
            .get_text(&format!("{METRIC_PATH}/export?format=csv"))
            .await,
        expected
    );
    let path = format!("{METRIC_PATH}/export?format=CSV&escape_formulas=false&bom=true");
    assert_eq!(
        fixture.get_text(&path).await,
        format!("\u{feff}{}", expected.replace('\'', ""))
    );
}

#[tokio::test]
async fn prefix_and_depth_select_rows() {
    let fixture = Fixture::start().await;
    for values in [
        &["a"][..],
        &["ab"],
        &["a", "x"],
        &["ab", "x"],
        &["a", "x", "1"],
    ] {
        fixture
            .cluster
            .add_row(EPOCH, values.len(), values, (50, 50));
    }
    for (query, expected) in [
        ("prefix=a", &["a", "a/x", "a/x/1"][..]),
        ("depth=2", &["a/x", "ab/x"]),
        ("prefix=a&depth=3", &["a/x/1"]),
        ("prefix=", &[]),
    ] {
        let rows = parse_jsonl(
            &fixture
                .get_text(&format!("{METRIC_PATH}/export?{query}"))
                .await,
        );
        assert_eq!(
            Vec::from_iter(rows.iter().map(|row| row.0.join("/"))),
            expected,
            "{query}"
        );
    }
}

#[tokio::test]
async fn small_metric_needs_one_read_per_shard_for_all_depths() {
    let fixture = Fixture::start_with(&["a", "b", "c"], 64, |_| {})
        .await
        .unwrap();
    for depth in 1..=3 {
        let values = vec!["x"; depth];
        fixture.cluster.add_row(EPOCH, depth, &values, (50, 50));
    }
    let text = fixture.get_text(&format!("{METRIC_PATH}/export")).await;
    let depths = Vec::from_iter(parse_jsonl(&text).iter().map(|row| row.0.len()));
    assert_eq!(depths, [1, 2, 3]);
    assert_eq!(fixture.cluster.read_count.load(SeqCst), 64);
}

#[tokio::test]
async fn failed_shard_is_an_error_before_and_after_the_first_chunk() {
    let fixture = Fixture::start().await;
    for index in 0..20_000 {
        fixture
            .cluster
            .add_row(EPOCH, index, &[format!("{index:050}")], (50, 50));
    }
    let path = format!("{METRIC_PATH}/export?format=csv");
    assert_eq!(fixture.get_text(&path).await.lines().count(), 20_001);

    let page_count = fixture.cluster.read_count.swap(0, SeqCst);
    fixture.cluster.read_limit.store(page_count - 1, SeqCst);
    let download = async {
        let request = fixture
            .build_request(Method::GET, &path)
            .bearer_auth(READ_TOKEN);
        request.send().await?.bytes().await
    };
    assert!(download.await.is_err());

    for format in ["jsonl", "csv", "parquet"] {
        let response = fixture
            .send_get(&format!("{METRIC_PATH}/export?format={format}"))
            .await;
        assert_problem(response, 503, "is unavailable").await;
    }
}

#[tokio::test]
async fn http_1_0_is_refused_because_it_hides_truncation() {
    let fixture = Fixture::start().await;
    let request = fixture.build_request(Method::GET, &format!("{METRIC_PATH}/export"));
    let response = request
        .bearer_auth(READ_TOKEN)
        .version(Version::HTTP_10)
        .send()
        .await
        .unwrap();
    assert_problem(response, 505, "HTTP/1.1").await;
}

#[tokio::test]
async fn incomplete_results_are_exported_only_on_request() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    fixture.cluster.mark_incomplete(EPOCH);
    assert_problem(
        fixture.send_get(&format!("{METRIC_PATH}/export")).await,
        409,
        "incomplete",
    )
    .await;
    let response = fixture
        .send_get(&format!("{METRIC_PATH}/export?allow_incomplete=true"))
        .await;
    assert_eq!(response.headers()["asterism-counts"], "incomplete");
}

#[tokio::test]
async fn breakdown_is_exported_with_one_summed_row_per_value() {
    let fixture = Fixture::start().await;
    let age = "o\"ld\r\n/é";
    fixture.cluster.add_row(EPOCH, 0, &[age], (300, 400));
    for (locale, count, clients) in [("de", "1", 70), ("de", "=2", 60), ("fr", "=2", 50)] {
        fixture
            .cluster
            .add_row(EPOCH, 0, &[age, locale, count], (clients, 100));
    }
    let path = format!("{METRIC_PATH}/export?attribute=count&prefix=o%22ld%0D%0A/é");
    let response = fixture.send_get(&format!("{path}&format=csv")).await;
    assert_eq!(
        response.headers()["content-disposition"],
        "attachment; filename=\"usage-7-provisional-o-ld-by-count-1e33b7fc-lower-bounds.csv\""
    );
    let cell = "\"o\"\"ld\r\n/é\"";
    assert_eq!(
        response.text().await.unwrap(),
        format!(
            "age,count,depth,clients,reports,is_lower_bound,min_distinct_clients,max_distinct_clients\r\n\
             {cell},\"'=2\",3,110,200,true,60,210\r\n{cell},\"1\",3,70,100,true,70,170\r\n"
        )
    );
    let text = fixture.get_text(&format!("{path}&search=1")).await;
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&text).unwrap(),
        serde_json::json!({"values": [age, "1"], "clients": 70, "reports": 100,
            "is_lower_bound": true, "min_distinct_clients": 70, "max_distinct_clients": 170})
    );
    assert_problem(
        fixture.send_get(&format!("{path}&depth=3")).await,
        400,
        "exclude",
    )
    .await;
}

#[tokio::test]
async fn export_names_its_metric_epoch_and_finality() {
    let fixture = Fixture::start_with(&["Epoch"], 1, |_| {}).await.unwrap();
    fixture.cluster.add_row(EPOCH, 0, &["a"], (50, 60));
    let counters = MetricCounters {
        counted: 60,
        sealed: 20,
        invalid: 0,
    };
    fixture.cluster.set_metric_counters(EPOCH, counters);
    let path = format!("{METRIC_PATH}/export?format=");
    assert_eq!(
        fixture
            .get_text(&format!("{path}jsonl&labels=true"))
            .await
            .trim_end(),
        r#"{"values":["a"],"clients":50,"reports":60,"metric":"usage","epoch":7,"counts":"provisional","epoch_start":"1970-01-01T00:11:40Z","epoch_end":"1970-01-01T00:13:20Z","metric_reports":80,"min_share":0.75,"max_share":1.0,"is_lower_bound":false}"#
    );
    fixture.cluster.set_epoch_state(EPOCH, EpochState::Closed);
    assert_eq!(
        Vec::from_iter(
            fixture
                .get_text(&format!("{path}csv&labels=true"))
                .await
                .lines()
        ),
        [
            "attribute_Epoch,depth,clients,reports,metric,epoch,counts,epoch_start,epoch_end,metric_reports,min_share,max_share,is_lower_bound",
            r#""a",1,50,60,"usage",7,"final","1970-01-01T00:11:40Z","1970-01-01T00:13:20Z",,,,false"#
        ]
    );
    for (query, expected_row) in [
        ("", r#"{Epoch: "a", depth: 1, clients: 50, reports: 60}"#),
        (
            "&labels=true",
            r#"{attribute_Epoch: "a", depth: 1, clients: 50, reports: 60, metric: "usage", epoch: 7, counts: "final", epoch_start: 1970-01-01 00:11:40.000 +00:00, epoch_end: 1970-01-01 00:13:20.000 +00:00, metric_reports: null, min_share: null, max_share: null, is_lower_bound: false}"#,
        ),
    ] {
        let response = fixture.send_get(&format!("{path}parquet{query}")).await;
        let headers = response.headers().clone();
        let reader = SerializedFileReader::new(response.bytes().await.unwrap()).unwrap();
        let metadata = reader.metadata().file_metadata().key_value_metadata();
        for (name, expected) in [("metric", "usage"), ("epoch", "7"), ("counts", "final")] {
            assert_eq!(headers[format!("asterism-{name}")], expected);
            let entry = KeyValue::new(format!("asterism.{name}"), expected.to_owned());
            assert!(metadata.unwrap().contains(&entry), "{metadata:?}");
        }
        let row = reader.get_row_iter(None).unwrap().next().unwrap();
        assert_eq!(row.unwrap().to_string(), expected_row);
    }
}

#[tokio::test]
async fn different_selections_get_different_file_names() {
    let fixture = Fixture::start().await;
    let long_value = "x".repeat(60);
    let cases = [
        ("", Some("")),
        ("prefix=old", Some("-old")),
        ("prefix=old&depth=2", Some("-old-depth-2")),
        ("prefix=old&attribute=locale", Some("-old-by-locale")),
        ("attribute=age&search=o", Some("-by-age-search-o")),
        (
            "attribute=age&filter=locale=de",
            Some("-by-age-where-locale-de-lower-bounds"),
        ),
        (
            "attribute=age&filter=locale=fr",
            Some("-by-age-where-locale-fr-lower-bounds"),
        ),
        ("attribute=age&filter=locale=de&filter=locale=fr", None),
        ("attribute=age&filter=locale=de-fr", None),
        ("attribute=age&filter=locale=DE", None),
        ("prefix=", None),
        ("prefix=é", None),
        ("prefix=old&prefix=depth&prefix=2", None),
        (&format!("prefix={long_value}1"), None),
        (&format!("prefix={long_value}2"), None),
    ];
    let mut names = std::collections::BTreeSet::new();
    for (query, suffix) in cases {
        let response = fixture
            .send_get(&format!("{METRIC_PATH}/export?{query}"))
            .await;
        let header = response.headers()["content-disposition"].to_str().unwrap();
        let name = header.split('"').nth(1).unwrap();
        if let Some(suffix) = suffix {
            assert_eq!(name, format!("usage-7-provisional{suffix}.jsonl"));
        }
        assert!(names.insert(name.to_ascii_lowercase()), "{query}: {name}");
    }
}

#[tokio::test]
async fn filtered_export_has_its_filters_in_each_row() {
    let fixture = Fixture::start().await;
    fixture
        .cluster
        .add_row(EPOCH, 0, &["old", "=\"é;"], (60, 60));
    let path =
        format!("{METRIC_PATH}/export?attribute=age&filter=locale=%3D%22é;&filter=locale=de");
    let expected = "locale=%3D%22%C3%A9%3B&locale=de";
    assert_eq!(
        fixture.get_json::<serde_json::Value>(&path).await["filters"],
        expected
    );
    let text = fixture.get_text(&format!("{path}&format=csv")).await;
    assert!(
        text.contains(",filters\r\n") && text.contains(expected),
        "{text}"
    );
}

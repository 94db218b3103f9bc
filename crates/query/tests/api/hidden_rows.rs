//! Rows that an administrator has hidden.

use asterism_cluster_api::{AdminCommand, Cluster, EpochState};
use asterism_protocol::Mode;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::plaintext::*;

const PATH: &str = "/v1/metrics/usage/hidden-rows";
const ROUTES: [&str; 9] = [
    "values?prefix=a",
    "breakdown?attribute=locale",
    "breakdown?attribute=count",
    "breakdown?attribute=locale&filter=count=secret-child",
    "export",
    "export?labels=true&format=csv",
    "export?depth=3",
    "export?attribute=locale",
    "series?attribute=count&by=locale",
];

#[tokio::test]
async fn hidden_row_and_its_descendants_are_on_no_route() {
    for mode in [Mode::AllValues, Mode::DifferentiallyPrivate] {
        let fixture = Fixture::start().await;
        fixture
            .cluster
            .update_view(|view| view.metrics[0] = view.metrics[0].clone().with_mode(mode).unwrap());
        publish_groups(
            &fixture,
            EPOCH,
            &[
                (60, ["a", "secret", "secret-child"]),
                (90, ["a", "de", "1"]),
            ],
        );
        // The first pass also fills the cache.
        for is_hidden in [false, true, false] {
            let row = is_hidden.then(|| vec!["a".into(), "secret".into()]);
            update_record(&fixture, |record| {
                record.hidden_rows = row.into_iter().collect()
            });
            for route in ROUTES {
                let text = fixture.get_text(&format!("{METRIC_PATH}/{route}")).await;
                assert_eq!(text.contains("secret"), !is_hidden, "{route}: {text}");
            }
            let trend = get_document(&fixture, "trend?prefix=a&value=secret").await;
            assert_eq!(trend["points"][0]["counts"][0].is_null(), is_hidden);
            let page = get_document(&fixture, "values?prefix=a").await;
            assert_eq!(page["parent"]["clients"], 150);
            if is_hidden && mode == Mode::AllValues {
                assert_eq!(page["sealed"]["reports"], 60);
                assert_eq!(page["absence"], "unknown");
            }
        }
    }
}

#[tokio::test]
async fn right_guess_of_a_hidden_row_gets_the_same_response_as_a_wrong_one() {
    let fixture = Fixture::start().await;
    let groups = [
        (60, ["a", "secret", "1"]),
        (90, ["a", "de", "1"]),
        (70, ["secret", "de", "1"]),
    ];
    publish_groups(&fixture, EPOCH, &groups);
    let rows = [&["a", "secret"][..], &["secret"], &["secret", "de"]];
    for hidden_rows in [&rows[..1], &rows[1..2], &rows[..]] {
        update_record(&fixture, |record| {
            let convert_row = |row: &&[&str]| row.iter().map(|&value| value.into()).collect();
            record.hidden_rows = hidden_rows.iter().map(convert_row).collect();
        });
        let routes: &[_] = match hidden_rows[0].len() {
            1 => &[
                "values?prefix=@",
                "values?prefix=@&prefix=de",
                "trend?value=@",
                "series?prefix=@",
            ],
            _ => &[
                "values?prefix=a&prefix=@",
                "values?filter=locale=@",
                "trend?prefix=a&prefix=@&value=1",
                "export?prefix=a&prefix=@&labels=true",
                "series?attribute=count&filter=locale=@",
            ],
        };
        for route in routes {
            let read_response = async |guess| {
                let path = format!("{METRIC_PATH}/{}", route.replace('@', guess));
                fixture.get_text(&path).await.replace(guess, "@")
            };
            assert_eq!(
                read_response("secret").await,
                read_response("wrong").await,
                "{route}"
            );
        }
    }
}

#[tokio::test]
async fn hidden_first_values_count_as_sealed_in_the_totals() {
    let fixture = Fixture::start().await;
    let groups = [
        (200, ["a", "de", "1"]),
        (73, ["b", "de", "1"]),
        (5, ["c", "de", "1"]),
    ];
    publish_groups(&fixture, EPOCH, &groups);
    // These rows span several pages of each shard.
    for index in 0..2000 {
        (fixture.cluster).add_row(EPOCH, index, &[index.to_string()], (0, (index % 2) as u64));
    }
    update_record(&fixture, |record| {
        let values = ["b", "c", "1", "2", "1999", "unpublished"];
        record.hidden_rows = values.map(|value| vec![value.into()]).into();
        record.hidden_rows.insert(vec!["a".into(), "de".into()]);
    });
    let expected = json!({"accepted": 278, "counted": 198, "sealed": 80, "invalid": 0});
    assert_eq!(
        get_document(&fixture, "values").await["metric_reports"],
        expected
    );
    assert_eq!(
        fixture.get_json::<Value>(METRIC_PATH).await["reports"],
        expected
    );

    update_record(&fixture, |record| {
        record.hidden_rows = [vec!["1".into()]].into()
    });
    let reports = &fixture.get_json::<Value>("/v1/epochs/7").await["reports"];
    assert_eq!(
        [&reports["counted"], &reports["sealed"]],
        [5 * 7 - 1, 5 * 2 + 1]
    );
}

#[tokio::test]
async fn row_that_another_node_has_just_hidden_is_not_shown() {
    for (epoch, is_incomplete) in [("7", false), ("current", false), ("7", true)] {
        let fixture = Fixture::start().await;
        let cluster = &fixture.cluster;
        cluster.add_row(EPOCH, 0, &["secret"], (60, 60));
        if is_incomplete {
            cluster.set_epoch_state(EPOCH, EpochState::Closed);
            cluster.mark_incomplete(EPOCH);
        }
        // No rollover is due.
        cluster.update_view(|view| view.settings.schedule.length_s = 1 << 40);
        let old_view = cluster.get_view();
        update_record(&fixture, |record| {
            record.hidden_rows = [vec!["secret".into()]].into()
        });
        *cluster.missed_view.lock() = Some((*cluster.get_view()).clone());
        cluster.update_view(|view| *view = (*old_view).clone());
        let path = format!("/v1/epochs/{epoch}/metrics/usage/values");
        assert!(!fixture.get_text(&path).await.contains("secret"), "{epoch}");
    }
}

#[tokio::test]
async fn only_an_administrator_changes_or_lists_hidden_rows() {
    let fixture = Fixture::start().await;
    update_record(&fixture, |record| {
        record.hidden_rows = [vec!["a".into()]].into()
    });
    let row = json!({"values": ["a"]});
    let send_request = |method, token| {
        fixture
            .build_request(method, PATH)
            .bearer_auth(token)
            .json(&row)
            .send()
    };
    for method in [Method::GET, Method::POST, Method::DELETE] {
        assert_problem(
            send_request(method, READ_TOKEN).await.unwrap(),
            403,
            "admin token",
        )
        .await;
    }
    let list: Value = send_request(Method::GET, ADMIN_TOKEN)
        .await
        .unwrap()
        .json()
        .await
        .unwrap();
    assert_eq!(list, json!({"rows": [row]}));
    for (method, is_hidden) in [(Method::POST, true), (Method::DELETE, false)] {
        assert_eq!(
            send_request(method, ADMIN_TOKEN).await.unwrap().status(),
            204
        );
        let expected = AdminCommand::SetRowHidden {
            metric: "usage".into(),
            values: vec!["a".into()],
            is_hidden,
        };
        assert_eq!(fixture.cluster.commands.lock().pop(), Some(expected));
    }
}

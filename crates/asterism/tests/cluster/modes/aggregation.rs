//! Totals that clients keep for an epoch, from `add` to the labelled results.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::{Client, Clock, HttpTransport, MemoryStore, SystemClock};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::harness::{ClientRelease, TIMEOUT, TestCluster, wait_until_equal};

const METRICS: &str = r#"
[[metric]]
name = "active"
mode = "single_value"
attributes = [{ name = "platform" }]

[[metric]]
name = "searches"
aggregate = "count"
mode = "single_value"
population = "active"
attributes = [{ name = "platform" }, { name = "total" }]
"#;

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_counted_7_and_return_publish_7_for_the_measured_period() {
    let cluster =
        TestCluster::start_with_metric("--epoch-length 15s --grace-period 3s", METRICS).await;
    let config = ClientRelease::build(&cluster).await.config;
    let (schedule, transport) = (
        config.schedule,
        HttpTransport::from_config(&config).unwrap(),
    );
    let open_client = |store: &MemoryStore| {
        Client::open(config.clone(), Arc::new(transport.clone()), store.clone()).unwrap()
    };
    let sleep_until = |unix_ms: u64| {
        sleep(Duration::from_millis(
            unix_ms.saturating_sub(SystemClock.read_unix_ms()),
        ))
    };
    // The clients need a few seconds of their epoch.
    let measured_epoch = schedule.epoch_at(SystemClock.read_unix_ms() + 8000);
    sleep_until(schedule.start_ms(measured_epoch)).await;
    let stores = Vec::from_iter((0..80).map(|_| MemoryStore::default()));
    join_all(stores.iter().map(async |store| {
        let client = open_client(store);
        client.record("active", &["linux"]).unwrap();
        (0..7).for_each(|_| client.add("searches", &["linux"], 1).unwrap());
        timeout(TIMEOUT, client.flush()).await.unwrap();
    }))
    .await;

    // No client runs at the end of the epoch or in its grace period, and 20 never return.
    sleep_until(schedule.close_ms(measured_epoch)).await;
    join_all(stores[..60].iter().map(async |store| {
        let client = open_client(store);
        timeout(TIMEOUT, client.flush()).await.unwrap();
        assert_eq!(client.list_sent()[0].values, ["linux", "7"]);
    }))
    .await;

    let (directory, period) = (
        &cluster.directory,
        config.schedules().format_period(measured_epoch),
    );
    let selection = format!("--metric searches --epoch {period}");
    let export_rows = async || {
        let rows = directory
            .run_command(&format!("export {selection} --depth 2"))
            .await;
        serde_json::from_str(&rows).unwrap_or(Value::Null)
    };
    let expected =
        json!({"values": ["linux", "7"], "clients": 60, "reports": 60, "measured_period": period});
    wait_until_equal("exported row", export_rows, expected).await;
    for prefix in ["", "--prefix linux"] {
        let command = format!("query {selection} {prefix}");
        let page = directory.run_json_command(&command, "--json").await;
        assert_eq!(
            page["measured"]["start_ms"],
            schedule.start_ms(measured_epoch)
        );
        assert_eq!(page["return_rate"]["population_clients"], 80);
        assert_eq!(
            page["return_rate"]["rate"],
            json!({"min": 0.75, "max": 0.75})
        );
    }
    let trend = format!("trend {selection} --prefix linux --value 7 --epoch-count 1");
    let table = directory.run_command(&trend).await;
    assert!(
        table.contains("measured") && table.matches(&period).count() == 2,
        "{table}"
    );
}

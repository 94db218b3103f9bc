//! A replica answers for its named schedules as it does for the default one.

use std::time::Duration;

use asterism_protocol::{NamedSchedule, ScheduleId};
use asterism_randomness::{Clock, SystemClock};

use crate::harness::{TestReplica, create_http_client, create_replicas};

async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(30), poll).await).unwrap();
}

/// Returns running replicas that all have the keys of a named schedule with epochs of `length_s`.
async fn start_replicas<const COUNT: usize>(length_s: u64) -> [TestReplica; COUNT] {
    let (mut replicas, origin_s) = (create_replicas(), SystemClock.read_time().wall_ms / 1000);
    for (index, replica) in replicas.iter_mut().enumerate() {
        replica.config.generates_seeds = index == 0;
        replica.config.named_schedules = vec![NamedSchedule {
            name: "short".into(),
            id: ScheduleId::try_from(1).unwrap(),
            origin_s,
            length_s,
            grace_period_s: 1,
        }];
        replica.start_server();
    }
    for replica in &replicas {
        replica.wait_for_health(200).await;
        wait_until(async || {
            replica
                .send_get("/v1/keys")
                .await
                .text()
                .await
                .unwrap()
                .contains("named_schedules\":[{")
        })
        .await;
    }
    replicas
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_refuses_the_key_of_a_named_schedule_fails_every_health_check() {
    let [mut replica, mut peer] = start_replicas(4).await;
    // Relays send this request.
    let check_for_relay = async |replica: &TestReplica| {
        let request = replica.build_evaluation(u32::MAX.into(), &[0; 32]);
        request.send().await.unwrap().status()
    };
    wait_until(async || check_for_relay(&replica).await == 425).await;
    peer.stop_server().await;
    replica.stop_server().await;
    replica.start_server();
    replica.wait_for_health(503).await;
    wait_until(async || check_for_relay(&replica).await == 503).await;
    let response =
        (create_http_client().get(format!("{}/metrics", replica.get_admin_url()))).send();
    let metrics = response.await.unwrap().text().await.unwrap();
    assert!(metrics.contains("randomness_serving 0"), "{metrics}");
    wait_until(async || replica.send_get("/v1/keys").await.status() == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_does_not_start_without_a_stored_schedule_or_with_its_only_seed_damaged() {
    let [mut replica] = start_replicas(3600).await;
    replica.stop_server().await;
    let schedules = std::mem::take(&mut replica.config.named_schedules);
    let error = replica.fetch_start_error().await;
    assert!(error.contains("named_schedules lacks id 1"), "{error}");
    replica.config.named_schedules = schedules;
    std::fs::write(replica.data_directory.join("schedule-1/ratchet"), [1; 8192]).unwrap();
    let error = replica.fetch_start_error().await;
    assert!(error.contains("damaged"), "{error}");
}

//! Which direct reports are refused while the disks are under pressure.

use std::ops::Range;

use asterism_cluster_api::ScarceResource;
use asterism_protocol::Epoch;

use crate::fixture::{
    Fixture, GRACE_EPOCH, METRICS, Measurement, create_report, encode_batch, wait_until,
};
use crate::mock_cluster::EPOCH;

/// Returns reports that stay sealed. 5,000 of them take over 1 MiB.
pub fn create_singletons(metric_index: usize, epoch: Epoch, numbers: Range<u32>) -> Vec<Vec<u8>> {
    let create_singleton = |number: u32| {
        Measurement::new(metric_index, epoch, [&number.to_string(), "b", "c"]).seal_report(0, 0)
    };
    numbers.map(create_singleton).collect()
}

/// Sets the pressure, and the scarcity that it implies while no epoch drains.
pub fn set_disk_pressure(fixture: &Fixture, pressure_percent: u8) {
    *fixture.cluster.disk_pressure_percent.write() = pressure_percent;
    *fixture.cluster.scarce_resource.write() = match pressure_percent {
        0 => None,
        1..=50 => Some(ScarceResource::DiskSpace),
        _ => Some(ScarceResource::CriticalDiskSpace),
    };
}

/// Sets the sizes of each shard, by metric index.
pub fn set_sealed_sizes(fixture: &Fixture, epoch: Epoch, sizes_mib: &[u64]) {
    let sizes_bytes = sizes_mib.iter().map(|size| size << 20).collect();
    (fixture.cluster.shards.sealed_sizes.lock()).insert(epoch, sizes_bytes);
}

/// Returns the status of one report of each of `flows`, sent together with one that is always accepted.
async fn probe_flows(fixture: &Fixture, flows: &[(Epoch, usize)]) -> Vec<u16> {
    let flows = flows.iter().chain(&[(GRACE_EPOCH, 1)]);
    let reports =
        flows.flat_map(|&(epoch, metric_index)| create_singletons(metric_index, epoch, 0..1));
    let mut statuses = fixture.post_batch(&Vec::from_iter(reports)).await;
    assert_eq!(statuses.pop(), Some(204));
    statuses
}

#[tokio::test]
async fn flood_of_several_metrics_leaves_the_others() {
    let fixture = Fixture::start();
    fixture.update_view(|view| view.metrics.push(METRICS[2].clone()));
    let flows = [(EPOCH, 0), (EPOCH, 1), (EPOCH, 2)];
    wait_until(async || probe_flows(&fixture, &flows).await == [204; 3]).await;
    set_sealed_sizes(&fixture, EPOCH, &[100, 100, 5]);
    for pressure_percent in [5, 90] {
        set_disk_pressure(&fixture, pressure_percent);
        assert_eq!(probe_flows(&fixture, &flows).await, [503, 503, 204]);
    }
}

#[tokio::test]
async fn flood_that_continues_in_the_next_epoch_leaves_its_other_metrics() {
    let fixture = Fixture::start();
    set_sealed_sizes(&fixture, GRACE_EPOCH, &[1000, 0]);
    set_sealed_sizes(&fixture, EPOCH, &[0, 0]);
    set_disk_pressure(&fixture, 5);
    let flows = [(GRACE_EPOCH, 0), (EPOCH, 0), (EPOCH, 1)];
    assert_eq!(probe_flows(&fixture, &flows).await, [503, 204, 204]);
    set_sealed_sizes(&fixture, EPOCH, &[30, 1]);
    set_disk_pressure(&fixture, 55);
    wait_until(async || probe_flows(&fixture, &flows).await == [503, 503, 204]).await;
}

#[tokio::test]
async fn flood_stays_refused_while_another_epoch_drains_or_closes() {
    let fixture = Fixture::start();
    set_sealed_sizes(&fixture, EPOCH, &[100, 2]);
    // The lower reserve of a close ends the scarcity, and leaves the pressure.
    *fixture.cluster.disk_pressure_percent.write() = 5;
    assert_eq!(
        probe_flows(&fixture, &[(EPOCH, 0), (EPOCH, 1)]).await,
        [503, 204]
    );
}

#[tokio::test]
async fn popular_metric_without_sender_tokens_is_not_taken_for_the_flood() {
    let fixture = Fixture::start();
    let reports = Vec::from_iter((0..10_000).map(|client| create_report(EPOCH, client)));
    let request = fixture.client.post(fixture.build_url("/v1/reports/batch"));
    let response = request.body(encode_batch(&reports)).send().await;
    assert_eq!(response.unwrap().status(), 200);
    fixture
        .post_batch(&create_singletons(1, EPOCH, 0..5000))
        .await;
    assert_eq!(fixture.count_accepted_reports(), 15_000);
    set_disk_pressure(&fixture, 5);
    assert_eq!(
        probe_flows(&fixture, &[(EPOCH, 0), (EPOCH, 1)]).await,
        [204, 503]
    );
}

#[tokio::test]
async fn first_batch_after_a_restart_does_not_admit_the_flood() {
    let mut fixture = Fixture::start();
    set_sealed_sizes(&fixture, EPOCH, &[100, 1]);
    set_disk_pressure(&fixture, 5);
    fixture.restart_collector();
    assert_eq!(
        probe_flows(&fixture, &[(EPOCH, 0), (EPOCH, 1)]).await,
        [503, 204]
    );
}

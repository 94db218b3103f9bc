//! The measurements that follow the workload.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind};
use asterism_oprf::{BlindedBatch, PublicKey, format_evaluation_path};
use asterism_protocol::KeysDocument;
use asterism_simulator::Endpoint;
use futures::future::try_join_all;
use reqwest::Method;
use serde::Serialize;
use tokio::time::sleep;

use super::servers::{ServerKind, Servers, sum_cpu_s};
use crate::local_cluster::wait_until_healthy;
use crate::operator_client::OperatorClient;
use crate::setup::layout;

/// One day of a `girasol` client: 25 metrics with 3 layers.
const ELEMENTS_PER_REQUEST: u64 = 75;
const RANDOMNESS_CONNECTION_COUNT: u64 = 4;
const RANDOMNESS_REQUESTS_PER_CONNECTION: u64 = 400;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The time from `recover` until every epoch can be read, and the work of all replicas.
#[derive(Serialize)]
pub struct RebuildCost {
    pub duration_s: f64,
    pub reports_per_cpu_s: f64,
}

/// Returns the randomness service's evaluations per CPU-second, HTTP included.
pub async fn measure_randomness(cluster: &ClusterFile, servers: &Servers) -> Result<f64> {
    let url = &cluster.randomness_urls[0];
    let request = cluster
        .create_client_builder(ListenerKind::Randomness)?
        .build()?
        .get(format!("{url}/v1/keys"));
    let keys: KeysDocument = request.send().await?.error_for_status()?.json().await?;
    let epoch = keys.current_epoch;
    let key_bytes = keys
        .public_keys
        .get(&epoch)
        .context("the current epoch has no public key")?;
    let public_key = PublicKey::from_bytes(&key_bytes.0)?;
    let endpoint = Endpoint::new(
        cluster,
        ListenerKind::Randomness,
        &format!("{url}{}", format_evaluation_path(epoch.number())),
    )?;

    let start_cpu_s = sum_cpu_s(&servers.measure_usage()?.randomness_replicas);
    // The service caches nothing and runs in constant time, so a repeated batch costs the same.
    let connections = (0..RANDOMNESS_CONNECTION_COUNT).map(|_| async {
        let batch = BlindedBatch::new(
            (0..ELEMENTS_PER_REQUEST).map(u64::to_be_bytes),
            &mut rand::rng(),
        )?;
        let response = repeat_request(
            &endpoint,
            batch.request(),
            RANDOMNESS_REQUESTS_PER_CONNECTION,
        )
        .await?;
        anyhow::Ok(batch.finalize(&public_key, &response)?)
    });
    try_join_all(connections)
        .await
        .context("the randomness measurement failed")?;
    let cpu_s = sum_cpu_s(&servers.measure_usage()?.randomness_replicas) - start_cpu_s;
    let request_count = RANDOMNESS_CONNECTION_COUNT * RANDOMNESS_REQUESTS_PER_CONNECTION;
    Ok((request_count * ELEMENTS_PER_REQUEST) as f64 / cpu_s)
}

/// Returns the percentage of one core that each node uses without traffic.
pub async fn measure_idle_cpu(servers: &Servers, duration_s: u32) -> Result<Vec<f64>> {
    let (start_usage, start_time) = (servers.measure_usage()?, Instant::now());
    sleep(Duration::from_secs(duration_s.into())).await;
    let nodes = servers
        .measure_usage()?
        .nodes
        .into_iter()
        .zip(start_usage.nodes);
    let elapsed_s = start_time.elapsed().as_secs_f64();
    Ok(nodes
        .map(|(end, start)| 100.0 * (end.cpu_s - start.cpu_s) / elapsed_s)
        .collect())
}

/// Kills all nodes, and returns the seconds from their restart until all are healthy.
pub async fn measure_restart(cluster: &ClusterFile, servers: &Servers) -> Result<f64> {
    let node_count = servers.measure_usage()?.nodes.len();
    (0..node_count).try_for_each(|index| servers.kill_server(ServerKind::Node, index))?;
    let start_time = Instant::now();
    servers.start_stopped_servers()?;
    wait_until_healthy(cluster).await?;
    Ok(start_time.elapsed().as_secs_f64())
}

/// Deletes the shards of every node, and rebuilds them from the report log.
pub async fn measure_rebuild(
    directory: &Path,
    cluster: &ClusterFile,
    servers: &Servers,
    report_count: u64,
) -> Result<RebuildCost> {
    let node_directories = layout::list_node_directories(directory)?;
    for (index, node_directory) in node_directories.iter().enumerate() {
        servers.kill_server(ServerKind::Node, index)?;
        let path = node_directory.join("data/epochs");
        // A node with only a collector has no shard.
        if path.exists() {
            std::fs::remove_dir_all(&path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    servers.start_stopped_servers()?;
    let (client, deadline) = (
        OperatorClient::new(cluster.clone())?,
        Instant::now() + START_TIMEOUT,
    );
    while !(client.get_status().await)
        .is_ok_and(|status| status.nodes.iter().all(|node| node.is_up))
    {
        ensure!(
            Instant::now() < deadline,
            "the nodes are not up {START_TIMEOUT:?} after their restart"
        );
        sleep(STATUS_POLL_INTERVAL).await;
    }
    let (start_cpu_s, start_time) = (sum_cpu_s(&servers.measure_usage()?.nodes), Instant::now());
    let request = serde_json::json!({ "lost_nodes": [] });
    client
        .send_json(Method::POST, "/v1/recover", &request)
        .await?;
    loop {
        let status = client.get_status().await?;
        ensure!(
            status.epochs.iter().all(|epoch| !epoch.is_incomplete),
            "an epoch is incomplete, so the report log lacks some of its reports"
        );
        if status
            .epochs
            .iter()
            .all(|epoch| epoch.rebuild_percent.is_none())
        {
            break;
        }
        sleep(STATUS_POLL_INTERVAL).await;
    }
    let duration_s = start_time.elapsed().as_secs_f64();
    super::wait_for_followers(cluster).await?;
    let cpu_s = sum_cpu_s(&servers.measure_usage()?.nodes) - start_cpu_s;
    Ok(RebuildCost {
        duration_s,
        reports_per_cpu_s: report_count as f64 / cpu_s,
    })
}

/// Sends `body` `request_count` times on one connection, and returns the last response body.
async fn repeat_request(endpoint: &Endpoint, body: &[u8], request_count: u64) -> Result<Vec<u8>> {
    let mut connection = endpoint.connect().await?;
    let mut response_body = Vec::new();
    for _ in 0..request_count {
        let response = connection.post_body(endpoint, body).await?;
        ensure!(
            response.status == 200,
            "the status is {}, expected 200",
            response.status
        );
        response_body = response.body;
    }
    Ok(response_body)
}

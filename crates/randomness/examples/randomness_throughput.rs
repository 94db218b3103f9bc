//! Evaluations per CPU-second of one replica over loopback HTTP. Every response is verified.
//!
//! `cargo run --release -p asterism-randomness --example randomness_throughput -- [BATCH_SIZE]`

use std::sync::Arc;

use asterism_http::{Listener, ListenerConfig};
use asterism_oprf::{BlindedBatch, PublicKey, format_evaluation_path};
use asterism_protocol::{EpochSchedule, KeysDocument};
use asterism_randomness::{
    RandomnessConfig, RateLimitConfig, ReplicaPaths, Seeding, Server, SystemClock,
    initialize_replicas,
};
use cpu_time::{ProcessTime, ThreadTime};
use futures::{StreamExt, TryStreamExt};

/// The allocator of the server binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONCURRENT_REQUESTS: usize = 32;
const EVALUATION_COUNT: usize = 60_000;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    asterism_lanes::check_backend()?;
    let batch_size: usize = std::env::args()
        .nth(1)
        .map_or(Ok(75), |text| text.parse())?;
    let directory = tempfile::tempdir()?;
    let address = ListenerConfig::new("127.0.0.1:0");
    let mut config =
        RandomnessConfig::new(address.clone(), address.clone(), EpochSchedule::default());
    config.rate_limit = RateLimitConfig::unlimited();
    config.resolve_paths(directory.path());
    let paths = [ReplicaPaths {
        data_directory: directory.path().join("data"),
        secret_path: config.secret_path.clone(),
    }];
    initialize_replicas(&paths, &config.epochs, Seeding::AtInitialization)?;
    let server = Server {
        config,
        listener: Listener::bind(&address)?,
        admin_listener: Listener::bind(&address)?,
        clock: Arc::new(SystemClock),
    };
    let url = server.listener.url();
    let server_runtime = tokio::runtime::Runtime::new()?;
    server_runtime.spawn(async move {
        server
            .run(
                &paths[0].data_directory,
                Default::default(),
                Default::default(),
            )
            .await
    });

    // The clients run on this thread only, so the CPU time of all other threads is the server's.
    let client_runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .pool_max_idle_per_host(0)
        .build()?;
    let keys: KeysDocument = client_runtime.block_on(async {
        client
            .get(format!("{url}/v1/keys"))
            .send()
            .await?
            .json()
            .await
    })?;
    let url = url + &format_evaluation_path(keys.current_epoch.number());
    // Blinding and verifying cost more than evaluating. Within the run they would leave the server
    // idle between requests.
    let create_batch = |_| {
        let inputs = rand::random_iter::<[u8; 60]>().take(batch_size);
        BlindedBatch::new(inputs, &mut rand::rng())
    };
    let batches = (0..EVALUATION_COUNT.div_ceil(batch_size)).map(create_batch);
    let batches = batches.collect::<std::result::Result<Vec<_>, _>>()?;

    let (process_start, thread_start) = (ProcessTime::now(), ThreadTime::now());
    // Each request has a new connection, as those of real clients do.
    let requests = futures::stream::iter(&batches).map(async |batch| {
        let response = client
            .post(&url)
            .body(batch.request().to_vec())
            .send()
            .await?;
        response.error_for_status()?.bytes().await
    });
    let responses: Vec<_> =
        client_runtime.block_on(requests.buffered(CONCURRENT_REQUESTS).try_collect())?;
    let server_cpu_s = (process_start.elapsed() - thread_start.elapsed()).as_secs_f64();

    let public_key = PublicKey::from_bytes(&keys.public_keys[&keys.current_epoch].0)?;
    let mut evaluation_count = 0;
    for (batch, response) in batches.into_iter().zip(&responses) {
        evaluation_count += batch.finalize(&public_key, response)?.len();
    }
    println!(
        "{evaluation_count} evaluations, {batch_size} per request, {server_cpu_s:.2} s of server CPU"
    );
    // After a disagreement this is the library.
    let backend = asterism_lanes::get_backend();
    let rate = evaluation_count as f64 / server_cpu_s;
    println!("{rate:.0} evaluations per CPU-second with the backend {backend}");
    Ok(())
}

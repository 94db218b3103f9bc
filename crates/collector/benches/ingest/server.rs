//! The measured process.

use std::time::Duration;

use anyhow::Result;
use asterism_cluster_api::IntakeOutcome;
use asterism_collector::{CollectorConfig, generate_ohttp_key_file, start_collector};
use asterism_http::ListenerConfig;
use asterism_protocol::Epoch;
use asterism_shard::{KeyFeedPage, ShardId, ShardQuery, ShardResponse};
use bytes::Bytes;
use tokio_util::sync::CancellationToken;

use crate::echo::serve_echo;
use crate::mock_cluster::{EPOCH, MockCluster, Shards};
use crate::{Options, workload};

pub const SUBMITTER_TOKEN: &str = "submitter-0123456789abcdef";

/// Prints the server's address, then its CPU time for each line of input, until the input ends.
#[tokio::main]
pub async fn run_server(options: &Options) -> Result<()> {
    let (address, _token_file) = if options.echo {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        tokio::spawn(serve_echo(listener));
        (address, None)
    } else {
        let key_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&key_file, generate_ohttp_key_file())?;
        let token_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&token_file, SUBMITTER_TOKEN)?;
        let config = CollectorConfig {
            submitter_tokens_path: token_file.path().to_owned(),
            listener: ListenerConfig::new("127.0.0.1:0"),
            ohttp_key_path: Some(key_file.path().to_owned()),
            ..CollectorConfig::default()
        };
        let cluster = MockCluster::new(
            DiscardingShards(workload::generate_key_pages()),
            1,
            workload::METRICS.clone(),
        );
        let collector = start_collector(
            config,
            cluster,
            std::sync::Arc::new(asterism_storage::MemoryDisk::new(0)),
            &mut Default::default(),
            CancellationToken::new(),
        )?;
        // The key feed fills the cache meanwhile.
        tokio::time::sleep(Duration::from_secs(1)).await;
        (collector.local_address(), Some(token_file))
    };
    println!("{address}");
    for _ in std::io::stdin().lines().map_while(Result::ok) {
        println!(
            "{}",
            cpu_time::ProcessTime::now().as_duration().as_secs_f64()
        );
    }
    Ok(())
}

struct DiscardingShards(Vec<KeyFeedPage>);

impl Shards for DiscardingShards {
    async fn commit_intake(&self, _: Epoch, _: u32, _: Bytes) -> IntakeOutcome {
        tokio::time::sleep(Duration::from_millis(2)).await;
        IntakeOutcome::Accepted
    }

    fn read_shard(&self, epoch: Epoch, _: ShardId, query: ShardQuery) -> Option<ShardResponse> {
        let (EPOCH, ShardQuery::KeyFeed { cursor, .. }) = (epoch, query) else {
            return None;
        };
        Some(ShardResponse::KeyFeed(
            self.0.get(cursor as usize).cloned().unwrap_or_default(),
        ))
    }
}

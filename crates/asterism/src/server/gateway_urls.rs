//! Reads `relay.gateway_urls` and `relay.mixing.peer_urls` again, so that a running relay uses an added
//! node, and stops using a removed node or relay.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use asterism_relay::{GatewayList, PeerList};

use crate::config::Config;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Applies the lists in the configuration at `path` after each change, until the process ends.
pub fn follow_gateway_urls(path: PathBuf, gateways: GatewayList, peers: PeerList) -> Result<()> {
    // The content of a pipe can be read only once.
    if !path.is_file() {
        return Ok(());
    }
    let follow_file = move || {
        let mut previous_content = None;
        loop {
            let content = Some(std::fs::read(&path).ok());
            if content != previous_content
                && let Err(error) = apply_file(&path, &gateways, &peers)
            {
                tracing::error!("{error:#}; the relay keeps its previous URLs");
            }
            previous_content = content;
            std::thread::sleep(RELOAD_INTERVAL);
        }
    };
    let builder = std::thread::Builder::new().name("config".into());
    (builder.spawn(follow_file).map(drop)).context("cannot start the thread that reads config.toml")
}

fn apply_file(path: &Path, gateways: &GatewayList, peers: &PeerList) -> Result<()> {
    let relay = Config::load(path)?.relay;
    let relay = relay.with_context(|| format!("{} has no [relay]", path.display()))?;
    gateways.set_urls(&relay.gateway_urls)?;
    Ok((relay.mixing.iter()).try_for_each(|mixing| peers.retain_peers(mixing))?)
}

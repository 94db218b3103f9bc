//! The names in a cluster directory.
//!
//! ```text
//! cluster.json              URLs, CA certificates and the admin and submitter tokens
//! authority.pem             the cluster's CA with its private key
//! next-*authority.pem       a party's new CA, from `add-authority` until `renew`
//! recovery-key.json         opens the epochs' keys in the report log
//! node-N/                   everything that node N needs on its machine
//! report-log/               the report log of a cluster on one machine
//! gateways.json             what relays need from the cluster, with the relay token
//! randomness.json           the public description of the randomness service
//! randomness-authority.pem  the randomness operator's CA with its private key
//! randomness-N/             everything that replica N needs on its machine
//! relays.json               the public description of the relays
//! relay-authority.pem       the relay operator's CA with its private key
//! relay-N/                  everything that relay N needs on its machine
//! submit/                   the state of the clients of `submit`
//! submit.marker             shows that `submit/` has existed
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_cluster_api::NodeId;

pub const AUTHORITY_FILE: &str = "authority.pem";
pub const NEXT_AUTHORITY_PREFIX: &str = "next-";
pub const RECOVERY_KEY_FILE: &str = "recovery-key.json";
pub const RANDOMNESS_AUTHORITY_FILE: &str = "randomness-authority.pem";
pub const RANDOMNESS_SERVICE_FILE: &str = "randomness.json";
pub const RELAY_AUTHORITY_FILE: &str = "relay-authority.pem";
pub const RELAY_SERVICE_FILE: &str = "relays.json";
pub const GATEWAYS_FILE: &str = "gateways.json";
pub const REPORT_LOG_DIRECTORY: &str = "report-log";
pub const SUBMIT_DIRECTORY: &str = "submit";

pub const CONFIG_FILE: &str = "config.toml";
/// Holds a node's `Member` until `node add` has registered it and recorded its URLs.
pub const PENDING_MEMBER_FILE: &str = "pending-member.json";
pub const LOG_FILE: &str = "serve.log";
/// A certificate and its private key share one file, so that one rename replaces both.
pub const IDENTITY_FILE: &str = "identity.pem";
pub const CA_FILE: &str = "ca.pem";
pub const RANDOMNESS_CA_FILE: &str = "randomness-ca.pem";
pub const RELAY_CA_FILE: &str = "relay-ca.pem";
pub const FORWARDING_FILE: &str = "forwarding.json";
pub const REPLICA_SECRET_FILE: &str = "replica.key";
pub const SIGNING_KEY_FILE: &str = "signing-key.toml";
pub const PEER_TOKENS_FILE: &str = "peer.tokens";
pub const REPORT_LOG_CREDENTIALS_FILE: &str = "report-log-credentials.toml";
pub const OHTTP_KEY_FILE: &str = "ohttp-key.toml";
pub const ADMIN_TOKENS_FILE: &str = "admin.tokens";
pub const READ_TOKENS_FILE: &str = "read.tokens";
pub const SUBMITTER_TOKENS_FILE: &str = "submitter.tokens";
pub const RELAY_TOKENS_FILE: &str = "relay.tokens";

const NODE_PREFIX: &str = "node-";
const RELAY_PREFIX: &str = "relay-";
const REPLICA_PREFIX: &str = "randomness-";

pub fn get_node_directory(directory: &Path, node_id: NodeId) -> PathBuf {
    directory.join(format!("{NODE_PREFIX}{node_id}"))
}

pub fn get_replica_directory(directory: &Path, replica_number: usize) -> PathBuf {
    directory.join(format!("{REPLICA_PREFIX}{replica_number}"))
}

pub fn get_relay_directory(directory: &Path, relay_number: usize) -> PathBuf {
    directory.join(format!("{RELAY_PREFIX}{relay_number}"))
}

/// Returns the directories of the relays that have a configuration.
pub fn list_relay_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    list_process_directories(directory, RELAY_PREFIX)
}

/// Returns the directories of the nodes that have a configuration, by ascending number.
pub fn list_node_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    list_process_directories(directory, NODE_PREFIX)
}

/// Like [`list_node_directories`], but fails if there is none.
pub fn find_node_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    let directories = list_node_directories(directory)?;
    ensure!(
        !directories.is_empty(),
        "{} has no node-N directory",
        directory.display()
    );
    Ok(directories)
}

/// Returns the directories of the randomness replicas that have a configuration.
pub fn list_replica_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    list_process_directories(directory, REPLICA_PREFIX)
}

fn list_process_directories(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let parse_number = |path: &PathBuf| -> Option<u16> {
        path.file_name()?
            .to_str()?
            .strip_prefix(prefix)?
            .parse()
            .ok()
    };
    let mut paths = directory
        .read_dir()
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.path()))
                .collect::<Result<Vec<_>, _>>()
        })
        .with_context(|| format!("cannot read the directory {}", directory.display()))?;
    paths.retain(|path| parse_number(path).is_some() && path.join(CONFIG_FILE).exists());
    paths.sort_by_key(parse_number);
    Ok(paths)
}

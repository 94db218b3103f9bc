//! The `[operator]` section of a node's configuration.

use std::path::{Path, PathBuf};

use asterism_http::ListenerConfig;
use asterism_s3::S3Config;
use serde::{Deserialize, Serialize};

use crate::{ExportFormat, ProxyConfig};

/// The default of [`OperatorConfig::limited_tokens_path`].
pub const LIMITED_TOKENS_FILE: &str = "limited.tokens";

/// Settings of the operator listener.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    /// The address, and the TLS files that any address but loopback requires.
    pub listener: ListenerConfig,
    /// File of tokens, one per line, that permit every request.
    pub admin_tokens_path: PathBuf,
    /// File of tokens, one per line, that permit reads.
    pub read_tokens_path: Option<PathBuf>,
    /// File of read tokens that are limited to some metrics or to closed epochs. It may be absent.
    #[serde(default = "get_default_limited_tokens_path")]
    pub limited_tokens_path: PathBuf,
    /// Memory for cached value lists, and the limit on the size of one.
    #[serde(default = "get_default_cache_mib")]
    pub cache_mib: usize,
    /// How many closed epochs keep their results. `None` keeps all.
    pub retention_epochs: Option<u32>,
    /// Lets `retention_epochs` delete results although this node has no `archive`.
    #[serde(default)]
    pub allow_unarchived_expiry: bool,
    /// Where closed epochs are copied.
    pub archive: Option<ArchiveConfig>,
    /// The proxy that may sign users on.
    pub proxy: Option<ProxyConfig>,
}

impl OperatorConfig {
    /// Returns the default settings.
    pub fn new(listener: ListenerConfig, admin_tokens_path: PathBuf) -> Self {
        Self {
            listener,
            admin_tokens_path,
            read_tokens_path: None,
            limited_tokens_path: get_default_limited_tokens_path(),
            cache_mib: get_default_cache_mib(),
            retention_epochs: None,
            allow_unarchived_expiry: false,
            archive: None,
            proxy: None,
        }
    }

    /// Interprets every relative path as relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        let mut paths = vec![&mut self.admin_tokens_path, &mut self.limited_tokens_path];
        paths.extend(&mut self.read_tokens_path);
        paths.extend(self.proxy.as_mut().map(|proxy| &mut proxy.tokens_path));
        paths.extend(self.listener.paths_mut());
        if let Some(archive) = &mut self.archive {
            paths.extend(&mut archive.directory);
            paths.extend(archive.s3.as_mut().map(|s3| &mut s3.credentials_path));
        }
        for path in paths {
            *path = base_directory.join(&path);
        }
    }
}

/// The destination of closed epochs. Exactly one of `directory` and `s3` must be set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// The format of the files.
    #[serde(default = "get_default_archive_format")]
    pub format: ExportFormat,
    /// A directory, which a node creates if it is absent at the node's first use of that path.
    pub directory: Option<PathBuf>,
    /// An S3-compatible store.
    pub s3: Option<S3Config>,
    /// Where the node records that it has used `directory`. The server sets it, and no file does.
    #[serde(skip)]
    pub node_data_directory: Option<PathBuf>,
}

fn get_default_limited_tokens_path() -> PathBuf {
    LIMITED_TOKENS_FILE.into()
}

fn get_default_cache_mib() -> usize {
    512
}

fn get_default_archive_format() -> ExportFormat {
    ExportFormat::Parquet
}

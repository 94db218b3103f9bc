//! `config.toml`: the settings of one process. `docs/configuration.md` lists every key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_cluster_api::{ClusterConfig, NodeId};
use asterism_collector::CollectorConfig;
use asterism_http::ListenerConfig;
use asterism_query::OperatorConfig;
use asterism_randomness::RandomnessConfig;
use asterism_relay::RelayConfig;
use asterism_report_log::ReportLogConfig;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::input::{parse_toml, read_toml};
use crate::terminal::format_list;

/// The settings of one process. Exactly one of `node`, `randomness` and `relay` is present.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The file that [`Self::load`] has read.
    #[serde(skip)]
    pub path: PathBuf,
    pub data_directory: PathBuf,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_unerasable_storage: bool,
    pub log: LogConfig,
    pub node: Option<NodeConfig>,
    pub cluster: Option<ClusterConfig>,
    pub report_log: Option<ReportLogConfig>,
    pub collector: Option<CollectorConfig>,
    pub operator: Option<OperatorConfig>,
    pub randomness: Option<RandomnessConfig>,
    pub relay: Option<RelayConfig>,
}

/// The identity of a node among its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    pub listen_address: String,
    pub ca_certificate_path: PathBuf,
    pub certificate_path: PathBuf,
    pub private_key_path: PathBuf,
}

/// What the process writes to standard error.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// Text on a terminal, otherwise JSON.
    #[default]
    Auto,
    Text,
    Json,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            path: PathBuf::new(),
            data_directory: "data".into(),
            allow_unerasable_storage: false,
            log: LogConfig::default(),
            node: None,
            cluster: None,
            report_log: None,
            collector: None,
            operator: None,
            randomness: None,
            relay: None,
        }
    }
}

impl Config {
    /// Reads and validates `path`, and interprets the paths in it as relative to its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        config
            .validate_sections()
            .with_context(|| format!("{} is invalid", path.display()))?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        if let Some(archive) = (config.operator.as_mut()).and_then(|own| own.archive.as_mut()) {
            archive.node_data_directory = Some(config.data_directory.clone());
        }
        config.path = path.into();
        Ok(config)
    }

    /// Returns a copy with `assignments`, which are TOML lines such as
    /// `cluster.memory_budget_mib=512`. Only their combination must be valid.
    pub fn with_assignments(&self, assignments: &[String]) -> Result<Self> {
        let mut table = Table::try_from(self)?;
        for assignment in assignments {
            merge_tables(&mut table, parse_toml(assignment)?);
        }
        let config: Self = parse_toml(&table.to_string())?;
        ensure!(
            config.data_directory == self.data_directory
                && config.node.is_none()
                && config.randomness.is_none()
                && config.relay.is_none(),
            "expected a key of [log], [cluster], [report_log], [collector] or [operator]"
        );
        Ok(config)
    }

    /// Returns every HTTP listener of the process.
    pub fn list_listeners(&self) -> impl Iterator<Item = &ListenerConfig> {
        let mut listeners = Vec::new();
        listeners.extend(self.collector.iter().map(|collector| &collector.listener));
        listeners.extend(self.operator.iter().map(|operator| &operator.listener));
        if let Some(randomness) = &self.randomness {
            listeners.extend([&randomness.listener, &randomness.admin_listener]);
        }
        if let Some(relay) = &self.relay {
            listeners.push(&relay.listener);
            listeners.extend(&relay.metrics_listener);
            listeners.extend(relay.mixing.iter().map(|mixing| &mixing.peer_listener));
        }
        listeners.into_iter()
    }

    fn validate_sections(&self) -> Result<()> {
        let roles = [
            self.node.as_ref().map(|_| "[node]"),
            self.randomness.as_ref().map(|_| "[randomness]"),
            self.relay.as_ref().map(|_| "[relay]"),
        ];
        let roles: Vec<_> = roles.into_iter().flatten().collect();
        match roles.len() {
            0 => bail!("expected one of the sections [node], [randomness] and [relay]"),
            1 => {}
            _ => bail!(
                "the sections {} belong to separate parties and need separate processes",
                format_list(roles)
            ),
        }
        for (section, is_present) in [
            ("cluster", self.cluster.is_some()),
            ("report_log", self.report_log.is_some()),
            ("collector", self.collector.is_some()),
            ("operator", self.operator.is_some()),
        ] {
            ensure!(
                !is_present || self.node.is_some(),
                "the section [{section}] requires the section [node]"
            );
        }
        if let Some(node) = &self.node {
            ensure!(node.id.0 > 0, "node.id is 0, expected at least 1");
        }
        let recovery_key = (self.cluster.as_ref()).and_then(|cluster| cluster.recovery_public_key);
        ensure!(
            self.report_log.is_none() || recovery_key.is_some(),
            "the section [report_log] requires cluster.recovery_public_key; `asterism report-log set` writes both"
        );
        if let Some(cluster) = &self.cluster {
            ensure!(
                cluster.memory_budget_mib > 0,
                "cluster.memory_budget_mib is 0, expected at least 1"
            );
            ensure!(
                cluster.transfer_rate_mib_per_s > 0,
                "cluster.transfer_rate_mib_per_s is 0, expected at least 1"
            );
        }
        Ok(())
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let mut paths = vec![&mut self.data_directory];
        if let Some(node) = &mut self.node {
            paths.extend([
                &mut node.ca_certificate_path,
                &mut node.certificate_path,
                &mut node.private_key_path,
            ]);
        }
        if let Some(collector) = &mut self.collector {
            paths.extend(&mut collector.randomness_ca_certificate_path);
            paths.extend(&mut collector.ohttp_key_path);
            paths.extend([
                &mut collector.signing_key_path,
                &mut collector.submitter_tokens_path,
                &mut collector.relay_tokens_path,
            ]);
            paths.extend(collector.listener.paths_mut());
        }
        for path in paths {
            *path = base_directory.join(&path);
        }
        if let Some(operator) = &mut self.operator {
            operator.resolve_paths(base_directory);
        }
        if let Some(report_log) = &mut self.report_log {
            report_log.resolve_paths(base_directory);
        }
        if let Some(randomness) = &mut self.randomness {
            randomness.resolve_paths(base_directory);
        }
        if let Some(relay) = &mut self.relay {
            relay.resolve_paths(base_directory);
        }
    }
}

fn merge_tables(destination: &mut Table, source: Table) {
    for (key, value) in source {
        match (destination.get_mut(&key), value) {
            (Some(Value::Table(existing)), Value::Table(table)) => merge_tables(existing, table),
            (_, value) => drop(destination.insert(key, value)),
        }
    }
}

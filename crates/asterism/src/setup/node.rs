//! The directory of one node.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use asterism_cluster_api::{ClusterConfig, Member, NodeId};
use asterism_collector::{CollectorConfig, generate_ohttp_key_file, generate_signing_key_file};
use asterism_deployment::ClusterFile;
use asterism_http::ListenerConfig;
use asterism_query::OperatorConfig;
use asterism_transport::format_node_name;
use clap::ValueEnum;

use super::authority::{Authority, DEFAULT_VALIDITY};
use super::tokens::generate_token;
use super::{Endpoint, LogLocation, Party, layout};
use crate::config::{Config, NodeConfig};
use crate::files::{create_private_directory, read_file, write_private_file};
use crate::input::read_toml;

pub(super) const OPERATOR_PORT_OFFSET: i16 = 1;
const PEER_PORT_OFFSET: i16 = 2;
const SHARED_FILES: [&str; 8] = [
    layout::CA_FILE,
    layout::RANDOMNESS_CA_FILE,
    layout::OHTTP_KEY_FILE,
    layout::SIGNING_KEY_FILE,
    layout::ADMIN_TOKENS_FILE,
    layout::READ_TOKENS_FILE,
    layout::SUBMITTER_TOKENS_FILE,
    layout::RELAY_TOKENS_FILE,
];

/// The work of a node. Every node also has an operator listener.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum NodeRole {
    /// Accepts reports and holds replicas.
    Both,
    /// Accepts reports.
    Collector,
    /// Holds replicas.
    Storage,
}

/// What distinguishes one node from the others.
pub struct NodePlan {
    pub id: NodeId,
    pub role: NodeRole,
    pub zone: String,
    /// The collector's endpoint. The operator and peer ports follow it.
    pub endpoint: Endpoint,
}

impl NodePlan {
    /// The inverse of [`Self::to_member`]. A storage node is assumed to have a collector.
    pub fn from_member(member: &Member) -> Option<Self> {
        Some(Self {
            id: member.id,
            role: if member.is_storage {
                NodeRole::Both
            } else {
                NodeRole::Collector
            },
            zone: member.zone.clone(),
            endpoint: Endpoint::parse(&member.peer_address)?.with_port_offset(-PEER_PORT_OFFSET),
        })
    }

    pub fn to_member(&self) -> Member {
        Member {
            id: self.id,
            peer_address: self
                .endpoint
                .with_port_offset(PEER_PORT_OFFSET)
                .format_address(),
            zone: self.zone.clone(),
            is_storage: self.role != NodeRole::Collector,
        }
    }

    pub fn add_urls(&self, cluster: &mut ClusterFile) {
        let add_url = |urls: &mut Vec<String>, port_offset| {
            let url = self.endpoint.with_port_offset(port_offset).format_url();
            if !urls.contains(&url) {
                urls.push(url);
            }
        };
        if self.role != NodeRole::Storage {
            add_url(&mut cluster.collector_urls, 0);
        }
        add_url(&mut cluster.operator_urls, OPERATOR_PORT_OFFSET);
    }
}

/// The settings and files that all nodes of a cluster share.
pub struct NodeTemplate {
    config: Config,
    files: Vec<(PathBuf, String)>,
    authority: Authority,
}

/// Iterates over the names of the files that an added node with `config` needs.
fn list_shared_files(config: &Config) -> impl Iterator<Item = &Path> {
    let operator_paths = config.operator.iter().flat_map(|operator| {
        let s3 = (operator.archive.as_ref()).and_then(|archive| archive.s3.as_ref());
        let credentials_path = s3.map(|s3| s3.credentials_path.as_path());
        let proxy_path = operator.proxy.as_ref().map(|proxy| &*proxy.tokens_path);
        (credentials_path.into_iter().chain(proxy_path))
            .chain([&*operator.admin_tokens_path, &*operator.limited_tokens_path])
            .chain(operator.read_tokens_path.as_deref())
    });
    let collector_paths = config.collector.iter().flat_map(|collector| {
        let optional_paths = [
            &collector.ohttp_key_path,
            &collector.randomness_ca_certificate_path,
        ];
        [
            &collector.signing_key_path,
            &collector.submitter_tokens_path,
            &collector.relay_tokens_path,
        ]
        .into_iter()
        .chain(optional_paths.into_iter().flatten())
        .map(PathBuf::as_path)
    });
    // A path with a directory is the operator's to provide.
    let log_buckets = config.report_log.iter().flat_map(|log| &log.s3);
    let configured_names = (operator_paths.chain(collector_paths))
        .chain(log_buckets.map(|s3| &*s3.credentials_path))
        .filter(|path| path.parent() == Some(Path::new("")));
    SHARED_FILES
        .into_iter()
        .map(Path::new)
        .chain(configured_names.filter(|name| !SHARED_FILES.map(Path::new).contains(name)))
}

impl NodeTemplate {
    /// Returns the default settings with `assignments` applied, and new secrets.
    pub fn generate(
        cluster: &ClusterFile,
        authority: Authority,
        is_loopback: bool,
        log_location: &LogLocation,
        assignments: &[String],
    ) -> Result<Self> {
        let randomness_ca = cluster.randomness_ca_certificate.as_ref();
        let defaults = Config {
            cluster: Some(ClusterConfig::default()),
            report_log: Some(log_location.to_config()),
            collector: Some(CollectorConfig {
                randomness_urls: cluster.randomness_urls.clone(),
                randomness_ca_certificate_path: randomness_ca
                    .map(|_| layout::RANDOMNESS_CA_FILE.into()),
                ohttp_key_path: Some(layout::OHTTP_KEY_FILE.into()),
                signing_key_path: layout::SIGNING_KEY_FILE.into(),
                submitter_tokens_path: layout::SUBMITTER_TOKENS_FILE.into(),
                relay_tokens_path: layout::RELAY_TOKENS_FILE.into(),
                require_sender_token: Some(!is_loopback),
                ..CollectorConfig::default()
            }),
            operator: Some(OperatorConfig {
                read_tokens_path: Some(layout::READ_TOKENS_FILE.into()),
                ..OperatorConfig::new(ListenerConfig::new(""), layout::ADMIN_TOKENS_FILE.into())
            }),
            ..Config::default()
        };
        let config = defaults
            .with_assignments(assignments)
            .context("--set is invalid")?;
        let mut files = vec![
            (layout::CA_FILE, authority.certificate_pem().to_owned()),
            (
                layout::OHTTP_KEY_FILE,
                generate_ohttp_key_file().to_string(),
            ),
            (
                layout::ADMIN_TOKENS_FILE,
                cluster.operator_token.clone() + "\n",
            ),
            (
                layout::SIGNING_KEY_FILE,
                generate_signing_key_file().to_string(),
            ),
            (layout::READ_TOKENS_FILE, generate_token() + "\n"),
            (layout::RELAY_TOKENS_FILE, generate_token() + "\n"),
        ];
        let submitter_token = cluster.submitter_token.clone();
        files.extend(submitter_token.map(|token| (layout::SUBMITTER_TOKENS_FILE, token + "\n")));
        let credentials = log_location.read_credentials()?;
        files.extend(credentials.map(|text| (layout::REPORT_LOG_CREDENTIALS_FILE, text)));
        files.extend(randomness_ca.map(|pem| (layout::RANDOMNESS_CA_FILE, pem.clone())));
        Ok(Self {
            config,
            files: Vec::from_iter(files.into_iter().map(|(name, text)| (name.into(), text))),
            authority,
        })
    }

    /// Takes the settings and files of the first node in `directory` that has a collector.
    pub fn load(directory: &Path) -> Result<Self> {
        let authority = Party::Cluster.load_issuing_authority(directory)?;
        for node_directory in layout::list_node_directories(directory)? {
            let config: Config = read_toml(&node_directory.join(layout::CONFIG_FILE))?;
            if config.collector.is_some() {
                let names =
                    list_shared_files(&config).filter(|name| node_directory.join(name).exists());
                let files = names
                    .map(|name| Ok((name.to_owned(), read_file(&node_directory.join(name))?)))
                    .collect::<Result<_>>()?;
                return Ok(Self {
                    config,
                    files,
                    authority,
                });
            }
        }
        anyhow::bail!(
            "{} has no node-N/config.toml with a [collector] section to copy",
            directory.display()
        )
    }

    /// Writes `node-N` in `directory`, and returns the path of its data directory.
    pub fn write_node(
        &self,
        directory: &Path,
        plan: &NodePlan,
        members: &[Member],
    ) -> Result<PathBuf> {
        let node_directory = layout::get_node_directory(directory, plan.id);
        create_private_directory(&node_directory)?;
        for (name, contents) in &self.files {
            write_private_file(&node_directory.join(name), contents)?;
        }
        let names = [format_node_name(plan.id.0), plan.endpoint.host.to_string()];
        self.authority.issue_identity(
            &node_directory.join(layout::IDENTITY_FILE),
            &names,
            DEFAULT_VALIDITY,
        )?;
        let config = self.build_config(plan, members);
        write_private_file(
            &node_directory.join(layout::CONFIG_FILE),
            &toml::to_string(&config)?,
        )?;
        Ok(node_directory.join(config.data_directory))
    }

    fn build_config(&self, plan: &NodePlan, members: &[Member]) -> Config {
        let nodes = members.iter().filter_map(NodePlan::from_member);
        let mut config = plan
            .endpoint
            .copy_settings(&self.config, nodes.map(|node| node.endpoint));
        config.node = Some(NodeConfig {
            id: plan.id,
            listen_address: plan
                .endpoint
                .with_port_offset(PEER_PORT_OFFSET)
                .format_listen_address(),
            ca_certificate_path: layout::CA_FILE.into(),
            certificate_path: layout::IDENTITY_FILE.into(),
            private_key_path: layout::IDENTITY_FILE.into(),
        });
        let peers = members
            .iter()
            .filter(|member| member.is_storage && member.id != plan.id);
        config.cluster.get_or_insert_default().seed_peers = peers
            .map(|member| (member.id, member.peer_address.clone()))
            .collect();
        config.collector.take_if(|_| plan.role == NodeRole::Storage);
        if let Some(collector) = &mut config.collector {
            plan.endpoint.adapt_listener(&mut collector.listener);
        }
        if let Some(operator) = &mut config.operator {
            let endpoint = plan.endpoint.with_port_offset(OPERATOR_PORT_OFFSET);
            endpoint.adapt_listener(&mut operator.listener);
        }
        config
    }
}

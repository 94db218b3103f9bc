//! `node`: membership changes of a running cluster.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_cluster_api::{
    ClusterStatus, MAX_FULL_REPLICA_COUNT, Member, NodeId, NodeStatus, find_zone_tolerant_count,
};
use asterism_deployment::{ClusterFile, StatusError};
use clap::{Args, Subcommand};
use reqwest::Method;

use super::DirectoryArgument;
use super::check_stop::check_stop;
use crate::config::Config;
use crate::files::{Transaction, populate_directory, read_json_file, remove_file, write_json_file};
use crate::input::read_toml;
use crate::operator_client::OperatorClient;
use crate::setup::{
    Endpoint, Host, NodePlan, NodeRole, NodeTemplate, PortAllocator, layout, publish_gateways,
    remove_node_urls, retire_config, save_cluster_file,
};
use crate::terminal::{create_spinner, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Subcommand)]
pub enum Arguments {
    /// Register a new node, and write its directory with the settings of an existing node.
    Add(AddArguments),
    /// Move a node's replicas and results to the other nodes, then remove it.
    Remove {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The node, such as 3 or node-3.
        #[arg(value_parser = parse_node_id)]
        node: NodeId,
        /// Return once the removal has begun. `status` shows its progress.
        #[arg(long)]
        no_wait: bool,
    },
    /// Exit with 0 if a node can be stopped, or its disk erased, without an outage or a loss.
    CheckStop {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The node, such as 3 or node-3.
        #[arg(value_parser = parse_node_id)]
        node: NodeId,
        /// Wait up to this long for it to become safe, such as 90s or 1h.
        #[arg(long = "wait", value_name = "DURATION", default_value = "0s", value_parser = crate::input::parse_duration)]
        timeout: Duration,
    },
}

#[derive(Args)]
pub struct AddArguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// The node's machine. Required unless the cluster is on loopback.
    #[arg(long)]
    host: Option<Host>,
    /// The node's failure domain. Required if the other storage nodes have one.
    #[arg(long)]
    zone: Option<String>,
    /// The node's work.
    #[arg(long, value_enum, default_value = "both")]
    role: NodeRole,
    /// Lowest port that the node may use [default: the lowest port of the cluster]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Add(arguments) => add_node(arguments).await,
        Arguments::Remove {
            cluster,
            node,
            no_wait,
        } => remove_node(&cluster.directory, node, no_wait).await,
        Arguments::CheckStop {
            cluster,
            node,
            timeout,
        } => check_stop(&cluster.directory, node, timeout).await,
    }
}

async fn add_node(arguments: AddArguments) -> Result<()> {
    let directory = &arguments.cluster.directory;
    // A concurrent `node add` must not select the same ID.
    let transaction = Transaction::begin(directory)?;
    let file = ClusterFile::load(directory)?;
    let client = OperatorClient::load(directory)?;
    let status = client.get_status().await?;
    let pending_plan = find_pending_plan(&arguments, &file, &status)?;
    let is_first_attempt = pending_plan.is_none();
    let plan = match pending_plan {
        Some(plan) => plan,
        None => write_new_node(&arguments, &file, &status)?,
    };
    // The cluster may register the node from now on, so its directory must stay.
    transaction.commit()?;
    let (id, node_directory) = (plan.id, layout::get_node_directory(directory, plan.id));
    match client.send_json(Method::POST, "/v1/nodes", &plan.to_member()).await {
        Err(error) if error.is::<StatusError>() && is_first_attempt => {
            fs::remove_dir_all(&node_directory)?;
            return Err(error);
        }
        // The first request may still be committed, so the directory stays.
        Err(error) if error.is::<StatusError>() => return Err(error),
        result => result.with_context(|| format!("node {id} may or may not be registered; repeat this command with the same arguments"))?,
    }
    let transaction = Transaction::begin(directory)?;
    let mut file = ClusterFile::load(directory)?;
    plan.add_urls(&mut file);
    save_cluster_file(directory, &file)?;
    publish_gateways(directory)?;
    remove_file(&node_directory.join(layout::PENDING_MEMBER_FILE))?;
    if raises_replica_count(&status, &plan.to_member()) {
        eprintln!(
            "With node {id}, each shard gets {MAX_FULL_REPLICA_COUNT} replicas. The cluster then \
             survives two failed nodes, but every node stores all reports. To add capacity instead, \
             run `asterism settings --replication-factor 3` before you start it."
        );
    }
    print_line(format_args!(
        "Added node {id}. Start it on {} with: asterism serve --config {}",
        plan.endpoint.host,
        node_directory.join(layout::CONFIG_FILE).display()
    ))?;
    transaction.commit()
}

/// Returns whether `member` is the storage node with which shards get the most replicas by default.
fn raises_replica_count(status: &ClusterStatus, member: &Member) -> bool {
    let others =
        (status.nodes.iter()).filter(|node| !node.is_draining && node.member.id != member.id);
    let members = others.map(|node| &node.member).chain([member]);
    let zones = Vec::from_iter(
        members
            .filter(|own| own.is_storage)
            .map(|own| own.zone.as_str()),
    );
    member.is_storage
        && status.settings.replication_factor.is_none()
        && zones.len() == MAX_FULL_REPLICA_COUNT
        && find_zone_tolerant_count(zones, MAX_FULL_REPLICA_COUNT)
            .is_none_or(|count| count == MAX_FULL_REPLICA_COUNT)
}

/// Returns the node of an unfinished `node add` with the same host, zone and role.
fn find_pending_plan(
    arguments: &AddArguments,
    file: &ClusterFile,
    status: &ClusterStatus,
) -> Result<Option<NodePlan>> {
    for node_directory in layout::list_node_directories(&arguments.cluster.directory)? {
        let path = node_directory.join(layout::PENDING_MEMBER_FILE);
        if !path.exists() {
            continue;
        }
        let member: Member = read_json_file(&path, layout::PENDING_MEMBER_FILE)?;
        let mut plan = NodePlan::from_member(&member)
            .with_context(|| format!("peer_address in {} is invalid", path.display()))?;
        plan.endpoint.has_tls = file.ca_certificate.is_some() || !plan.endpoint.is_loopback();
        let config: Config = read_toml(&node_directory.join(layout::CONFIG_FILE))?;
        if config.collector.is_none() {
            plan.role = NodeRole::Storage;
        }
        let is_removed = plan.id < status.next_node_id && find_member(status, plan.id).is_none();
        if !is_removed
            && plan.role == arguments.role
            && plan.zone == arguments.zone.as_deref().unwrap_or_default()
            && (arguments.host.as_ref()).map_or(plan.endpoint.is_loopback(), |host| {
                *host == plan.endpoint.host
            })
        {
            let (id, port) = (plan.id, plan.endpoint.port);
            ensure!(
                arguments.base_port <= Some(port),
                "the unfinished addition of node {id} has port {port}; repeat it without --base-port"
            );
            return Ok(Some(plan));
        }
    }
    Ok(None)
}

fn write_new_node(
    arguments: &AddArguments,
    file: &ClusterFile,
    status: &ClusterStatus,
) -> Result<NodePlan> {
    let directory = &arguments.cluster.directory;
    let template = NodeTemplate::load(directory)?;
    let members = Vec::from_iter(status.nodes.iter().map(|node| node.member.clone()));
    let plan = NodePlan {
        id: status.next_node_id,
        role: arguments.role,
        endpoint: allocate_endpoint(arguments, file, &members)?,
        zone: arguments.zone.clone().unwrap_or_default(),
    };
    let node_directory = layout::get_node_directory(directory, plan.id);
    ensure!(
        !node_directory.exists(),
        "{} already exists; move it away if `status` does not list node {}",
        node_directory.display(),
        plan.id
    );
    populate_directory(directory, |staging| {
        template.write_node(staging, &plan, &members)?;
        let path = layout::get_node_directory(staging, plan.id).join(layout::PENDING_MEMBER_FILE);
        write_json_file(&path, &plan.to_member())
    })?;
    Ok(plan)
}

fn allocate_endpoint(
    arguments: &AddArguments,
    file: &ClusterFile,
    members: &[Member],
) -> Result<Endpoint> {
    let nodes: Vec<_> = members
        .iter()
        .filter_map(NodePlan::from_member)
        .map(|plan| plan.endpoint)
        .collect();
    let lowest_port = nodes.iter().map(|endpoint| endpoint.port).min();
    let base_port = arguments
        .base_port
        .or(lowest_port)
        .context("--base-port is required, because no node's port is known")?;
    let is_loopback_cluster = nodes.iter().all(Endpoint::is_loopback);
    let mut ports = PortAllocator::new(base_port, file.ca_certificate.is_some())?;
    let services = file
        .randomness_urls
        .iter()
        .chain(&file.relay_urls)
        .filter_map(|url| Endpoint::parse(url));
    for endpoint in nodes.into_iter().chain(services) {
        ports.reserve_ports(&endpoint);
    }
    let endpoint = ports.allocate_bindable_endpoint(arguments.host.as_ref())?;
    ensure!(
        endpoint.is_loopback() || !is_loopback_cluster,
        "--host must be a loopback address, because the other nodes listen only on loopback"
    );
    ensure!(
        !endpoint.is_loopback() || is_loopback_cluster,
        "--host must name an address that the other nodes can reach"
    );
    Ok(endpoint)
}

async fn remove_node(directory: &Path, id: NodeId, no_wait: bool) -> Result<()> {
    let client = OperatorClient::load(directory)?;
    let status = client.get_status().await?;
    check_remaining_collectors(directory, &status, id)?;
    client
        .send_request(Method::DELETE, &format!("/v1/nodes/{id}"), |request| {
            request
        })
        .await?;
    let members = Vec::from_iter(status.nodes.iter().map(|node| &node.member));
    remove_node_urls(directory, &[id], &members)?;
    if no_wait {
        return print_line(format_args!(
            "Node {id} is draining. Repeat the command without --no-wait before stopping it."
        ));
    }
    wait_until_removed(&OperatorClient::load(directory)?, id).await?;
    disable_node_config(directory, id)?;
    print_line(format_args!(
        "Removed node {id}. Stop its process and erase its data directory, which may hold sealed data.\n\
         If it was down, confirm that afterwards with: asterism acknowledge removed_node_not_erased --node {id}"
    ))?;
    print_archive_step(directory, id)
}

/// Precedes any erasure of the disk of node `id`, if that may hold an archive.
pub(super) fn print_archive_step(directory: &Path, id: NodeId) -> Result<()> {
    let path = layout::get_node_directory(directory, id).join(layout::CONFIG_FILE);
    let config =
        read_toml::<Config>(&path).or_else(|_| read_toml(&path.with_added_extension("removed")));
    let archive = match config.map(|config| config.operator?.archive?.directory) {
        Ok(None) => return Ok(()),
        Ok(Some(path)) => format!("its operator.archive.directory, {}", path.display()),
        Err(_) => "any operator.archive.directory".into(),
    };
    print_line(format_args!(
        "Before you erase more than its data directory, copy {archive}: it may have the only copy of expired results."
    ))
}

/// Fails if no collector would take reports after the removal of node `id`.
fn check_remaining_collectors(directory: &Path, status: &ClusterStatus, id: NodeId) -> Result<()> {
    let is_collector = |node: &&NodeStatus| {
        let node_directory = layout::get_node_directory(directory, node.member.id);
        !node.is_draining && (!node.member.is_storage || has_collector(&node_directory))
    };
    let Some(target) = status.find_node(id).filter(is_collector) else {
        return Ok(());
    };
    let collectors = status.nodes.iter().filter(is_collector);
    let others = Vec::from_iter(collectors.filter(|node| node.member.id != id));
    ensure!(
        !others.is_empty(),
        "node {id} is the last collector, and `node add` copies its configuration; first run \
         `asterism node add --role collector`, and start that node"
    );
    ensure!(
        !target.is_up || others.iter().any(|node| node.is_up),
        "node {id} is the last collector that is up; first start node {}",
        others[0].member.id
    );
    Ok(())
}

fn has_collector(node_directory: &Path) -> bool {
    read_toml::<Config>(&node_directory.join(layout::CONFIG_FILE))
        .is_ok_and(|config| config.collector.is_some())
}

/// Returns whether `directory` has the configuration of a collector besides node `id`.
pub(super) fn has_other_collector(directory: &Path, id: NodeId) -> Result<bool> {
    Ok(layout::list_node_directories(directory)?
        .iter()
        .any(|path| *path != layout::get_node_directory(directory, id) && has_collector(path)))
}

/// Without a configuration, `up` and the rotation commands skip the directory of node `id`.
pub(super) fn disable_node_config(directory: &Path, id: NodeId) -> Result<()> {
    retire_config(&layout::get_node_directory(directory, id))
}

async fn wait_until_removed(client: &OperatorClient, id: NodeId) -> Result<()> {
    let spinner = create_spinner("{pos} replicas and result files remain on the node");
    loop {
        let status = client.get_status().await?;
        if status.metadata.leader.is_some() && find_member(&status, id).is_none() {
            return Ok(());
        }
        let groups = status
            .epochs
            .iter()
            .flat_map(|epoch| &epoch.shards)
            .chain([&status.metadata]);
        spinner.set_position(
            groups
                .filter(|group| {
                    group.replicas.contains(&id) || group.healthy_replicas.contains(&id)
                })
                .count() as u64,
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn find_member(status: &ClusterStatus, id: NodeId) -> Option<&Member> {
    status
        .nodes
        .iter()
        .map(|node| &node.member)
        .find(|member| member.id == id)
}

pub(super) fn parse_node_id(text: &str) -> Result<NodeId> {
    text.trim_start_matches("node-")
        .parse()
        .map(NodeId)
        .context("expected a node number such as 3 or node-3")
}

//! Creation of a whole cluster directory.

use std::path::Path;

use anyhow::{Result, ensure};
use asterism_cluster::initialize_data_directory;
use asterism_cluster_api::{ClusterSettings, Genesis, MAX_FULL_REPLICA_COUNT, NodeId};
use asterism_collector::read_verification_key;
use asterism_deployment::ClusterFile;
use asterism_query::documents::validate_definitions_size;
use asterism_randomness::{RateLimitConfig, Seeding};
use asterism_simulator::get_reference_metrics;

use super::authority::Authority;
use super::relay::select_relay_settings;
use super::tokens::generate_token;
use super::{
    ClusterOptions, Endpoint, Gateways, NodePlan, NodeRole, NodeTemplate, PortAllocator,
    RandomnessService, RelayService, SubmitStore, create_randomness_service, initialize_forwarding,
    layout,
};
use crate::files::{populate_directory, write_json_file};
use crate::input::read_metrics;

/// Writes every file of a new cluster to `directory`, or none after an error.
pub fn create_cluster(directory: &Path, options: &ClusterOptions) -> Result<ClusterFile> {
    let (metrics, mut annotations) = match &options.metrics_path {
        Some(path) => read_metrics(path).map(|list| (list.metrics, list.annotations))?,
        None => (get_reference_metrics(), Default::default()),
    };
    validate_definitions_size(&metrics).map_err(anyhow::Error::msg)?;
    annotations.retain(|_, entry| !entry.is_empty());
    for (name, entry) in &annotations {
        (entry.validate_new_expiry(name)).map_err(anyhow::Error::msg)?;
    }
    for metric in &metrics {
        let (name, entry) = (metric.name(), annotations.get(metric.name()));
        (entry.map_or(Ok(()), |entry| entry.validate_references(metric, &metrics)))
            .map_err(|error| anyhow::anyhow!("metric {name:?}: {error}"))?;
    }
    let mut ports = PortAllocator::new(options.base_port, options.tls)?;
    let plans = plan_nodes(options, &mut ports)?;
    let log_location = options.parse_log_location()?;
    populate_directory(directory, |directory| {
        let service = match &options.randomness_service_path {
            Some(path) => RandomnessService::load(path)?,
            None => {
                let endpoints =
                    ports.allocate_endpoints(&options.randomness_hosts, options.replica_count)?;
                // All simulated clients share one address.
                let rate_limit = RateLimitConfig::unlimited();
                let seeding = if endpoints.iter().all(Endpoint::is_loopback) {
                    Seeding::AtInitialization
                } else {
                    Seeding::AtFirstStart
                };
                create_randomness_service(
                    directory,
                    &endpoints,
                    &options.schedule,
                    &rate_limit,
                    seeding,
                )?
            }
        };
        let cluster_id = hex::encode(rand::random::<[u8; 8]>());
        let genesis = Genesis {
            id: Some(cluster_id.clone()),
            settings: ClusterSettings {
                schedule: service.epochs,
                minimum_threshold: options.minimum_threshold,
                replication_factor: options.replication_factor,
                shard_count: options.shard_count,
                drain_timeout_s: None,
                named_schedules: service.named_schedules.clone(),
            },
            members: plans.iter().map(NodePlan::to_member).collect(),
            metrics,
            annotations,
        };
        let authority = Authority::generate("cluster")?;
        authority.save(&directory.join(layout::AUTHORITY_FILE))?;
        let mut cluster = ClusterFile {
            operator_token: generate_token(),
            submitter_token: Some(generate_token()),
            ca_certificate: plans[0]
                .endpoint
                .has_tls
                .then(|| authority.certificate_pem().to_owned()),
            ..service.into_cluster_file()
        };
        let is_loopback = plans[0].endpoint.is_loopback();
        let expects_relays = !is_loopback && !options.relay_hosts.is_empty();
        let mut assignments = vec![
            format!("cluster.id=\"{cluster_id}\""),
            format!("cluster.expect_relays={expects_relays}"),
        ];
        assignments.extend_from_slice(&options.assignments);
        let template = NodeTemplate::generate(
            &cluster,
            authority,
            is_loopback,
            &log_location,
            &assignments,
        )?;
        if options.hosts.is_empty() {
            log_location.create_directory(directory)?;
        }
        for plan in &plans {
            let data_directory = template.write_node(directory, plan, &genesis.members)?;
            initialize_data_directory(&data_directory, plan.id, &genesis)?;
            plan.add_urls(&mut cluster);
        }
        super::recovery_key::install_recovery_key(directory, false)?;
        let node_directory = layout::get_node_directory(directory, plans[0].id);
        let signing_key_path = node_directory.join(layout::SIGNING_KEY_FILE);
        cluster.verification_key = Some(read_verification_key(&signing_key_path)?);
        let local_count = if options.hosts.is_empty() {
            options.relay_count
        } else {
            0
        };
        save_cluster_file(directory, &cluster)?;
        for schedule in genesis.settings.schedules().iter() {
            SubmitStore::new(directory, schedule.id).create()?;
        }
        let endpoints = ports.allocate_endpoints(&options.relay_hosts, local_count)?;
        ensure!(
            options.relay_zones.is_empty() || !endpoints.is_empty(),
            "--relay-zones needs relays, from --relay-hosts or --relays"
        );
        if let Some(first) = endpoints.first() {
            let settings = select_relay_settings(genesis.settings.schedules(), first.is_loopback());
            let gateways = Gateways::describe_cluster(directory)?;
            RelayService::create(
                directory,
                &endpoints,
                &options.relay_zones,
                &gateways,
                settings,
            )?
            .add_urls(&mut cluster);
            initialize_forwarding(directory)?;
            save_cluster_file(directory, &cluster)?;
        }
        Ok(cluster)
    })
}

/// Replaces `cluster.json` in `directory`.
pub fn save_cluster_file(directory: &Path, cluster: &ClusterFile) -> Result<()> {
    write_json_file(&directory.join(ClusterFile::FILE_NAME), cluster)
}

/// Returns the storage nodes followed by the collector-only nodes.
fn plan_nodes(options: &ClusterOptions, ports: &mut PortAllocator) -> Result<Vec<NodePlan>> {
    let mut endpoints = ports.allocate_endpoints(&options.hosts, options.node_count)?;
    let storage_count = endpoints.len();
    endpoints.extend(ports.allocate_endpoints(&options.collector_hosts, options.collector_count)?);
    ensure!(
        storage_count <= MAX_FULL_REPLICA_COUNT || options.replication_factor.is_some(),
        "{storage_count} storage nodes need --replication-factor 3, 5, 7 or 9"
    );
    ensure!(
        !options.storage_only || endpoints.len() > storage_count,
        "--storage-only needs --collector-nodes or --collector-hosts"
    );
    ensure!(
        options.zones.len() <= endpoints.len(),
        "--zones has {} entries, expected at most one for each of the {} nodes",
        options.zones.len(),
        endpoints.len()
    );
    let loopback_count = endpoints
        .iter()
        .filter(|endpoint| endpoint.is_loopback())
        .count();
    if loopback_count < endpoints.len() {
        ensure!(
            loopback_count == 0,
            "--hosts mixes loopback and other addresses, so some nodes cannot reach others"
        );
        ensure!(
            !options.randomness_hosts.is_empty() || options.randomness_service_path.is_some(),
            "--hosts needs --randomness-service or --randomness-hosts"
        );
    }
    let storage_role = if options.storage_only {
        NodeRole::Storage
    } else {
        NodeRole::Both
    };
    let mut zones = options.zones.iter().cycle();
    let plans = endpoints
        .into_iter()
        .zip(1..)
        .map(|(endpoint, number)| NodePlan {
            id: NodeId(number),
            role: if usize::from(number) <= storage_count {
                storage_role
            } else {
                NodeRole::Collector
            },
            zone: zones.next().map_or("", |zone| zone.trim()).to_owned(),
            endpoint,
        });
    Ok(plans.collect())
}

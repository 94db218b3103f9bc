//! The cluster directory of a benchmark. Its configurations are edited as TOML tables, because
//! `--server-binary` may be of another version.

use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind};
use asterism_envelope::{CONFIGURATION_PATH, FEATURES_QUERY, RelayFeatures};
use asterism_simulator::{DeliveryPath, HAS_ADDRESS_PER_CLIENT, get_reference_metrics};
use tempfile::NamedTempFile;
use toml::{Table, Value};

use super::arguments::Arguments;
use super::regions::{ZONES, get_server_address};
use super::servers::ServerKind;
use crate::files::{create_private_directory, read_file, write_private_file};
use crate::input::format_metrics;
use crate::local_cluster::find_free_base_port;
use crate::setup::{disable_forwarding, layout, save_cluster_file, update_forwarding};

const FORWARDING_TIMEOUT: Duration = Duration::from_secs(60);
const FORWARDING_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs the servers' `init`, and gives relays and randomness replicas their production settings.
pub fn create_cluster(directory: &Path, arguments: &Arguments) -> Result<ClusterFile> {
    let program = arguments.get_server_binary()?;
    // `init` registers the text metrics by default, and that of an earlier release has only those.
    let (metrics, mut metrics_file) = (arguments.simulation.get_metrics(), NamedTempFile::new()?);
    let mut init_arguments = arguments.list_init_arguments()?;
    if !get_reference_metrics().contains(&metrics[0]) {
        metrics_file.write_all(format_metrics(metrics)?.as_bytes())?;
        init_arguments.push(format!("--metrics={}", metrics_file.path().display()));
    }
    let schedules = arguments
        .simulation
        .workload
        .get_schedule_arguments()
        .iter();
    init_arguments.extend(schedules.map(|text| format!("--schedule={text}")));
    if arguments.has_regions() {
        init_arguments.extend(list_region_arguments(&program, directory)?);
    }
    let output = Command::new(&program)
        .args(["init", "--directory"])
        .arg(directory)
        .args(init_arguments)
        .stdin(Stdio::null())
        .output()
        .with_context(|| format!("cannot run {}", program.display()))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`init` failed: {}",
        errors.trim().trim_start_matches("error: ")
    );
    if arguments.has_regions() {
        // With hosts, `init` expects the log's directory to be mounted later.
        create_private_directory(&directory.join(layout::REPORT_LOG_DIRECTORY))?;
    }
    let mut cluster = ClusterFile::load(directory)?;
    let path = arguments.simulation.get_path();
    if path == DeliveryPath::Direct {
        for relay_directory in layout::list_relay_directories(directory)? {
            std::fs::remove_dir_all(relay_directory)?;
        }
        cluster.relay_urls.clear();
    } else if cluster.relay_urls.is_empty() {
        ensure!(
            path != DeliveryPath::Mixing,
            "--server-binary has no mixing relay; use --path oblivious or oblivious-unpooled"
        );
        create_standard_relays(directory, arguments.relay_count, &mut cluster)?;
    }
    if path != DeliveryPath::Direct {
        apply_production_settings(directory, arguments)?;
        if arguments.has_separate_operators {
            disable_forwarding(directory)?;
        }
        update_forwarding(directory)?;
    }
    save_cluster_file(directory, &cluster)?;
    Ok(cluster)
}

/// Returns the further arguments that `init` needs with hosts, if the release of `program` has them.
fn list_region_arguments(program: &Path, directory: &Path) -> Result<Vec<String>> {
    let output = Command::new(program).args(["init", "--help"]).output();
    let help = output
        .with_context(|| format!("cannot run {}", program.display()))?
        .stdout;
    let log_directory = std::path::absolute(directory.join(layout::REPORT_LOG_DIRECTORY))?;
    let options = [
        ("--relay-zones", ZONES.into()),
        ("--report-log", log_directory.to_string_lossy()),
    ];
    Ok((options.into_iter())
        .filter(|(name, _)| String::from_utf8_lossy(&help).contains(name))
        .map(|(name, value)| format!("{name}={value}"))
        .collect())
}

/// A relay that may forward evaluations offers that only after it has reached a replica.
pub async fn wait_for_forwarding(directory: &Path, cluster: &ClusterFile) -> Result<()> {
    if !layout::get_relay_directory(directory, 1)
        .join(layout::FORWARDING_FILE)
        .exists()
    {
        return Ok(());
    }
    let client = cluster
        .create_client_builder(ListenerKind::Relay)?
        .build()?;
    let is_forwarding = async |url| {
        let request = client.get(format!("{url}{CONFIGURATION_PATH}?{FEATURES_QUERY}"));
        let (features, _) = RelayFeatures::split_response(&request.send().await?.bytes().await?);
        anyhow::Ok(features.unwrap_or_default().forwards_evaluations)
    };
    let poll = async {
        for url in &cluster.relay_urls {
            while !is_forwarding(url).await? {
                tokio::time::sleep(FORWARDING_POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    (tokio::time::timeout(FORWARDING_TIMEOUT, poll).await)
        .with_context(|| format!("a relay forwards no evaluation after {FORWARDING_TIMEOUT:?}"))?
}

/// Returns the URL of the metrics of each relay that has a spool, and does not fail permanently.
pub fn list_spool_metrics_urls(directory: &Path, arguments: &Arguments) -> Result<Vec<String>> {
    let mut urls = Vec::new();
    for (index, directory) in layout::list_relay_directories(directory)?
        .into_iter()
        .enumerate()
    {
        let is_down = arguments.fault_duration_s.is_none()
            && (arguments.list_failed_servers()).contains(&(ServerKind::Relay, index));
        let relay = &read_config(&directory)?["relay"];
        if relay.get("mixing").is_some() && !is_down {
            let address = relay["metrics_listener"]["address"].as_str();
            let mut address: SocketAddr = address.unwrap_or_default().parse()?;
            if arguments.has_regions() {
                address.set_ip(get_server_address(ServerKind::Relay, index).into());
            }
            urls.push(format!("http://{address}/metrics"));
        }
    }
    Ok(urls)
}

/// `init` lifts the limits per address on loopback. They apply again if each client has an address.
fn apply_production_settings(directory: &Path, arguments: &Arguments) -> Result<()> {
    let has_limits = HAS_ADDRESS_PER_CLIENT && !arguments.simulation.has_real_clients;
    let sections = [
        ("randomness", layout::list_replica_directories(directory)?),
        ("relay", layout::list_relay_directories(directory)?),
    ];
    for (name, directories) in sections {
        for directory in directories {
            let mut config = read_config(&directory)?;
            let section = (config.get_mut(name).and_then(Value::as_table_mut))
                .with_context(|| format!("{} has no [{name}]", directory.display()))?;
            if has_limits {
                section.remove("rate_limit");
            }
            if arguments.simulation.get_path() != DeliveryPath::Mixing {
                section.remove("mixing");
            }
            if let Some(Value::Table(mixing)) = section.get_mut("mixing") {
                // A server of release 0.2 has `round_ms`.
                for key in ["max_delay_ms", "round_ms"] {
                    if let Some(value) = mixing.get_mut(key) {
                        *value = arguments.max_delay_ms.into();
                    }
                }
                if has_limits {
                    mixing.remove("min_sources");
                }
            }
            write_config(&directory, &config)?;
        }
    }
    Ok(())
}

/// For servers of version 0.1, whose `init` creates no relay. The relays use a node's certificate.
fn create_standard_relays(directory: &Path, count: u16, cluster: &mut ClusterFile) -> Result<()> {
    let node_directory = &layout::list_node_directories(directory)?[0];
    let [identity_path, ca_path] = [layout::IDENTITY_FILE, layout::CA_FILE]
        .map(|name| node_directory.join(name).to_string_lossy().into_owned());
    let base_port = find_free_base_port()?;
    for index in 0..count {
        let address = format!("127.0.0.1:{}", base_port + index);
        cluster.relay_urls.push(format!("https://{address}"));
        let gateway_urls = cluster.collector_urls.clone();
        let (identity_path, ca_path) = (identity_path.as_str(), ca_path.as_str());
        let config = toml::toml! {
            [relay]
            gateway_urls = gateway_urls
            gateway_ca_certificate_path = ca_path
            [relay.listener]
            address = address
            tls = { certificate_path = identity_path, private_key_path = identity_path }
        };
        let relay_directory = layout::get_relay_directory(directory, usize::from(index) + 1);
        create_private_directory(&relay_directory)?;
        write_config(&relay_directory, &config)?;
    }
    cluster.relay_ca_certificate = cluster.ca_certificate.clone();
    Ok(())
}

fn read_config(directory: &Path) -> Result<Table> {
    Ok(read_file(&directory.join(layout::CONFIG_FILE))?.parse()?)
}

fn write_config(directory: &Path, config: &Table) -> Result<()> {
    write_private_file(&directory.join(layout::CONFIG_FILE), &config.to_string())
}

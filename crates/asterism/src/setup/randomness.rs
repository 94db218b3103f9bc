//! The files of the randomness operator. They share no secret with the cluster's.

use std::path::Path;

use anyhow::{Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_protocol::{EpochSchedule, NamedSchedule, Schedules};
use asterism_randomness::{
    RandomnessConfig, RateLimitConfig, ReplicaPaths, Seeding, initialize_replicas,
};
use serde::{Deserialize, Serialize};

use super::authority::Authority;
use super::config_file::set_config_value;
use super::exchange::{check_servers, check_urls, load_exchanged_file};
use super::party::{print_copy_instruction, write_ca_files};
use super::{Endpoint, Party, ScheduleOptions, layout, save_cluster_file, update_forwarding};
use crate::config::Config;
use crate::files::{create_private_directory, write_json_file, write_private_file};
use crate::input::read_toml;

/// `randomness.json`: what a cluster needs to know about a randomness service. It has no secret.
#[derive(Serialize, Deserialize)]
pub struct RandomnessService {
    pub urls: Vec<String>,
    /// What clients ship with instead of each server's own URL. The servers share their DNS names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_urls: Vec<String>,
    pub epochs: EpochSchedule,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_schedules: Vec<NamedSchedule>,
    /// Absent if the replicas use plain HTTP or publicly trusted certificates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
}

impl RandomnessService {
    pub fn load(path: &Path) -> Result<Self> {
        load_exchanged_file(path, layout::RANDOMNESS_SERVICE_FILE, |service: &Self| {
            ensure!(
                service.epochs.length_s > 0,
                "epochs.length_s is 0, expected at least 1"
            );
            service.schedules().validate()?;
            check_servers(&service.urls, service.ca_certificate.as_deref())?;
            check_urls(&service.public_urls)
        })
    }

    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.epochs, &self.named_schedules)
    }

    /// Loads the file of the randomness operator's `directory`.
    pub fn load_own(directory: &Path) -> Result<Self> {
        Self::load(&directory.join(layout::RANDOMNESS_SERVICE_FILE))
    }

    /// Writes `randomness.json`, and tells the cluster if it is in the same `directory`.
    pub fn publish(&self, directory: &Path) -> Result<()> {
        let path = directory.join(layout::RANDOMNESS_SERVICE_FILE);
        write_json_file(&path, self)?;
        if update_forwarding(directory)? {
            print_copy_instruction(layout::FORWARDING_FILE);
        }
        if directory.join(ClusterFile::FILE_NAME).exists() {
            return self.import(directory);
        }
        eprintln!(
            "Send {} to the cluster's operator, who passes it to `asterism randomness import`.",
            path.display()
        );
        Ok(())
    }

    /// Fails unless the service numbers its epochs as a cluster with `schedule` does.
    pub fn check_schedule(&self, schedule: &EpochSchedule) -> Result<()> {
        let (origin_s, length_s) = (schedule.origin_s, schedule.length_s);
        ensure!(
            (self.epochs.origin_s, self.epochs.length_s) == (origin_s, length_s),
            "epochs.origin_s and epochs.length_s of the service are {} and {}, expected the cluster's; \
             its operator must pass --epoch-origin {origin_s} --epoch-length {length_s}s to `asterism randomness init`",
            self.epochs.origin_s,
            self.epochs.length_s
        );
        Ok(())
    }

    /// Fails unless the service has each of a cluster's named `schedules`.
    pub fn check_named_schedules(&self, schedules: &[NamedSchedule]) -> Result<()> {
        let get_numbering = |own: &NamedSchedule| (own.id, own.origin_s, own.length_s);
        for schedule in schedules {
            ensure!(
                (self.named_schedules.iter())
                    .any(|own| get_numbering(own) == get_numbering(schedule)),
                "the service lacks the cluster's schedule {:?}, with the ID {}, origin_s {} and length_s {}; its \
                 operator must pass each schedule, in the cluster's order, to `asterism randomness init --schedule`",
                schedule.name,
                schedule.id,
                schedule.origin_s,
                schedule.length_s
            );
        }
        Ok(())
    }

    /// Records the replicas and their CAs in the cluster of `directory`.
    pub fn import(&self, directory: &Path) -> Result<()> {
        let mut file = ClusterFile::load(directory)?;
        let node_directories = layout::list_node_directories(directory)?;
        if let Some(pem) = &self.ca_certificate {
            write_ca_files(&node_directories, layout::RANDOMNESS_CA_FILE, pem)?;
        }
        let is_first_ca = file.randomness_ca_certificate.is_none() && self.ca_certificate.is_some();
        let mut needs_restart = false;
        for node_directory in &node_directories {
            let config: Config = read_toml(&node_directory.join(layout::CONFIG_FILE))?;
            if config.collector.is_none() {
                continue;
            }
            let urls = self.urls.iter().collect();
            needs_restart |= set_config_value(node_directory, "collector.randomness_urls", urls)?;
            if is_first_ca {
                let key = "collector.randomness_ca_certificate_path";
                needs_restart |=
                    set_config_value(node_directory, key, layout::RANDOMNESS_CA_FILE.into())?;
            }
        }
        if needs_restart {
            eprintln!(
                "Updated each node-N/config.toml. Copy it and restart one node at a time, before the last replica that they know is stopped."
            );
        }
        self.add_urls(&mut file);
        save_cluster_file(directory, &file)
    }

    fn add_urls(&self, file: &mut ClusterFile) {
        file.randomness_urls = self.urls.clone();
        file.public_randomness_urls = self.public_urls.clone();
        file.randomness_ca_certificate = self.ca_certificate.clone();
    }

    /// Returns a cluster file with this service and no nodes.
    pub fn into_cluster_file(self) -> ClusterFile {
        let mut file = ClusterFile {
            epochs: Some(self.epochs),
            ..ClusterFile::default()
        };
        self.add_urls(&mut file);
        file
    }
}

/// Writes `randomness.json` and one `randomness-N` directory for each of `endpoints`.
pub fn create_randomness_service(
    directory: &Path,
    endpoints: &[Endpoint],
    schedule_options: &ScheduleOptions,
    loopback_rate_limit: &RateLimitConfig,
    seeding: Seeding,
) -> Result<RandomnessService> {
    let (epochs, named_schedules) = (
        schedule_options.to_schedule()?,
        schedule_options.to_named_schedules()?,
    );
    let has_tls = endpoints.iter().any(|endpoint| endpoint.has_tls);
    let authority = has_tls
        .then(|| Authority::generate("randomness"))
        .transpose()?;
    if let Some(authority) = &authority {
        authority.save(&directory.join(layout::RANDOMNESS_AUTHORITY_FILE))?;
    }
    let mut replicas = Vec::new();
    for (index, endpoint) in endpoints.iter().enumerate() {
        let replica_directory = layout::get_replica_directory(directory, index + 1);
        create_private_directory(&replica_directory)?;
        Party::Randomness.issue_identity(directory, &replica_directory, endpoint, &[])?;
        let mut randomness = build_replica_config(endpoints, index, epochs);
        randomness.named_schedules.clone_from(&named_schedules);
        randomness.generates_seeds = index == 0 && !named_schedules.is_empty();
        if endpoint.is_loopback() {
            randomness.rate_limit = loopback_rate_limit.clone();
        }
        let secret_path = replica_directory.join(&randomness.secret_path);
        let config = Config {
            randomness: Some(randomness),
            ..Config::default()
        };
        write_private_file(
            &replica_directory.join(layout::CONFIG_FILE),
            &toml::to_string(&config)?,
        )?;
        replicas.push(ReplicaPaths {
            data_directory: replica_directory.join(config.data_directory),
            secret_path,
        });
    }
    initialize_replicas(&replicas, &epochs, seeding)?;
    let service = RandomnessService {
        urls: endpoints.iter().map(Endpoint::format_url).collect(),
        public_urls: Vec::new(),
        epochs,
        named_schedules,
        ca_certificate: authority.map(|authority| authority.certificate_pem().to_owned()),
    };
    write_json_file(&directory.join(layout::RANDOMNESS_SERVICE_FILE), &service)?;
    Ok(service)
}

fn build_replica_config(
    endpoints: &[Endpoint],
    index: usize,
    epochs: EpochSchedule,
) -> RandomnessConfig {
    let mut admin_endpoints: Vec<_> = endpoints.iter().map(get_admin_endpoint).collect();
    let admin_listener = admin_endpoints.remove(index).to_listener_config();
    let mut config = RandomnessConfig::new(
        endpoints[index].to_listener_config(),
        admin_listener,
        epochs,
    );
    config.peer_urls = admin_endpoints.iter().map(Endpoint::format_url).collect();
    config
}

/// The admin protocol is encrypted under the replica secret, so its listener needs no TLS.
pub(super) fn get_admin_endpoint(endpoint: &Endpoint) -> Endpoint {
    Endpoint {
        has_tls: false,
        ..endpoint.with_port_offset(1)
    }
}

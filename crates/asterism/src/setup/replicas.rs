//! Adding and removing the replicas of an existing randomness service.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_randomness::RandomnessConfig;

use super::config_file::{retire_config, set_config_value};
use super::randomness::get_admin_endpoint;
use super::{
    Endpoint, Host, Party, RandomnessService, ScheduleArgument, allocate_added_endpoint, layout,
};
use crate::config::Config;
use crate::files::{
    create_private_directory, populate_directory, read_file, write_json_file, write_private_file,
};
use crate::input::read_toml;

/// The master copy of one replica's files.
pub(super) struct ReplicaFiles {
    pub directory: PathBuf,
    pub config: RandomnessConfig,
    /// The rest of its `config.toml`.
    settings: Config,
}

/// Writes a replica with the settings and secret of the first, and returns its number. It has no
/// `data/`, so it copies the keys from a peer.
pub fn add_replica(directory: &Path, host: Option<&Host>) -> Result<usize> {
    let (mut service, replicas) = load_replicas(directory)?;
    let endpoints =
        (replicas.iter().zip(&service.urls)).map(|(replica, url)| replica.get_endpoint(url));
    let endpoints = endpoints.collect::<Result<Vec<_>>>()?;
    let endpoint = allocate_added_endpoint(directory, &endpoints, host)?;

    let template = &replicas[0];
    let template_url = (list_admin_urls(&replicas, 0).next().cloned())
        .unwrap_or_else(|| get_admin_endpoint(&endpoints[0]).format_url());
    let admin_endpoint = get_admin_endpoint(&endpoint);
    let mut listener = template.config.listener.clone();
    endpoint.adapt_listener(&mut listener);
    let config = Config {
        randomness: Some(RandomnessConfig {
            listener,
            admin_listener: admin_endpoint.to_listener_config(),
            peer_urls: [&[template_url], &template.config.peer_urls[..]].concat(),
            secret_path: layout::REPLICA_SECRET_FILE.into(),
            generates_seeds: false,
            ..template.config.clone()
        }),
        ..endpoint.copy_settings(&template.settings, endpoints)
    };
    // `urls` is in the order of the numbers.
    let is_used = |number: &usize| layout::get_replica_directory(directory, *number).exists();
    let number = (1..u16::MAX.into()).rfind(is_used).unwrap_or(0) + 1;
    let secret = read_file(&template.directory.join(&template.config.secret_path))?;
    populate_directory(directory, |staging| {
        let replica_directory = layout::get_replica_directory(staging, number);
        create_private_directory(&replica_directory)?;
        Party::Randomness.issue_identity(
            directory,
            &replica_directory,
            &endpoint,
            &service.public_urls,
        )?;
        write_private_file(
            &replica_directory.join(layout::REPLICA_SECRET_FILE),
            &secret,
        )?;
        write_private_file(
            &replica_directory.join(layout::CONFIG_FILE),
            &toml::to_string(&config)?,
        )
    })?;
    for replica in &replicas {
        replica.set_peer_urls(
            replica
                .config
                .peer_urls
                .iter()
                .chain([&admin_endpoint.format_url()]),
        )?;
    }
    service.urls.push(endpoint.format_url());
    service.publish(directory).map(|()| number)
}

pub fn remove_replica(directory: &Path, number: usize) -> Result<()> {
    let (mut service, replicas) = load_replicas(directory)?;
    let replica_directory = layout::get_replica_directory(directory, number);
    let index = replicas
        .iter()
        .position(|replica| replica.directory == replica_directory);
    let index =
        index.with_context(|| format!("{} has no randomness-{number}", directory.display()))?;
    ensure!(
        replicas.len() > 1,
        "only randomness-{number} has the keys; add a replica before removing this one"
    );
    let removed_urls = Vec::from_iter(list_admin_urls(&replicas, index));
    for replica in &replicas {
        replica.set_peer_urls(
            replica
                .config
                .peer_urls
                .iter()
                .filter(|url| !removed_urls.contains(url)),
        )?;
    }
    if replicas[index].config.generates_seeds {
        let successor = &replicas[usize::from(index == 0)];
        set_config_value(
            &successor.directory,
            "randomness.generates_seeds",
            true.into(),
        )?;
    }
    retire_config(&replica_directory)?;
    service.urls.remove(index);
    service.publish(directory)
}

/// Adds a schedule to each replica's configuration and to `randomness.json`. Returns whether a
/// configuration has changed.
pub fn add_service_schedule(directory: &Path, argument: &ScheduleArgument) -> Result<bool> {
    let (mut service, replicas) = load_replicas(directory)?;
    let schedule = argument.to_schedule(service.schedules())?;
    if !service.schedules().check_addition(&schedule)? {
        return Ok(false);
    }
    service.named_schedules.push(schedule);
    let list: toml_edit::Value = toml::Value::try_from(&service.named_schedules)?
        .to_string()
        .parse()?;
    for (index, replica) in replicas.iter().enumerate() {
        set_config_value(
            &replica.directory,
            "randomness.named_schedules",
            list.clone(),
        )?;
        set_config_value(
            &replica.directory,
            "randomness.generates_seeds",
            (index == 0).into(),
        )?;
    }
    write_json_file(&directory.join(layout::RANDOMNESS_SERVICE_FILE), &service)?;
    Ok(true)
}

/// Returns the service of `directory`, and the files of each of its `urls`.
fn load_replicas(directory: &Path) -> Result<(RandomnessService, Vec<ReplicaFiles>)> {
    let service = RandomnessService::load_own(directory)?;
    let directories = layout::list_replica_directories(directory)?;
    ensure!(
        directories.len() == service.urls.len(),
        "{} has {} randomness-N directories, expected one for each of the {} urls in randomness.json",
        directory.display(),
        directories.len(),
        service.urls.len()
    );
    let replicas = directories.into_iter().map(ReplicaFiles::load);
    Ok((service, replicas.collect::<Result<_>>()?))
}

/// The operator may have edited the admin URLs, so a replica's are those that only the others list.
fn list_admin_urls(replicas: &[ReplicaFiles], index: usize) -> impl Iterator<Item = &String> {
    let urls = replicas
        .iter()
        .flat_map(|replica| &replica.config.peer_urls);
    urls.filter(move |url| !replicas[index].config.peer_urls.contains(url))
}

impl ReplicaFiles {
    pub fn load(directory: PathBuf) -> Result<Self> {
        let path = directory.join(layout::CONFIG_FILE);
        let mut settings: Config = read_toml(&path)?;
        let config = (settings.randomness.take())
            .with_context(|| format!("{} has no [randomness] section", path.display()))?;
        config
            .validate()
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(Self {
            directory,
            config,
            settings,
        })
    }

    fn set_peer_urls<'a>(&self, urls: impl Iterator<Item = &'a String>) -> Result<()> {
        set_config_value(&self.directory, "randomness.peer_urls", urls.collect()).map(drop)
    }

    /// Returns its endpoint as it was allocated. The port in `url` may since have become 443.
    fn get_endpoint(&self, url: &str) -> Result<Endpoint> {
        let address = &self.config.admin_listener.address;
        let port = address
            .rsplit(':')
            .next()
            .and_then(|port| port.parse::<u16>().ok());
        Ok(Endpoint {
            host: Host::from_url(url)?,
            port: port
                .with_context(|| format!("admin_listener {address:?} has no port"))?
                .saturating_sub(1),
            has_tls: self.config.listener.tls.is_some(),
        })
    }
}

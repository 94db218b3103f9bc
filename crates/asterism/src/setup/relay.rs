//! The files of the relay operator. They share only the relay token with the cluster's.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_protocol::Schedules;
use asterism_relay::{MixingConfig, RateLimitConfig, RelayConfig};
use serde::{Deserialize, Serialize};

use super::authority::Authority;
use super::config_file::{retire_config, set_config_value};
use super::endpoint::check_reachability;
use super::exchange::{check_confidential_urls, check_servers, check_urls, load_exchanged_file};
use super::relay_zones::{assign_zones, select_added_zone};
use super::tokens::generate_token;
use super::{Endpoint, Gateways, Party, layout, save_cluster_file};
use crate::config::Config;
use crate::files::{
    create_private_directory, populate_directory, read_file, write_json_file, write_private_file,
};
use crate::input::read_toml;

const MAX_RELAY_COUNT: usize = 64;
const METRICS_PORT_OFFSET: i16 = 1;
const PEER_PORT_OFFSET: i16 = 2;
/// On one machine, one party runs everything, so a longer `max_delay_ms` would hide nothing.
const LOOPBACK_DELAY_MS: u64 = 1000;
/// An epoch lasts at least this many times `max_delay_ms`.
const MIN_DELAYS_PER_EPOCH: u64 = 100;
const SHARED_FILES: [&str; 5] = [
    layout::FORWARDING_FILE,
    layout::CA_FILE,
    layout::RELAY_CA_FILE,
    layout::RELAY_TOKENS_FILE,
    layout::PEER_TOKENS_FILE,
];

/// `relays.json`: what the cluster's operator needs to know about the relays. It has no secret.
#[derive(Serialize, Deserialize)]
pub struct RelayService {
    pub relays: Vec<RelayEntry>,
    /// What clients ship with instead of each server's own URL. The servers share their DNS names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_urls: Vec<String>,
    /// How many of the last `public_urls` lead to another region than the client's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fallback_url_count: Option<usize>,
    /// Absent if the relays use plain HTTP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// The cluster refuses the name of a removed relay, so an added one gets a higher number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_removed_number: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub struct RelayEntry {
    /// It is in the directory `relay-NUMBER`.
    pub number: usize,
    pub url: String,
    pub peer_url: String,
    /// Its `relay.mixing.zone`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
}

/// Returns the settings of the relays that `init` creates together with a cluster.
pub fn select_relay_settings(schedules: Schedules<'_>, is_loopback: bool) -> RelayConfig {
    let (mut config, mut mixing) = (RelayConfig::default(), MixingConfig::default());
    let length_ms =
        (schedules.iter()).fold(u64::MAX, |min_ms, own| own.get_min_length_ms().min(min_ms));
    mixing.max_delay_ms =
        (length_ms / MIN_DELAYS_PER_EPOCH).clamp(LOOPBACK_DELAY_MS, mixing.max_delay_ms);
    if is_loopback {
        // All simulated clients share one address.
        (mixing.max_delay_ms, mixing.min_sources) = (LOOPBACK_DELAY_MS, 1);
        config.rate_limit = RateLimitConfig::unlimited();
    }
    config.mixing = Some(mixing);
    config
}

impl RelayService {
    /// Writes `relays.json` and one `relay-N` directory with `settings` for each of `endpoints`.
    pub fn create(
        directory: &Path,
        endpoints: &[Endpoint],
        zones: &[String],
        gateways: &Gateways,
        mut settings: RelayConfig,
    ) -> Result<Self> {
        check_relay_count(endpoints.len())?;
        check_reachability(endpoints)?;
        let zones = assign_zones(endpoints, zones)?;
        let gateway_endpoints =
            Vec::from_iter(gateways.urls.iter().filter_map(|url| Endpoint::parse(url)));
        ensure!(
            endpoints[0].is_loopback() || !gateway_endpoints.iter().any(Endpoint::is_loopback),
            "the collectors listen on loopback, which relays on other hosts cannot reach"
        );
        let authority = (endpoints[0].has_tls)
            .then(|| Authority::generate("relay"))
            .transpose()?;
        if let Some(authority) = &authority {
            authority.save(&directory.join(layout::RELAY_AUTHORITY_FILE))?;
        }
        let service = Self {
            relays: Vec::from_iter(
                (1..)
                    .zip(endpoints)
                    .zip(zones)
                    .map(|((number, endpoint), zone)| RelayEntry::new(number, endpoint, zone)),
            ),
            public_urls: Vec::new(),
            fallback_url_count: None,
            max_removed_number: None,
            ca_certificate: (authority.as_ref())
                .map(|authority| authority.certificate_pem().to_owned()),
        };
        settings.gateway_urls = gateways.urls.clone();
        settings.gateway_ca_certificate_path =
            (gateways.ca_certificate.as_ref()).map(|_| layout::CA_FILE.into());
        settings.gateway_token_path = Some(layout::RELAY_TOKENS_FILE.into());
        let settings = Config {
            relay: Some(settings),
            ..Config::default()
        };
        let peer_token_file = generate_token() + "\n";
        for (index, endpoint) in endpoints.iter().enumerate() {
            let relay_directory = layout::get_relay_directory(directory, index + 1);
            service.write_relay(directory, &relay_directory, index, endpoint, &settings)?;
            gateways.write_credentials(&relay_directory)?;
            write_private_file(
                &relay_directory.join(layout::PEER_TOKENS_FILE),
                &peer_token_file,
            )?;
            if let Some(pem) = &service.ca_certificate {
                write_private_file(&relay_directory.join(layout::RELAY_CA_FILE), pem)?;
            }
        }
        write_json_file(&directory.join(layout::RELAY_SERVICE_FILE), &service)?;
        Ok(service)
    }

    pub fn load(path: &Path) -> Result<Self> {
        load_exchanged_file(path, layout::RELAY_SERVICE_FILE, |service: &Self| {
            check_relay_count(service.relays.len())?;
            let mut numbers = HashSet::new();
            for relay in &service.relays {
                ensure!(
                    numbers.insert(relay.number),
                    "{} is listed twice",
                    relay.format_name()
                );
            }
            let urls = service
                .relays
                .iter()
                .flat_map(|relay| [&relay.url, &relay.peer_url]);
            check_servers(urls, service.ca_certificate.as_deref())?;
            if let Some(count) = service.fallback_url_count {
                let url_count = service.public_urls.len();
                ensure!(
                    count < url_count,
                    "fallback_url_count is {count}, expected fewer than the {url_count} public_urls"
                );
            }
            check_urls(&service.public_urls)
        })
    }

    /// Like [`Self::load`], and refuses URLs that no client would use. The relay operator's own file
    /// may have one from release 0.3.0, which its commands must be able to replace.
    pub fn load_received(path: &Path) -> Result<Self> {
        let service = Self::load(path)?;
        let urls = (service.relays.iter()).flat_map(|relay| [&relay.url, &relay.peer_url]);
        check_confidential_urls(urls.chain(&service.public_urls))
            .with_context(|| format!("cannot import {}", path.display()))?;
        Ok(service)
    }

    /// Loads the file of the relay operator's `directory`.
    pub fn load_own(directory: &Path) -> Result<Self> {
        Self::load(&directory.join(layout::RELAY_SERVICE_FILE))
            .context("expected the directory that `asterism relay init` has written")
    }

    /// Replaces the URLs that clients ship with, and adds their names to the certificates.
    pub fn set_public_urls(
        &mut self,
        directory: &Path,
        mut urls: Vec<String>,
        fallback_urls: &[String],
    ) -> Result<()> {
        urls.extend_from_slice(fallback_urls);
        check_confidential_urls(&urls)?;
        Party::Relay.certify_urls(directory, &urls)?;
        self.public_urls = urls;
        self.fallback_url_count = (!fallback_urls.is_empty()).then_some(fallback_urls.len());
        Ok(())
    }

    /// Gives the relays `zones`, in their order. A shorter list repeats.
    pub fn set_zones(&mut self, directory: &Path, zones: &[String]) -> Result<()> {
        let zones = assign_zones(&Vec::from_iter(self.iterate_endpoints()), zones)?;
        for (relay, zone) in self.relays.iter_mut().zip(zones) {
            let relay_directory = layout::get_relay_directory(directory, relay.number);
            set_config_value(&relay_directory, "relay.mixing.zone", zone.as_str().into())?;
            relay.zone = zone;
        }
        Ok(())
    }

    /// Writes `relays.json`, and tells the cluster if it is in the same `directory`.
    pub fn publish(&self, directory: &Path) -> Result<()> {
        let path = directory.join(layout::RELAY_SERVICE_FILE);
        write_json_file(&path, self)?;
        if directory.join(ClusterFile::FILE_NAME).exists() {
            return self.import(directory);
        }
        eprintln!(
            "Send {} to the cluster's operator, who passes it to `asterism relay import`.",
            path.display()
        );
        Ok(())
    }

    /// Records the relays in the cluster of `directory`.
    pub fn import(&self, directory: &Path) -> Result<()> {
        let mut file = ClusterFile::load(directory)?;
        self.add_urls(&mut file);
        let mut is_changed = false;
        let is_loopback = |url: &String| Endpoint::parse(url).is_some_and(|url| url.is_loopback());
        // A cluster on loopback is also useful without its relays.
        if !file.collector_urls.iter().any(is_loopback) {
            for node_directory in layout::list_node_directories(directory)? {
                is_changed |=
                    set_config_value(&node_directory, "cluster.expect_relays", true.into())?;
            }
        }
        save_cluster_file(directory, &file)?;
        if is_changed {
            eprintln!(
                "Set cluster.expect_relays in each node-N/config.toml. Copy it before the node's next restart."
            );
        }
        eprintln!(
            "Recorded the relays in cluster.json. `asterism client-config` prints what clients ship with."
        );
        Ok(())
    }

    pub fn add_urls(&self, file: &mut ClusterFile) {
        file.relay_urls = self.relays.iter().map(|relay| relay.url.clone()).collect();
        file.public_relay_urls = self.public_urls.clone();
        file.fallback_relay_count = self.fallback_url_count;
        file.relay_ca_certificate = self.ca_certificate.clone();
    }

    /// Iterates over the first endpoint of each relay, as it was allocated.
    pub fn iterate_endpoints(&self) -> impl Iterator<Item = Endpoint> {
        let peers = self
            .relays
            .iter()
            .filter_map(|relay| Endpoint::parse(&relay.peer_url));
        peers.map(|peer| peer.with_port_offset(-PEER_PORT_OFFSET))
    }

    /// Writes a relay with the settings and credentials of the first, and returns its number.
    pub fn add_relay(
        &mut self,
        directory: &Path,
        endpoint: &Endpoint,
        zone: Option<&str>,
    ) -> Result<usize> {
        check_relay_count(self.relays.len() + 1)?;
        let zones = self.relays.iter().map(|relay| relay.zone.as_str());
        let zone = select_added_zone(self.iterate_endpoints().zip(zones), endpoint, zone)?;
        let template_directory = layout::get_relay_directory(directory, self.relays[0].number);
        let settings: Config = read_toml(&template_directory.join(layout::CONFIG_FILE))?;
        let last_number = self.relays.iter().map(|relay| relay.number).max();
        let number = (last_number.max(self.max_removed_number).unwrap_or(0) + 1..)
            .find(|&number| !layout::get_relay_directory(directory, number).exists())
            .expect("the range is unbounded");
        self.relays.push(RelayEntry::new(number, endpoint, zone));
        populate_directory(directory, |staging| {
            let index = self.relays.len() - 1;
            let relay_directory = layout::get_relay_directory(staging, number);
            self.write_relay(directory, &relay_directory, index, endpoint, &settings)?;
            for name in SHARED_FILES {
                let source = template_directory.join(name);
                if source.exists() {
                    write_private_file(&relay_directory.join(name), &read_file(&source)?)?;
                }
            }
            Ok(())
        })?;
        self.write_peer_urls(directory).map(|()| number)
    }

    pub fn find_number(&self, name: &str) -> Option<usize> {
        let relay = self.relays.iter().find(|relay| relay.format_name() == name);
        relay.map(|relay| relay.number)
    }

    /// Returns the number of the relay `name`, unless too few would remain without it.
    pub fn check_removal(&self, name: &str) -> Result<usize> {
        let number =
            (self.find_number(name)).with_context(|| format!("relays.json has no {name}"))?;
        check_relay_count(self.relays.len() - 1).context("add a relay before removing this one")?;
        Ok(number)
    }

    pub fn remove_relay(&mut self, directory: &Path, number: usize) -> Result<()> {
        self.relays.retain(|relay| relay.number != number);
        self.max_removed_number = self.max_removed_number.max(Some(number));
        self.write_peer_urls(directory)?;
        retire_config(&layout::get_relay_directory(directory, number))
    }

    fn list_peer_urls(&self, index: usize) -> Vec<String> {
        let peers = self.relays[index + 1..].iter().chain(&self.relays[..index]);
        peers.map(|peer| peer.peer_url.clone()).collect()
    }

    fn write_peer_urls(&self, directory: &Path) -> Result<()> {
        for (index, relay) in self.relays.iter().enumerate() {
            let relay_directory = layout::get_relay_directory(directory, relay.number);
            let urls = self.list_peer_urls(index).into_iter().collect();
            set_config_value(&relay_directory, "relay.mixing.peer_urls", urls)?;
        }
        Ok(())
    }

    /// Writes the files that differ between relays.
    fn write_relay(
        &self,
        directory: &Path,
        relay_directory: &Path,
        index: usize,
        endpoint: &Endpoint,
        settings: &Config,
    ) -> Result<()> {
        create_private_directory(relay_directory)?;
        Party::Relay.issue_identity(directory, relay_directory, endpoint, &self.public_urls)?;
        let mut config = endpoint.copy_settings(settings, self.iterate_endpoints());
        let relay = config.relay.as_mut();
        let relay = relay.context("config.toml of the first relay has no [relay] section")?;
        let metrics_endpoint = Endpoint {
            has_tls: false,
            ..endpoint.with_port_offset(METRICS_PORT_OFFSET)
        };
        endpoint.adapt_listener(&mut relay.listener);
        relay.metrics_listener = Some(metrics_endpoint.to_listener_config());
        let mixing = relay.mixing.get_or_insert_default();
        mixing.name = self.relays[index].format_name();
        mixing.zone = self.relays[index].zone.clone();
        mixing.peer_url = Some(self.relays[index].peer_url.clone());
        mixing.peer_listener = endpoint
            .with_port_offset(PEER_PORT_OFFSET)
            .to_listener_config();
        mixing.peer_urls = self.list_peer_urls(index);
        mixing.peer_ca_certificate_path = endpoint.has_tls.then(|| layout::RELAY_CA_FILE.into());
        write_private_file(
            &relay_directory.join(layout::CONFIG_FILE),
            &toml::to_string(&config)?,
        )
    }
}

impl RelayEntry {
    fn new(number: usize, endpoint: &Endpoint, zone: String) -> Self {
        Self {
            number,
            zone,
            url: endpoint.format_url(),
            peer_url: endpoint.with_port_offset(PEER_PORT_OFFSET).format_url(),
        }
    }

    fn format_name(&self) -> String {
        format!("relay-{}", self.number)
    }
}

fn check_relay_count(relay_count: usize) -> Result<()> {
    ensure!(
        (2..=MAX_RELAY_COUNT).contains(&relay_count),
        "the relay count is {relay_count}, expected 2 to {MAX_RELAY_COUNT}, because each upload is stored on two"
    );
    Ok(())
}

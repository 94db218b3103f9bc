//! `gateways.json`: all that the cluster's operator gives to the relay operator.

use std::path::Path;

use anyhow::{Result, ensure};
use asterism_credentials::is_valid_token;
use asterism_deployment::ClusterFile;
use serde::{Deserialize, Serialize};

use super::config_file::set_config_value;
use super::exchange::{check_confidential_urls, check_servers, load_exchanged_file};
use super::layout;
use super::signing_keys::ensure_signing_key;
use super::tokens::{TokenList, TokenRole};
use crate::config::Config;
use crate::files::{read_file, write_json_file, write_private_file};
use crate::input::read_toml;

const PEM_END_LINE: &str = "-----END CERTIFICATE-----";

/// How relays reach the collectors. Its only secret is `token`.
#[derive(Serialize, Deserialize)]
pub struct Gateways {
    pub urls: Vec<String>,
    /// Absent if the collectors use plain HTTP or publicly trusted certificates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    pub token: String,
}

impl Gateways {
    pub fn load(path: &Path) -> Result<Self> {
        load_exchanged_file(path, layout::GATEWAYS_FILE, |gateways: &Self| {
            ensure!(
                is_valid_token(&gateways.token),
                "token is invalid, expected a line of relay.tokens"
            );
            check_servers(&gateways.urls, gateways.ca_certificate.as_deref())?;
            check_confidential_urls(&gateways.urls)
        })
    }

    /// Describes the cluster of `directory`, after giving its nodes what relays need.
    pub fn describe_cluster(directory: &Path) -> Result<Self> {
        let file = ClusterFile::load(directory)?;
        let mut tokens = TokenList::load(directory, TokenRole::Relay)?;
        let mut new_files = Vec::new();
        if tokens.get_active_token().is_none() {
            tokens.add_token();
            tokens.save()?;
            new_files.push(layout::RELAY_TOKENS_FILE);
        }
        if ensure_signing_key(directory)? {
            new_files.push(layout::SIGNING_KEY_FILE);
        }
        for name in new_files {
            eprintln!(
                "Created each node-N/{name}. Copy it to nodes on other machines; they need no restart."
            );
        }
        Ok(Self {
            urls: file.collector_urls,
            ca_certificate: file.ca_certificate,
            token: tokens.get_active_token().expect("it was added").to_owned(),
        })
    }

    /// Writes the token and the CA of one relay.
    pub fn write_credentials(&self, relay_directory: &Path) -> Result<()> {
        if let Some(pem) = &self.ca_certificate {
            write_private_file(&relay_directory.join(layout::CA_FILE), pem)?;
        }
        let path = relay_directory.join(layout::RELAY_TOKENS_FILE);
        write_private_file(&path, &format!("{}\n", self.token))
    }

    /// Returns whether a relay of `directory` already has one of these collectors, this token, or a
    /// certificate of this CA. Each command of the cluster's operator changes only one of them.
    pub fn matches_relays(&self, directory: &Path) -> Result<bool> {
        let pem = self.ca_certificate.as_deref().unwrap_or_default();
        let certificates = Vec::from_iter(pem.split_inclusive(PEM_END_LINE).map(str::trim));
        for relay_directory in layout::list_relay_directories(directory)? {
            let config: Config = read_toml(&relay_directory.join(layout::CONFIG_FILE))?;
            // The update replaces a file that is missing.
            let [tokens, known_pem] = [layout::RELAY_TOKENS_FILE, layout::CA_FILE]
                .map(|name| read_file(&relay_directory.join(name)).unwrap_or_default());
            let mut urls = config.relay.iter().flat_map(|relay| &relay.gateway_urls);
            if urls.any(|url| self.urls.contains(url))
                || tokens.lines().any(|token| token == self.token)
                || (certificates.iter()).any(|text| !text.is_empty() && known_pem.contains(text))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Updates every relay of `directory`, and tells the operator what remains to do.
    pub fn update_relays(&self, directory: &Path) -> Result<()> {
        for relay_directory in layout::list_relay_directories(directory)? {
            self.write_credentials(&relay_directory)?;
            let urls = self.urls.iter().collect();
            set_config_value(&relay_directory, "relay.gateway_urls", urls)?;
        }
        eprintln!(
            "Updated each relay-N. Copy its files to relays on other machines. They need no restart."
        );
        Ok(())
    }
}

/// Passes a change of the collectors, their CA or the relay token on to the relays, if there are any.
pub fn publish_gateways(directory: &Path) -> Result<()> {
    let path = directory.join(layout::GATEWAYS_FILE);
    if !layout::list_relay_directories(directory)?.is_empty() {
        Gateways::describe_cluster(directory)?.update_relays(directory)?;
    }
    if path.exists() {
        write_json_file(&path, &Gateways::describe_cluster(directory)?)?;
        eprintln!(
            "Updated {}. The relay operator applies it with `asterism relay update`.",
            path.display()
        );
    }
    Ok(())
}

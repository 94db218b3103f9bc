//! The issuer's directory, and the settings with which relays and replicas redeem its tokens.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use asterism_collector::KeyFile;
use asterism_deployment::ClusterFile;
use asterism_enrollment::{
    CredentialVerifier, EnrollmentMode, IssuerConfig, SignedKeysFile, TokenKeyFile, TokenKeys,
};
use asterism_http::ListenerConfig;
use asterism_protocol::{EpochSchedule, NamedSchedule, Schedule, Schedules};
use asterism_token::{IssuerKey, MAX_TOKEN_COUNT};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, value_parser};

use super::config_file::set_config_value;
use super::{Endpoint, Host, Party, layout};
use crate::config::Config;
use crate::files::{
    create_private_directory, read_file, read_json_file, write_json_file, write_private_file,
};

/// The sessions of a client in an epoch of the default schedule, and in one of a shorter schedule.
const SESSION_COUNTS: [u64; 2] = [8, 3];

/// The parameters of a new issuer.
#[derive(Args)]
#[command(next_help_heading = "Enrollment")]
pub struct IssuerOptions {
    /// Create an issuer of session tokens, for the JWTs that a key of this JSON Web Key Set has signed.
    #[arg(long = "jwks", value_name = "FILE")]
    pub jwks_path: Option<PathBuf>,
    /// The `aud` that those JWTs have.
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "asterism",
        requires = "jwks_path"
    )]
    pub audience: String,
    /// The `iss` that those JWTs have. Set it if the keys also sign for other vendors [default: any]
    #[arg(long, value_name = "TEXT", requires = "jwks_path")]
    pub credential_issuer: Option<String>,
    /// The tokens that one enrollment gets in each epoch [default: twice a client's sessions, so 16]
    #[arg(long = "tokens-per-epoch", value_name = "N", requires = "jwks_path", value_parser = parse_token_count())]
    pub token_count: Option<u16>,
    /// The issuer's host [default: this machine]
    #[arg(long, value_name = "HOST", requires = "jwks_path")]
    pub issuer_host: Option<Host>,
}

pub fn parse_token_count() -> impl TypedValueParser<Value = u16> {
    value_parser!(u16).range(1..=i64::from(MAX_TOKEN_COUNT))
}

pub fn parse_mode() -> impl TypedValueParser<Value = EnrollmentMode> {
    PossibleValuesParser::new(["off", "counted", "required"])
        .try_map(|name| serde_json::from_value(name.into()))
}

/// Writes the issuer's directory below `output_directory`, for the cluster in `directory`.
pub fn create_issuer(
    directory: &Path,
    output_directory: &Path,
    endpoint: &Endpoint,
    (epochs, named_schedules): (EpochSchedule, &[NamedSchedule]),
    options: &IssuerOptions,
) -> Result<()> {
    let file = ClusterFile::load(directory)?;
    let mut endpoints = file
        .collector_urls
        .iter()
        .filter_map(|url| Endpoint::parse(url));
    ensure!(
        !endpoint.is_loopback() || endpoints.all(|collector| collector.is_loopback()),
        "a cluster on separate machines needs --issuer-host"
    );
    ensure!(
        endpoint.has_tls == file.ca_certificate.is_some(),
        "--issuer-host is not on loopback, which needs a cluster that was created with TLS"
    );
    let jwks_path = (options.jwks_path.as_ref()).context("an issuer needs --jwks")?;
    CredentialVerifier::load(jwks_path, &options.audience, None)?;
    let issuer_directory = output_directory.join(layout::ISSUER_DIRECTORY);
    create_private_directory(&issuer_directory)?;
    let metrics_address = endpoint.with_port_offset(1).format_listen_address();
    let config = Config {
        issuer: Some(IssuerConfig {
            listener: endpoint.to_listener_config(),
            metrics_listener: Some(ListenerConfig::new(metrics_address)),
            audience: options.audience.clone(),
            credential_issuer: options.credential_issuer.clone(),
            ..IssuerConfig::default()
        }),
        ..Config::default()
    };
    let get_path = |name| issuer_directory.join(name);
    write_private_file(&get_path(layout::CONFIG_FILE), &toml::to_string(&config)?)?;
    write_private_file(&get_path(layout::JWKS_FILE), &read_file(jwks_path)?)?;
    let seed = rand::random();
    write_json_file(
        &get_path(layout::TOKEN_KEY_FILE),
        &TokenKeyFile { seed, epochs },
    )?;
    Party::Cluster.issue_identity(directory, &issuer_directory, endpoint, &[])?;
    let token_count =
        (options.token_count).unwrap_or_else(|| select_token_count(epochs, named_schedules));
    write_signed_keys(directory, &issuer_directory, token_count)
}

/// Leaves as many tokens for failed sessions as for the others.
fn select_token_count(epochs: EpochSchedule, named_schedules: &[NamedSchedule]) -> u16 {
    let count_epochs = |own: Schedule| (epochs.length_s * 1000).div_ceil(own.get_min_length_ms());
    let epoch_counts = Schedules::new(epochs, named_schedules)
        .iter()
        .map(count_epochs);
    let session_count = SESSION_COUNTS[0].max(SESSION_COUNTS[1] * epoch_counts.max().unwrap_or(1));
    (2 * session_count).min(MAX_TOKEN_COUNT.into()) as u16
}

/// Signs the keys of the issuer in `directory` again. By default a batch keeps its size.
pub fn sign_issuer_keys(directory: &Path, token_count: Option<u16>) -> Result<()> {
    let issuer_directory = directory.join(layout::ISSUER_DIRECTORY);
    let read_token_count = || -> Result<u16> {
        let path = issuer_directory.join(layout::SIGNED_KEYS_FILE);
        let file: SignedKeysFile = read_json_file(&path, layout::SIGNED_KEYS_FILE)?;
        let document = hex::decode(file.documents.first().map_or("", String::as_str))?;
        Ok(IssuerKey::parse_unverified(&document)?.token_count)
    };
    write_signed_keys(
        directory,
        &issuer_directory,
        token_count.map_or_else(read_token_count, Ok)?,
    )?;
    eprintln!(
        "Updated issuer/{}. Copy it to the issuer's machine; it needs no restart.",
        layout::SIGNED_KEYS_FILE
    );
    Ok(())
}

/// Sets `mode` for the relays and replicas in `directory`, and gives them the key in `key_path`.
/// Returns the directories whose configuration has changed.
pub fn set_enrollment_mode(
    directory: &Path,
    mode: EnrollmentMode,
    key_path: Option<&Path>,
) -> Result<Vec<PathBuf>> {
    let own_key_path = directory
        .join(layout::ISSUER_DIRECTORY)
        .join(layout::TOKEN_KEY_FILE);
    let key_path = key_path.or(own_key_path.exists().then_some(&own_key_path));
    key_path.map(TokenKeys::load).transpose()?;
    let name = serde_json::to_value(mode)?;
    let mut changed_directories = Vec::new();
    for (key, process_directories) in [
        (
            "randomness.enrollment.mode",
            layout::list_replica_directories(directory)?,
        ),
        (
            "relay.enrollment.mode",
            layout::list_relay_directories(directory)?,
        ),
    ] {
        for process_directory in process_directories {
            let path = process_directory.join(layout::TOKEN_KEY_FILE);
            match key_path {
                _ if mode == EnrollmentMode::Off => {}
                Some(source) => write_private_file(&path, &read_file(source)?)?,
                None => ensure!(
                    path.exists(),
                    "{} is missing; pass the issuer's file as --key",
                    path.display()
                ),
            }
            if set_config_value(
                &process_directory,
                key,
                name.as_str().unwrap_or_default().into(),
            )? {
                changed_directories.push(process_directory);
            }
        }
    }
    // A collector that takes reports from anyone would be a route around the relays.
    for node_directory in layout::list_node_directories(directory)? {
        if mode == EnrollmentMode::Required
            && Config::load(&node_directory.join(layout::CONFIG_FILE))?
                .collector
                .is_some()
            && set_config_value(
                &node_directory,
                "collector.require_sender_token",
                true.into(),
            )?
        {
            changed_directories.push(node_directory);
        }
    }
    Ok(changed_directories)
}

fn write_signed_keys(directory: &Path, issuer_directory: &Path, token_count: u16) -> Result<()> {
    let path = layout::find_node_directories(directory)?[0].join(layout::SIGNING_KEY_FILE);
    let file = KeyFile::parse(&read_file(&path)?)
        .map_err(|reason| anyhow!("{} is not a valid key file: {reason}", path.display()))?;
    let signing_keys = Vec::from_iter(file.entries.iter().map(|entry| entry.to_signing_key()));
    let keys = TokenKeys::load(&issuer_directory.join(layout::TOKEN_KEY_FILE))?;
    let sign_key = |index| hex::encode(keys.get_issuer_key(index, token_count).sign(&signing_keys));
    let documents = Vec::from_iter((0..=u8::MAX).map(sign_key));
    write_json_file(
        &issuer_directory.join(layout::SIGNED_KEYS_FILE),
        &SignedKeysFile { documents },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_quota_covers_the_sessions_of_the_shortest_schedule_twice() {
        let epochs = EpochSchedule::default();
        for (length_s, expected) in [(Schedule::CALENDAR_MONTH, 16), (86_400, 42), (3600, 500)] {
            let named = Schedules::new(epochs, &[]).create_named("other", length_s, 0);
            assert_eq!(select_token_count(epochs, &[named.unwrap()]), expected);
        }
    }
}

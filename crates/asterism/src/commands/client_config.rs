//! `client-config`: everything that a client ships with. None of it is secret.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use asterism_deployment::{ClusterFile, ListenerKind, Replicas};
use asterism_envelope::{CONFIGURATION_PATH, EpochConfiguration, VerificationKey};
use asterism_query::documents::MetricList;
use clap::Args;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::DirectoryArgument;
use crate::operator_client::OperatorClient;
use crate::terminal::print_json;

/// Covers the time in which a collector loads a new `signing.key`.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Leave out the retired metrics. An application that still records one then gets an error.
    #[arg(long)]
    omit_retired: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let directory = &arguments.cluster.directory;
    let file = ClusterFile::load(directory)?;
    let verification_key = (file
        .verification_key
        .filter(|_| !file.relay_urls.is_empty()))
    .context("cluster.json has no relays; run `asterism relay import` or `asterism relay init`")?;
    let client = OperatorClient::load(directory)?;
    let MetricList {
        mut metrics,
        retired,
        ..
    } = client.list_metrics().await?;
    metrics.retain(|metric| !(arguments.omit_retired && retired.contains_key(metric.name())));
    verify_key(&file, &verification_key).await?;
    let certificates = [file.relay_ca_certificate, file.randomness_ca_certificate];
    let certificates: Option<String> = certificates
        .into_iter()
        .flatten()
        .reduce(|pem, next| pem + &next);
    let select_urls = |public_urls: Vec<String>, own_urls| match public_urls.is_empty() {
        true => own_urls,
        false => public_urls,
    };
    let settings = client.get_status().await?.settings;
    let mut document = json!({
        "relay_urls": select_urls(file.public_relay_urls, file.relay_urls),
        "verification_key": verification_key,
        "standby_verification_keys": file.standby_verification_keys,
        "randomness_urls": select_urls(file.public_randomness_urls, file.randomness_urls),
        "root_certificates": certificates,
        "epochs": settings.schedule,
        "metrics": metrics,
    });
    // Clients of release 0.3 refuse an unknown member.
    if !settings.named_schedules.is_empty() {
        document["named_schedules"] = json!(settings.named_schedules);
    }
    if let Some(count) = file.fallback_relay_count {
        document["fallback_relay_count"] = json!(count);
    }
    print_json(&document)
}

/// Fails if the cluster does not sign with `key`, because a release with it could never report.
async fn verify_key(file: &ClusterFile, key: &VerificationKey) -> Result<()> {
    let fetch_configuration = async |kind| {
        let servers = Replicas::new(file, kind, VERIFICATION_TIMEOUT)?;
        servers.fetch_document(CONFIGURATION_PATH).await
    };
    let deadline = Instant::now() + VERIFICATION_TIMEOUT;
    loop {
        // A relay serves a new key later, but a build machine may have no access to a collector.
        let result = match fetch_configuration(ListenerKind::Collector).await {
            Err(_) => fetch_configuration(ListenerKind::Relay).await,
            result => result,
        };
        match result {
            Ok(document) if EpochConfiguration::verify(&document, key).is_ok() => return Ok(()),
            Ok(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
            Ok(_) => bail!(
                "the cluster does not sign with verification_key {key} of cluster.json, so a \
                 client with it could not report. Use the cluster.json of the last `signing-key` \
                 command. After a rotation, copy the key file to the nodes, and allow the relays \
                 their max_delay"
            ),
            Err(error) => {
                eprintln!(
                    "warning: verification_key of cluster.json is unverified, because no \
                     collector or relay serves a configuration: {error:#}"
                );
                return Ok(());
            }
        }
    }
}

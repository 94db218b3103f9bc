//! `client-config`: everything that a client ships with. None of it is secret.

use std::path::Path;

use anyhow::{Context, Result};
use asterism_deployment::ClusterFile;
use asterism_query::documents::MetricList;
use serde_json::json;

use crate::operator_client::OperatorClient;
use crate::terminal::print_json;

pub async fn run_command(directory: &Path) -> Result<()> {
    let file = ClusterFile::load(directory)?;
    let verification_key = (file
        .verification_key
        .filter(|_| !file.relay_urls.is_empty()))
    .context("cluster.json has no relays; run `asterism relay import` or `asterism relay init`")?;
    let client = OperatorClient::load(directory)?;
    let certificates = [file.relay_ca_certificate, file.randomness_ca_certificate];
    let certificates: Option<String> = certificates
        .into_iter()
        .flatten()
        .reduce(|pem, next| pem + &next);
    let MetricList {
        mut metrics,
        retired,
        ..
    } = client.list_metrics().await?;
    metrics.retain(|metric| !retired.contains_key(metric.name()));
    let select_urls = |public_urls: Vec<String>, own_urls| match public_urls.is_empty() {
        true => own_urls,
        false => public_urls,
    };
    print_json(&json!({
        "relay_urls": select_urls(file.public_relay_urls, file.relay_urls),
        "verification_key": verification_key,
        "standby_verification_keys": file.standby_verification_keys,
        "randomness_urls": select_urls(file.public_randomness_urls, file.randomness_urls),
        "root_certificates": certificates,
        "epochs": client.get_status().await?.settings.schedule,
        "metrics": metrics,
    }))
}

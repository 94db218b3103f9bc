//! The arguments with which commands select an epoch and its rows.

use anyhow::{Error, Result};
use asterism_protocol::Epoch;
use asterism_query::documents::EpochSelector;
use clap::Args;

use crate::operator_client::OperatorClient;

#[derive(Args)]
pub struct RowSelection {
    /// Name of the metric.
    #[arg(long, value_name = "NAME")]
    metric: String,
    /// An epoch number, "current" or "last-closed".
    #[arg(long, default_value = "current")]
    epoch: EpochSelector,
    /// The value of the first attribute. Repeat the option for each further attribute.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    prefix: Vec<String>,
}

impl RowSelection {
    /// Returns the selected epoch, and the path of the metric's `resource` in it.
    pub async fn resolve_path(
        &self,
        client: &OperatorClient,
        resource: &str,
    ) -> Result<(Epoch, String)> {
        let epoch = resolve_epoch(client, self.epoch).await?;
        client.find_metric(&self.metric).await?;
        Ok((epoch, self.build_path(epoch, resource)))
    }

    /// Returns the path of the metric's `resource` in `epoch`.
    pub fn build_path(&self, epoch: Epoch, resource: &str) -> String {
        format!("/v1/epochs/{epoch}/metrics/{}/{resource}", self.metric)
    }

    pub fn metric_name(&self) -> &str {
        &self.metric
    }

    /// Returns the `prefix` parameters.
    pub fn build_query(&self) -> Vec<(&'static str, String)> {
        self.prefix
            .iter()
            .map(|value| ("prefix", value.clone()))
            .collect()
    }
}

pub async fn resolve_epoch(client: &OperatorClient, selector: EpochSelector) -> Result<Epoch> {
    if let EpochSelector::Number(epoch) = selector {
        return Ok(epoch);
    }
    let list = client.list_epochs().await?;
    selector.find_epoch(&list).map_err(Error::msg)
}

//! The arguments with which commands select an epoch and its rows.

use anyhow::{Error, Result};
use asterism_protocol::Epoch;
use asterism_query::documents::{EpochSelector, MetricDocument};
use clap::Args;

use crate::operator_client::OperatorClient;

#[derive(Args)]
pub struct RowSelection {
    /// Name of the metric.
    #[arg(long, value_name = "NAME")]
    metric: String,
    /// "current", "last-closed", a period such as 2027-01-10, 2027-W01 or 2027-01, or an epoch number.
    /// For a metric with an aggregate, a period is the one that was measured.
    #[arg(long, default_value = "current")]
    epoch: EpochSelector,
    /// The value of the first attribute. Repeat the option for each further attribute.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    prefix: Vec<String>,
    /// Count only the reports with this value. Filters on one attribute are alternatives.
    #[arg(long = "filter", value_name = "ATTRIBUTE=VALUE")]
    filters: Vec<String>,
}

impl RowSelection {
    /// Returns the selected epoch, and the path of the metric's `resource` in it.
    pub async fn resolve_path(
        &self,
        client: &OperatorClient,
        resource: &str,
    ) -> Result<(Epoch, String)> {
        let metric = client.find_metric(&self.metric).await?;
        let epoch = match self.epoch {
            // The period's totals are in the following epoch.
            EpochSelector::Period(period) if metric.aggregate().is_some() => {
                client.prefer_confirmed_node().await?;
                let path = format!("/v1/epochs/{period}/metrics/{}", self.metric);
                let document: MetricDocument = client.get_json(&path, &[]).await?;
                document.summary.epoch
            }
            selector => resolve_epoch(client, selector, metric.schedule()).await?,
        };
        Ok((epoch, self.build_path(epoch, resource)))
    }

    /// Returns the path of the metric's `resource` in `epoch`.
    pub fn build_path(&self, epoch: Epoch, resource: &str) -> String {
        format!("/v1/epochs/{epoch}/metrics/{}/{resource}", self.metric)
    }

    pub fn metric_name(&self) -> &str {
        &self.metric
    }

    /// Returns the `prefix` and `filter` parameters.
    pub fn build_query(&self) -> Vec<(&'static str, String)> {
        let prefix = self.prefix.iter().map(|value| ("prefix", value.clone()));
        let filters = self.filters.iter().map(|text| ("filter", text.clone()));
        prefix.chain(filters).collect()
    }
}

/// `schedule` is the name of the schedule, or `None` for the default one.
pub async fn resolve_epoch(
    client: &OperatorClient,
    selector: EpochSelector,
    schedule: Option<&str>,
) -> Result<Epoch> {
    if let EpochSelector::Number(epoch) = selector {
        client.prefer_confirmed_node().await?;
        return Ok(epoch);
    }
    let list = client.list_epochs(selector, schedule).await?;
    selector.find_epoch(&list, schedule).map_err(Error::msg)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use asterism_cluster_api::EpochState;
    use asterism_deployment::ClusterFile;
    use asterism_query::documents::{EpochList, EpochSummary};

    use super::*;

    /// Returns the URL of a mock node. Epochs 0 to 2 are due to close.
    fn serve_epoch_list(closed_count: u32, is_stale: bool) -> String {
        serve_epochs_until(3, closed_count, is_stale)
    }

    /// Only `current_epoch` ends in the future by the command's clock.
    fn serve_epochs_until(current_epoch: u32, closed_count: u32, is_stale: bool) -> String {
        let epochs = (0..=current_epoch).map(|epoch| EpochSummary {
            epoch: Epoch::new(epoch),
            schedule: None,
            period: Default::default(),
            state: match epoch < closed_count {
                true => EpochState::Closed,
                false => EpochState::Grace,
            },
            is_incomplete: false,
            is_stale: false,
            measured: None,
            start_ms: 0,
            end_ms: if epoch < current_epoch { 0 } else { u64::MAX },
            close_ms: if epoch < current_epoch { 0 } else { u64::MAX },
        });
        let list = EpochList {
            current_epoch: Epoch::new(current_epoch),
            named_current_epochs: Default::default(),
            epochs: epochs.collect(),
            is_stale,
        };
        let body = serde_json::to_string(&list).unwrap();
        let response = format!("HTTP/1.0 200 OK\r\n\r\n{body}");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                if lines.any(|line| line.is_empty()) {
                    stream.write_all(response.as_bytes()).ok();
                }
            }
        });
        url
    }

    #[tokio::test]
    async fn numbered_epoch_is_read_at_a_stale_node_only_if_all_are_stale() {
        for stale_flags in [[true, false], [false, true], [true, true]] {
            let urls = stale_flags.map(|is_stale| serve_epoch_list(3, is_stale));
            let cluster = ClusterFile {
                operator_urls: urls.to_vec(),
                ..ClusterFile::default()
            };
            let client = OperatorClient::new(cluster).unwrap();
            let epoch = resolve_epoch(&client, EpochSelector::Number(Epoch::new(1)), None).await;
            assert_eq!(epoch.unwrap(), Epoch::new(1));
            if let Some(index) = stale_flags.iter().position(|is_stale| !is_stale) {
                assert_eq!(client.preferred_url(), urls[index]);
            }
            let epoch = resolve_epoch(&client, EpochSelector::Current, None).await;
            assert_eq!(epoch.unwrap(), Epoch::new(3));
        }
    }

    #[tokio::test]
    async fn command_with_a_clock_behind_resolves_current_at_a_confirmed_node() {
        let urls = [serve_epochs_until(2, 2, true), serve_epoch_list(3, false)];
        for indexes in [[0, 1], [1, 0]] {
            let cluster = ClusterFile {
                operator_urls: indexes.map(|index| urls[index].clone()).into(),
                ..ClusterFile::default()
            };
            let client = OperatorClient::new(cluster).unwrap();
            let epoch = resolve_epoch(&client, EpochSelector::Current, None).await;
            assert_eq!(epoch.unwrap(), Epoch::new(3));
        }
    }

    #[tokio::test]
    async fn last_closed_epoch_is_resolved_if_one_node_has_missed_its_close() {
        for closed_counts in [[2, 3], [0, 3], [3, 2]] {
            let urls = closed_counts.map(|count| serve_epoch_list(count, count < 3));
            let cluster = ClusterFile {
                operator_urls: urls.to_vec(),
                ..ClusterFile::default()
            };
            let client = OperatorClient::new(cluster).unwrap();
            let epoch = resolve_epoch(&client, EpochSelector::LastClosed, None).await;
            assert_eq!(epoch.unwrap(), Epoch::new(2));
            assert_eq!(
                client.preferred_url(),
                urls[usize::from(closed_counts[1] == 3)]
            );
        }
    }
}

//! Reads from the operator API. The documents are declared here, apart from the server's types, so
//! that verification also checks the documented field names.

use std::borrow::Cow;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind, Replicas, send_request};
use asterism_protocol::{Epoch, Metric};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::SimulationOptions;

const MAX_PAGE_SIZE: &str = "10000";
const PROBE_READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct EpochDocument {
    pub reports: ReportCounters,
    pub row_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct ReportCounters {
    pub accepted: u64,
    pub duplicate: u64,
    pub counted: u64,
    pub sealed: u64,
    pub invalid: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Row {
    pub values: Vec<String>,
    pub clients: u64,
    pub reports: u64,
}

#[derive(Deserialize)]
struct ValuesPage {
    values: Vec<ValueEntry>,
}

#[derive(Deserialize)]
struct ValueEntry {
    value: String,
}

pub(crate) struct ResultReader {
    replicas: Replicas,
    token: String,
}

impl ResultReader {
    pub fn new(cluster: &ClusterFile, options: &SimulationOptions) -> Result<Self> {
        let replicas = Replicas::new(cluster, ListenerKind::Operator, options.stall_timeout())?;
        Ok(Self::from_replicas(replicas, cluster, options))
    }

    /// For small queries, which soon leave a node that has stopped answering.
    pub fn for_probes(cluster: &ClusterFile, options: &SimulationOptions) -> Result<Self> {
        let (kind, timeout) = (ListenerKind::Operator, options.stall_timeout());
        let replicas = Replicas::with_read_timeout(cluster, kind, timeout, PROBE_READ_TIMEOUT)?;
        Ok(Self::from_replicas(replicas, cluster, options))
    }

    fn from_replicas(
        replicas: Replicas,
        cluster: &ClusterFile,
        options: &SimulationOptions,
    ) -> Self {
        // Otherwise one node would merge the exports of all partitions.
        (0..options.partition.index).for_each(|_| replicas.rotate_replica());
        Self {
            replicas,
            token: cluster.operator_token.clone(),
        }
    }

    pub async fn get_epoch(&self, epoch: Epoch) -> Result<EpochDocument> {
        self.get_json(&format!("/v1/epochs/{epoch}"), &[])
            .await
            .with_context(|| format!("cannot read the counters of epoch {epoch}"))
    }

    /// Returns whether the row with `values` is published.
    pub async fn is_published(
        &self,
        epoch: Epoch,
        metric: &Metric,
        values: &[Cow<'_, str>],
    ) -> Result<bool> {
        let (value, parent) = values
            .split_last()
            .expect("a prefix has at least one value");
        let mut query: Vec<_> = parent
            .iter()
            .map(|value| ("prefix", value.as_ref()))
            .collect();
        query.extend([("search", value.as_ref()), ("limit", MAX_PAGE_SIZE)]);
        let path = format!("/v1/epochs/{epoch}/metrics/{}/values", metric.name());
        let page: ValuesPage = self.get_json(&path, &query).await?;
        Ok(page.values.iter().any(|entry| entry.value == *value))
    }

    /// Returns every published row of `metric`.
    pub async fn export_rows(&self, epoch: Epoch, metric: &Metric) -> Result<Vec<Row>> {
        let name = metric.name();
        let export = self.replicas.retry_request(|client, url| async move {
            let url = format!("{url}/v1/epochs/{epoch}/metrics/{name}/export?format=jsonl");
            let body = send_request(client.get(url).bearer_auth(&self.token))
                .await?
                .bytes()
                .await?;
            ensure!(
                body.is_empty() || body.ends_with(b"\n"),
                "the export ends inside a row"
            );
            Ok(body)
        });
        let body = export
            .await
            .with_context(|| format!("cannot export {name} in epoch {epoch}"))?;
        let rows: Result<_, _> = serde_json::Deserializer::from_slice(&body)
            .into_iter()
            .collect();
        rows.with_context(|| format!("the export of {name} in epoch {epoch} is not valid JSONL"))
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> Result<T> {
        self.replicas
            .retry_request(|client, url| async move {
                let request = client
                    .get(format!("{url}{path}"))
                    .query(query)
                    .bearer_auth(&self.token);
                Ok(send_request(request).await?.json().await?)
            })
            .await
    }
}

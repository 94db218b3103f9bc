//! The JSON bodies of the operator API.

mod comparison;
mod results;
pub(crate) mod schemas;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use arrayvec::ArrayString;
use asterism_cluster_api::{EpochState, MetricAnnotations};
use asterism_protocol::{Epoch, Metric};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use self::comparison::*;
pub use self::results::*;

/// The response to `GET /v1/epochs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EpochList {
    /// The current epoch of the default schedule, by the clocks of a majority.
    #[schemars(with = "u32")]
    pub current_epoch: Epoch,
    /// The same for each named schedule.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, u32>")]
    pub named_current_epochs: BTreeMap<String, Epoch>,
    /// The epochs that have started and have not expired, by schedule and then ascending.
    pub epochs: Vec<EpochSummary>,
    /// The node reaches no metadata leader, and may have missed a rollover, a close or a mark.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stale: bool,
}

/// The name of a schedule or of a period.
pub type ShortName = ArrayString<32>;

/// An epoch in a path or in the option `--epoch`.
#[derive(Clone, Copy, Debug)]
pub enum EpochSelector {
    /// This epoch.
    Number(Epoch),
    /// The current epoch.
    Current,
    /// The latest closed epoch.
    LastClosed,
    /// The epoch that describes this period: see [`EpochSummary::get_described_period`].
    Period(ShortName),
}

impl EpochSelector {
    /// Returns the selected epoch of the `schedule` with this name, or why there is none. `None` is
    /// the default schedule.
    pub fn find_epoch(
        self,
        list: &EpochList,
        schedule: Option<&str>,
    ) -> Result<Epoch, &'static str> {
        let mut epochs =
            (list.epochs.iter()).filter(|summary| summary.schedule.as_deref() == schedule);
        match self {
            Self::Number(epoch) => Ok(epoch),
            _ if list.is_stale => Err(
                "the node reaches no metadata leader, so its list of epochs may be outdated; \
                 select the epoch by its number",
            ),
            Self::Current => schedule
                .map_or(Some(list.current_epoch), |name| {
                    list.named_current_epochs.get(name).copied()
                })
                .ok_or("the cluster has no schedule with this name"),
            Self::Period(period) => epochs
                .find(|summary| summary.get_described_period().period == period)
                .map(|summary| summary.epoch)
                .ok_or("the schedule has no epoch with results in this period"),
            Self::LastClosed => epochs
                .rfind(|summary| summary.state == EpochState::Closed)
                .map(|summary| summary.epoch)
                .ok_or("no closed epoch has results"),
        }
    }
}

impl FromStr for EpochSelector {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text, text.parse()) {
            ("current", _) => Ok(Self::Current),
            ("last-closed", _) => Ok(Self::LastClosed),
            (_, Ok(number)) => Ok(Self::Number(Epoch::new(number))),
            _ => (ShortName::from(text).ok())
 .filter(|_| text.split_once('-').is_some_and(|(year, _)| year.len() == 4 && year.parse::<u16>().is_ok()))
 .map(Self::Period).ok_or("expected an epoch number, \"current\" or \"last-closed\", or a period such as 2027-01-10, 2027-W01 or 2027-01"),
        }
    }
}

/// The state and schedule of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EpochSummary {
    /// The epoch.
    #[schemars(with = "u32")]
    pub epoch: Epoch,
    /// The name of its schedule. The default schedule has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub schedule: Option<ShortName>,
    /// Its month, its week or its start: `2027-01`, `2027-W01`, `2027-01-10` or `2027-01-10T05:00:00Z`.
    #[serde(default, skip_serializing_if = "ShortName::is_empty")]
    #[schemars(with = "String")]
    pub period: ShortName,
    /// Its lifecycle state. Counts are final once it is `closed`.
    #[schemars(with = "schemas::EpochState")]
    pub state: EpochState,
    /// True if acknowledged reports may be missing.
    pub is_incomplete: bool,
    /// The epoch is closed and complete in the metadata of a node that reaches no metadata leader.
    /// It may have been marked incomplete since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stale: bool,
    /// Unix time of its start.
    pub start_ms: u64,
    /// Unix time of its end.
    pub end_ms: u64,
    /// Unix time of the end of its grace period.
    pub close_ms: u64,
    /// Only in the results of a metric with an `aggregate`: the previous period, which they describe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured: Option<Period>,
}

/// The time of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Period {
    /// Its name, as in [`EpochSummary::period`].
    #[schemars(with = "String")]
    pub period: ShortName,
    /// Unix time of its start.
    pub start_ms: u64,
    /// Unix time of its end.
    pub end_ms: u64,
}

impl EpochSummary {
    /// Returns the epoch's name in file names: its number, or for a named schedule `daily-2027-01-10`.
    /// For an aggregate, it is `measured-2027-W01`.
    pub fn format_file_name(&self) -> String {
        let period = self.get_described_period().period.replace(':', "");
        match (self.measured, self.schedule) {
            (Some(_), _) => format!("measured-{period}"),
            (None, Some(schedule)) => format!("{schedule}-{period}"),
            (None, None) => self.epoch.to_string(),
        }
    }

    /// Returns the period in which clients measured what the epoch has.
    pub fn get_described_period(&self) -> Period {
        self.measured.unwrap_or(Period {
            period: self.period,
            start_ms: self.start_ms,
            end_ms: self.end_ms,
        })
    }

    /// Returns the finality of the epoch's counts.
    pub fn finality(&self) -> Finality {
        Finality::new(self.state, self.is_incomplete, self.is_stale)
    }
}

/// Whether the counts of an epoch can still change, or lack reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// The counts can increase.
    Provisional,
    /// The epoch is closed.
    Final,
    /// The epoch is closed, but the node cannot confirm that it is still complete.
    Unconfirmed,
    /// Acknowledged reports may be missing.
    Incomplete,
}

impl Finality {
    /// Returns the finality of an epoch in `state`.
    pub fn new(state: EpochState, is_incomplete: bool, is_stale: bool) -> Self {
        match state {
            _ if is_incomplete => Self::Incomplete,
            EpochState::Closed if is_stale => Self::Unconfirmed,
            EpochState::Closed => Self::Final,
            _ => Self::Provisional,
        }
    }
}

impl fmt::Display for Finality {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Provisional => "provisional",
            Self::Final => "final",
            Self::Unconfirmed => "unconfirmed",
            Self::Incomplete => "incomplete",
        })
    }
}

/// The response to `GET /v1/epochs/{epoch}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EpochDocument {
    /// The state and schedule.
    #[serde(flatten)]
    pub summary: EpochSummary,
    /// Report totals over all metrics.
    pub reports: ReportCounts,
    /// Published rows over all metrics.
    pub row_count: u64,
}

/// The reports of an epoch, by the outcome of their first layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReportCounts {
    /// Distinct reports. Once the epoch is closed, `counted + sealed + invalid`.
    pub accepted: u64,
    /// Further copies of accepted reports.
    pub duplicate: u64,
    /// The first layer is revealed.
    pub counted: u64,
    /// The first layer is below its threshold.
    pub sealed: u64,
    /// The first layer is invalid.
    pub invalid: u64,
}

/// The response to `GET /v1/epochs/{epoch}/metrics/{name}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MetricDocument {
    /// The state and schedule of the epoch.
    #[serde(flatten)]
    pub summary: EpochSummary,
    /// The name of the metric.
    pub metric: String,
    /// `None` for a differentially private metric, and in an epoch that release 0.1 may have counted.
    pub reports: Option<MetricReports>,
}

/// The reports of one metric in one epoch, by the outcome of their first layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MetricReports {
    /// Distinct reports: `counted + sealed + invalid`.
    pub accepted: u64,
    /// The first layer is revealed.
    pub counted: u64,
    /// The first layer is below its threshold.
    pub sealed: u64,
    /// The first layer is invalid.
    pub invalid: u64,
}

/// The response to `GET /v1/metrics`, and the body of `POST /v1/metrics`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MetricList {
    /// The definitions.
    #[serde(flatten, with = "metric_lists")]
    #[schemars(with = "schemas::MetricLists")]
    pub metrics: Vec<Metric>,
    /// By name, the last epoch that accepts the reports of each retired metric. A request's is ignored.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, u32>")]
    pub retired: BTreeMap<String, Epoch>,
    /// By name. A request replaces the entries that it has, and a response omits empty ones.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, schemas::MetricAnnotations>")]
    pub annotations: BTreeMap<String, MetricAnnotations>,
}

/// Fails if the definitions of the active `metrics` are too large for a collector's `/v1/config`.
pub fn validate_definitions_size<'a>(
    metrics: impl IntoIterator<Item = &'a Metric>,
) -> Result<(), String> {
    /// Clients read 16 MiB. The difference is for concurrent registrations at other nodes.
    const MAX_SIZE_BYTES: usize = 12 << 20;
    match measure_definitions(metrics) {
        ..=MAX_SIZE_BYTES => Ok(()),
        size_bytes => Err(format!(
            "the definitions of the active metrics would have {size_bytes} bytes of JSON, expected \
             at most {MAX_SIZE_BYTES}, because clients download them; omit or retire some metrics"
        )),
    }
}

/// Fails if `metrics`, which include the retired ones, are too large for the nodes.
pub fn validate_registered_size<'a>(
    metrics: impl IntoIterator<Item = &'a Metric>,
) -> Result<(), String> {
    /// The metadata and each shard have all definitions, and a node receives them in one message.
    const MAX_SIZE_BYTES: usize = 96 << 20;
    match measure_definitions(metrics) {
        ..=MAX_SIZE_BYTES => Ok(()),
        size_bytes => Err(format!(
            "the definitions of all metrics, retired ones included, would have {size_bytes} bytes \
             of JSON, expected at most {MAX_SIZE_BYTES}; shorten the new ones' lists of values"
        )),
    }
}

/// Returns the size of the JSON array of `metrics`.
fn measure_definitions<'a>(metrics: impl IntoIterator<Item = &'a Metric>) -> usize {
    let encode_metric = |metric| serde_json::to_vec(metric).expect("a metric has a JSON form");
    let sizes = (metrics.into_iter()).map(|metric| encode_metric(metric).len() + ",".len());
    sizes.sum::<usize>() + 1
}

/// Every command of release 0.2 fails if `metrics` has a definition with buckets, so those
/// definitions are in `numeric_metrics`. Those that release 0.3.1 cannot parse are in `extended_metrics`.
mod metric_lists {
    use asterism_protocol::Metric;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct MetricLists {
        metrics: Vec<Metric>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        numeric_metrics: Vec<Metric>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        extended_metrics: Vec<Metric>,
    }

    pub fn serialize<S: Serializer>(metrics: &[Metric], serializer: S) -> Result<S::Ok, S::Error> {
        let (metrics, extended_metrics): (Vec<_>, _) =
            metrics.iter().cloned().partition(Metric::is_in_v4);
        let (numeric_metrics, metrics) = metrics.into_iter().partition(Metric::has_buckets);
        MetricLists {
            metrics,
            numeric_metrics,
            extended_metrics,
        }
        .serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Metric>, D::Error> {
        let lists = MetricLists::deserialize(deserializer)?;
        Ok([lists.metrics, lists.numeric_metrics, lists.extended_metrics].concat())
    }
}

/// The body of `PUT /v1/settings/replication-factor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplicationFactorRequest {
    /// 3, 5, 7 or 9.
    pub replication_factor: u8,
}

/// The body of `PUT /v1/settings/shard-count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShardCountRequest {
    /// `None` selects the default.
    pub shard_count: Option<u16>,
}

/// The body of `POST /v1/results/expire`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpireRequest {
    /// The last epoch whose results are deleted.
    #[schemars(with = "u32")]
    pub through_epoch: Epoch,
    /// Lets a node without an archive delete results that may be in no archive.
    #[serde(default)]
    pub allow_unarchived: bool,
}

/// The body of `POST` and `DELETE /v1/metrics/{name}/hidden-rows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HiddenRow {
    /// The row's values, outermost first.
    pub values: Vec<String>,
}

/// The response to `GET /v1/metrics/{name}/hidden-rows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HiddenRowList {
    /// The rows, ascending.
    pub rows: Vec<HiddenRow>,
}

/// The body of `POST /v1/time/confirm`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmTimeRequest {
    /// A time that has really passed.
    pub unix_ms: u64,
}

/// Formats `unix_ms` as an RFC 3339 time in UTC, limited to the year 9999.
pub fn format_time(unix_ms: u64) -> String {
    const MAX_UNIX_MS: u64 = 253_402_300_799_000;
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

//! The responses that hold published values.

use std::ops::AddAssign;

use asterism_cluster_api::EpochState;
use asterism_protocol::Estimate;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EpochSummary, MetricReports, Period, schemas};

/// The counts of a row, or their sum over several rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Counts {
    /// Distinct clients per row. In a sum, a client counts once for each row that it reported.
    pub clients: u64,
    /// Reports.
    pub reports: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.clients += other.clients;
        self.reports += other.reports;
    }
}

/// The counts of a value, and what follows from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Figures {
    /// The published counts.
    #[serde(flatten)]
    pub counts: Counts,
    /// Only for a differentially private metric, whose counts are those of a sample.
    #[serde(flatten)]
    #[schemars(with = "Option<schemas::Estimate>")]
    pub estimate: Option<Estimate>,
    /// Only if `counts` is a sum over rows in which one client can count several times.
    /// `counts.clients` is then neither the number of clients nor a bound of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub distinct_clients: Option<ClientBounds>,
    /// True if `counts` and `estimate` may lack sealed or lost reports.
    #[serde(default)]
    pub is_lower_bound: bool,
    /// The value's fraction of the reports with its prefix, whatever the sealed ones contain.
    /// `None` for a differentially private metric, and in an incomplete epoch.
    pub share: Option<Interval>,
}

impl Figures {
    /// Returns the bounds of the distinct clients, or for a private metric of the sampled ones.
    pub fn get_client_bounds(&self) -> ClientBounds {
        self.distinct_clients.unwrap_or(ClientBounds {
            min: self.counts.clients,
            max: (!self.is_lower_bound).then_some(self.counts.clients),
        })
    }
}

/// Inclusive bounds of a number of distinct clients, whatever the sealed reports contain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClientBounds {
    /// The lower bound.
    pub min: u64,
    /// The upper bound, if it is known.
    pub max: Option<u64>,
}

/// Inclusive bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Interval_{T}")]
pub struct Interval<T = f64> {
    /// The lower bound.
    pub min: T,
    /// The upper bound.
    pub max: T,
}

impl Interval {
    /// Returns the smallest interval that contains both.
    pub fn join(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
        }
    }
}

/// What is known about a value that is not published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// It can have any number of clients.
    #[default]
    Unknown,
    /// It has fewer clients than the metric's threshold.
    BelowThreshold,
    /// The epoch precedes the metric's registration, follows its retirement, or has closed without a
    /// report of it.
    NotCollected,
}

/// The response to `values` and `breakdown`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ValuesPage {
    /// The state of the epoch when the counts were read.
    #[schemars(with = "schemas::EpochState")]
    pub state: EpochState,
    /// True if acknowledged reports may be missing.
    pub is_incomplete: bool,
    /// [`EpochSummary::is_stale`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stale: bool,
    /// The attribute whose values are listed.
    pub attribute: String,
    /// The values of the leading attributes.
    pub prefix: Vec<String>,
    /// The row of `prefix`. `None` if `prefix` is empty or not published. It has no `share`.
    pub parent: Option<Figures>,
    /// What is known about `prefix` if it is not published.
    #[serde(default)]
    pub parent_absence: Absence,
    /// The sum of all values, regardless of search and page.
    pub revealed: Counts,
    /// The clients of the metric, if `prefix` is empty and a client can report several values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub distinct_clients: Option<ClientBounds>,
    /// `parent` minus `revealed`. Its `clients` is a lower bound, and 0 only if its `reports` is.
    /// `None` without a parent, in an incomplete epoch, and while the parent may lag its children.
    pub sealed: Option<Counts>,
    /// `revealed.reports` as a fraction of the reports with `prefix`. `None` if `prefix` is not
    /// published, if there is no report, or in an incomplete epoch. A lower bound if it is below
    /// `max_coverage`.
    pub coverage: Option<f64>,
    /// The upper bound of `coverage`. They differ for an empty `prefix` without
    /// `metric_reports`, and while the parent may lag its children.
    #[serde(default)]
    pub max_coverage: Option<f64>,
    /// `MetricDocument::reports` if `prefix` is empty.
    #[serde(default)]
    pub metric_reports: Option<MetricReports>,
    /// True if the counts of `values` may lack sealed or lost reports.
    #[serde(default)]
    pub is_lower_bound: bool,
    /// What is known about the clients of a value that is not published.
    #[serde(default)]
    pub absence: Absence,
    /// The [`Figures::share`] of a value that is not published.
    pub unpublished_share: Option<Interval>,
    /// The number of values, regardless of search and page.
    pub value_count: u64,
    /// The number of values that match the search.
    pub match_count: u64,
    /// One page of matching values, by descending `clients`.
    pub values: Vec<ValueCount>,
    /// The `cursor` of the next page, if there is one.
    pub next_cursor: Option<String>,
    /// True if this node no longer has the snapshot of `cursor` and counts have changed. Values
    /// that have moved ahead of the cursor are then on no page.
    pub is_reordered: bool,
    /// Only for a numeric attribute. It is independent of search and page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub histogram: Option<Histogram>,
    /// The reports that match the filters, of which the shares are fractions. Only with a filter that
    /// does not continue the prefix, and not for a private metric.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub matching: Option<Matching>,
    /// Only if a bound of distinct clients depends on attributes that are declared constant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constancy: Option<Constancy>,
    /// True if hidden rows count as sealed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_hidden_rows: bool,
    /// [`EpochSummary::measured`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured: Option<Period>,
    /// Only if the metric has a `population` whose clients are known for this selection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub return_rate: Option<ReturnRate>,
}

/// How many clients of the measured period have reported their totals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ReturnRate {
    /// The metric that counted the clients during the measured period.
    pub population: String,
    /// Its clients with the prefix.
    pub population_clients: u64,
    /// The clients with the prefix that have reported a total.
    pub returned_clients: ClientBounds,
    /// `returned_clients` as a fraction of `population_clients`. It exceeds 1 if more clients were
    /// offline during the period than after it.
    pub rate: Interval,
}

/// The bounds of what a prefix and its filters select, whatever the sealed reports contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Matching {
    /// Distinct clients.
    pub clients: ClientBounds,
    /// Reports.
    pub reports: ClientBounds,
}

/// The declaration that lets rows add up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Constancy {
    /// The constant attributes that the rows are summed over, or with `is_contradicted` those that vary.
    pub attributes: Vec<String>,
    /// True if the counts prove that clients have varied one. The bounds then ignore the declaration.
    pub is_contradicted: bool,
}

/// The distribution of a numeric attribute over the reports with a prefix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Histogram {
    /// Every bucket, ascending.
    pub buckets: Vec<Bucket>,
    /// Its quantiles and mean.
    #[serde(flatten)]
    pub statistics: Statistics,
}

/// The summary of a numeric attribute, whatever the sealed reports contain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Statistics {
    /// Empty if the number of selected reports is 0 or unknown.
    pub quantiles: Vec<Quantile>,
    /// The mean of the numbers, each limited to the `min` and `max` of the buckets. `None` like `quantiles`.
    #[serde(default)]
    pub mean: Option<Interval>,
}

/// One bucket of a [`Histogram`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Bucket {
    /// Its label.
    pub value: String,
    /// `None` if it is not published.
    pub figures: Option<Figures>,
}

/// The bounds of a nearest-rank quantile, whatever the sealed reports contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Quantile {
    /// 50 for the median.
    pub percent: u8,
    /// The inclusive lower bound, if there is one.
    pub at_least: Option<i64>,
    /// The exclusive upper bound, if there is one.
    pub below: Option<i64>,
}

/// One value of an attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ValueCount {
    /// The value.
    pub value: String,
    /// Its figures.
    #[serde(flatten)]
    pub figures: Figures,
}

/// The response to `trend`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Trend {
    /// The requested values.
    pub values: Vec<String>,
    /// The superseded metrics whose reports the points include.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub joined_metrics: Vec<String>,
    /// One point per epoch, ascending.
    pub points: Vec<TrendPoint>,
    /// True for a differentially private metric, whose counts are those of a sample.
    #[serde(default)]
    pub is_sampled: bool,
}

/// The response to `trend-values`. It also reads the values of a [`ValuesPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ValueList {
    /// The most common first.
    pub values: Vec<ListedValue>,
}

/// A published value, without its figures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListedValue {
    /// The value.
    pub value: String,
}

/// The counts of the requested values in one epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct TrendPoint {
    /// The epoch.
    #[serde(flatten)]
    pub summary: EpochSummary,
    /// True if a shard of the epoch cannot be read, which only `allow_unavailable` permits. Every
    /// figure is then unknown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unavailable: bool,
    /// In the order of [`Trend::values`]. `None` if the value is not published in this epoch.
    pub counts: Vec<Option<TrendFigures>>,
    /// True if `counts` may lack sealed or lost reports.
    #[serde(default)]
    pub is_lower_bound: bool,
    /// What is known about the clients of a value that is not published.
    #[serde(default)]
    pub absence: Absence,
    /// The [`Figures::share`] of a value that is not published.
    pub unpublished_share: Option<Interval>,
    /// Only for a numeric attribute.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statistics: Option<Statistics>,
}

/// One value in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct TrendFigures {
    /// Its figures.
    #[serde(flatten)]
    pub figures: Figures,
    /// The relative change of the distinct clients from the trend's previous closed epoch to this one.
    /// A bound is `None` if it is unknown. For estimates, it is a 95% confidence interval.
    #[serde(default)]
    pub change: Interval<Option<f64>>,
}

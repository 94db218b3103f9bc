//! The JSON forms of the types of other crates, for the OpenAPI description. Clients link those crates,
//! so they do not depend on `schemars`. The API tests validate real responses against these.

#![expect(dead_code, reason = "only the schemas of these types are used")]

use schemars::JsonSchema;

/// The lifecycle state of an epoch.
#[derive(JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EpochState {
    Open,
    Grace,
    Closing,
    Closed,
}

#[derive(JsonSchema)]
pub struct Estimate {
    /// Only for a private metric: the clients of the whole fleet.
    estimated_clients: u64,
    /// The standard error of `estimated_clients`.
    standard_error: u64,
}

#[derive(JsonSchema)]
pub struct MetricLists {
    /// The definitions that are in no other list. A request may have any.
    metrics: Vec<Metric>,
    /// The definitions with buckets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    numeric_metrics: Vec<Metric>,
    /// The definitions with a schedule, an aggregate or the compact layout.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    extended_metrics: Vec<Metric>,
}

/// The immutable definition of a metric.
#[derive(JsonSchema)]
struct Metric {
    name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    threshold: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mode: Option<Mode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    schedule: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    aggregate: Option<Aggregate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    compact: Option<bool>,
    attributes: Vec<Attribute>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Mode {
    AllValues,
    SingleValue,
    DifferentiallyPrivate,
}

#[derive(JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Aggregate {
    Count,
    Sum,
    Max,
    Last,
}

#[derive(JsonSchema)]
struct Attribute {
    name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_bytes: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    buckets: Option<Buckets>,
    #[serde(skip_serializing_if = "Option::is_none")]
    boundaries: Option<Vec<i32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    values: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fallback: Option<String>,
}

#[derive(JsonSchema)]
struct Buckets {
    scale: Scale,
    min: i32,
    max: i32,
    step: u32,
}

#[derive(JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Scale {
    Linear,
    Exponential,
}

/// The fields of a metric that can change after its registration.
#[derive(JsonSchema)]
pub struct MetricAnnotations {
    #[serde(default)]
    description: String,
    #[serde(default)]
    owner: String,
    expires_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    constant_attributes: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    integer_attributes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    supersedes: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    population: Option<String>,
}

#[derive(JsonSchema)]
pub struct Member {
    id: u16,
    peer_address: String,
    zone: String,
    is_storage: bool,
}

#[derive(JsonSchema)]
pub struct Acknowledgement {
    code: String,
    node: Option<u16>,
}

/// The verdict, and in further members the nodes, relays and shards. See `docs/operator-api.md`.
#[derive(JsonSchema)]
#[schemars(extend("additionalProperties" = true))]
pub struct ClusterStatus {
    health: serde_json::Map<String, serde_json::Value>,
}

/// An RFC 9457 problem document.
#[derive(JsonSchema)]
#[schemars(extend("additionalProperties" = true))]
pub struct Problem {
    /// The cause.
    detail: String,
}

/// A schedule other than the default one.
#[derive(JsonSchema)]
pub struct NamedSchedule {
    /// The name by which metrics select it.
    name: String,
    /// From 1, in the order in which the cluster's schedules were added.
    id: u8,
    /// Unix time at which its first epoch starts, or 0 for calendar months.
    origin_s: u64,
    /// Length of each epoch, or 0 for calendar months.
    length_s: u64,
    /// Time after the end of an epoch during which its reports are still accepted.
    grace_period_s: u64,
}

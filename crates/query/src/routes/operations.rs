//! The table of the routes that need a token.

use std::sync::LazyLock;

use axum::Json;
use axum::http::Method;
use serde_json::Value;

use super::openapi::{Operation, Parameter, describe_operations};
use super::{admin, compare, export, hidden_rows, series, status, trend, trend_values, values};
use crate::documents::*;
use crate::{ExportFormat, TokenScope};

const OPENMETRICS: &[&str] = &["application/openmetrics-text"];

const ROWS: &[Parameter] = &[
    Parameter::new::<Vec<String>>("prefix", "The values of the leading attributes"),
    Parameter::new::<Vec<String>>(
        "filter",
        "ATTRIBUTE=VALUE. Filters on one attribute are alternatives.",
    ),
];
const PAGE: &[Parameter] = &[
    SEARCH,
    MAX_AGE,
    Parameter::new::<u32>("limit", "Values per page"),
    Parameter::new::<u32>("offset", "Matching values to skip"),
    Parameter::new::<String>("cursor", "The next_cursor of the previous page"),
];
const ATTRIBUTE: Parameter = Parameter::new::<String>("attribute", "The attribute to list");
const BY: Parameter = Parameter::new::<String>("by", "The attribute whose values are the groups");
const MAX_AGE: Parameter = Parameter::new::<u32>("max_age_s", "Accepts cached counts of this age");
const SEARCH: Parameter = Parameter::new::<String>("search", "A substring of the listed values");
const VALUE: Parameter = Parameter::new::<Vec<String>>("value", "Values of the listed attribute");

/// Returns the operations that apply the token's scope.
pub fn list_scoped_operations() -> Vec<Operation> {
    let mut operations = vec![
        Operation::new(
            Method::GET,
            "/v1/openapi.json",
            get_description,
            "This description",
        )
        .with_json_output::<Value>(),
        Operation::new(
            Method::GET,
            "/v1/token",
            get_token_scope,
            "The token's limits",
        )
        .with_json_output::<TokenScope>(),
        Operation::new(
            Method::GET,
            "/v1/metrics",
            status::get_metrics,
            "The registered metrics",
        )
        .with_json_output::<MetricList>(),
        Operation::new(
            Method::GET,
            "/v1/epochs",
            status::get_epochs,
            "The epochs that have results",
        )
        .with_json_output::<EpochList>(),
        Operation::new(
            Method::GET,
            "/v1/epochs/{epoch}",
            status::get_epoch,
            "The totals of all metrics",
        )
        .with_json_output::<EpochDocument>(),
    ];
    operations.extend(list_result_operations());
    operations
}

fn list_result_operations() -> [Operation; 8] {
    let build_path = |suffix| format!("/v1/epochs/{{epoch}}/metrics/{{name}}{suffix}");
    let formats = [
        ExportFormat::Jsonl,
        ExportFormat::Csv,
        ExportFormat::Parquet,
    ];
    [
        Operation::new(
            Method::GET,
            build_path(""),
            status::get_metric_reports,
            "The totals of one metric",
        )
        .with_json_output::<MetricDocument>(),
        Operation::new(
            Method::GET,
            build_path("/values"),
            values::get_values,
            "The values of the attribute after a prefix",
        )
        .with_parameters(ROWS)
        .with_parameters(PAGE)
        .with_json_output::<ValuesPage>(),
        Operation::new(
            Method::GET,
            build_path("/breakdown"),
            values::get_breakdown,
            "The values of any later attribute",
        )
        .with_parameters(ROWS)
        .with_parameters(PAGE)
        .with_parameters(&[ATTRIBUTE.into_required()])
        .with_json_output::<ValuesPage>(),
        Operation::new(
            Method::GET,
            build_path("/trend"),
            trend::get_trend,
            "A few values across epochs",
        )
        .with_parameters(ROWS)
        .with_parameters(&[
            ATTRIBUTE,
            VALUE,
            MAX_AGE,
            Parameter::new::<u32>("epoch_count", "The number of epochs"),
            Parameter::new::<bool>("allow_unavailable", "Permits epochs that cannot be read"),
        ])
        .with_json_output::<Trend>(),
        Operation::new(
            Method::GET,
            build_path("/trend-values"),
            trend_values::get_trend_values,
            "The values that a trend has in this epoch, in any version of the metric",
        )
        .with_parameters(ROWS)
        .with_parameters(&[
            ATTRIBUTE,
            SEARCH,
            MAX_AGE,
            Parameter::new::<u32>("limit", "The number of values"),
        ])
        .with_json_output::<ValueList>(),
        Operation::new(
            Method::GET,
            build_path("/compare"),
            compare::get_comparison,
            "The difference between two groups",
        )
        .with_parameters(ROWS)
        .with_parameters(&[
            ATTRIBUTE.into_required(),
            BY.into_required(),
            Parameter::new::<String>("baseline", "The first group").into_required(),
            Parameter::new::<String>("treatment", "The second group").into_required(),
            VALUE,
            MAX_AGE,
        ])
        .with_json_output::<Comparison>(),
        Operation::new(
            Method::GET,
            build_path("/series"),
            series::get_series,
            "A list of values as Prometheus series",
        )
        .with_parameters(ROWS)
        .with_parameters(&[
            ATTRIBUTE,
            BY,
            VALUE,
            MAX_AGE,
            Parameter::new::<u32>("limit", "Values per group"),
            Parameter::new::<u32>("group_limit", "The number of groups"),
        ])
        .with_file_output(OPENMETRICS),
        Operation::new(
            Method::GET,
            build_path("/export"),
            export::get_export,
            "The published rows as a file",
        )
        .with_parameters(ROWS)
        .with_parameters(&[
            ATTRIBUTE,
            SEARCH,
            Parameter::new::<ExportFormat>("format", "The file format"),
            Parameter::new::<u8>("depth", "Only rows with this many values"),
            Parameter::new::<bool>("labels", "Appends the labels and shares"),
            Parameter::new::<bool>("bucket_bounds", "Appends the numeric bounds"),
            Parameter::new::<bool>("escape_formulas", "CSV: escapes spreadsheet formulas"),
            Parameter::new::<bool>("bom", "CSV: starts with a byte order mark"),
            Parameter::new::<bool>("allow_incomplete", "Permits an incomplete epoch"),
        ])
        .with_file_output(&formats.map(ExportFormat::content_type)),
    ]
}

/// Returns the operations that refuse a limited token.
pub fn list_unscoped_operations() -> Vec<Operation> {
    let hidden_path = "/v1/metrics/{name}/hidden-rows";
    let mut operations = vec![
        Operation::new(
            Method::GET,
            "/metrics",
            status::get_prometheus_metrics,
            "The node's Prometheus metrics",
        )
        .with_file_output(OPENMETRICS),
        Operation::new(
            Method::GET,
            "/v1/status",
            status::get_cluster_status,
            "The health of the cluster",
        )
        .with_json_output::<schemas::ClusterStatus>(),
        Operation::new(
            Method::POST,
            "/v1/metrics",
            admin::apply_metrics,
            "Register metrics",
        )
        .with_body::<MetricList>(),
        Operation::new(
            Method::PATCH,
            "/v1/metrics",
            admin::apply_metrics,
            "Register metrics",
        )
        .with_body::<MetricList>(),
        Operation::new(
            Method::POST,
            "/v1/metrics/{name}/retire",
            admin::retire_metric,
            "Retire a metric",
        ),
        Operation::new(
            Method::GET,
            hidden_path,
            hidden_rows::get_hidden_rows,
            "The hidden rows, for an admin token",
        )
        .with_json_output::<HiddenRowList>(),
        Operation::new(
            Method::POST,
            hidden_path,
            hidden_rows::set_row_hidden,
            "Hide a row",
        )
        .with_body::<HiddenRow>(),
        Operation::new(
            Method::DELETE,
            hidden_path,
            hidden_rows::set_row_hidden,
            "Show a hidden row again",
        )
        .with_body::<HiddenRow>(),
        Operation::new(
            Method::POST,
            "/v1/results/expire",
            admin::expire_results,
            "Delete old results",
        )
        .with_body::<ExpireRequest>(),
        Operation::new(
            Method::POST,
            "/v1/epochs/{epoch}/force-close",
            admin::force_close,
            "Give up what a close waits for",
        ),
        Operation::new(
            Method::POST,
            "/v1/recover",
            admin::recover_groups,
            "Recover the groups without a majority",
        )
        .with_body::<admin::RecoverRequest>(),
        Operation::new(
            Method::POST,
            "/v1/time/confirm",
            admin::confirm_time,
            "Confirm the time",
        )
        .with_body::<ConfirmTimeRequest>(),
        Operation::new(
            Method::POST,
            "/v1/incidents/acknowledge",
            admin::acknowledge_incidents,
            "Clear incidents",
        )
        .with_body::<schemas::Acknowledgement>(),
        Operation::new(
            Method::PUT,
            "/v1/settings/replication-factor",
            admin::set_replication_factor,
            "Set the replication factor",
        )
        .with_body::<ReplicationFactorRequest>(),
        Operation::new(
            Method::PUT,
            "/v1/settings/shard-count",
            admin::set_shard_count,
            "Set the shard count",
        )
        .with_body::<ShardCountRequest>(),
        Operation::new(
            Method::PUT,
            "/v1/settings/drain-timeout",
            admin::set_drain_timeout,
            "Set the drain timeout",
        )
        .with_body::<admin::DrainTimeoutRequest>(),
        Operation::new(
            Method::POST,
            "/v1/schedules",
            admin::add_schedule,
            "Add a schedule",
        )
        .with_body::<schemas::NamedSchedule>(),
    ];
    operations.extend(list_membership_operations());
    operations
}

fn list_membership_operations() -> Vec<Operation> {
    let stop_path = "/v1/nodes/{id}/stops/{stop_id}";
    vec![
        Operation::new(Method::POST, "/v1/nodes", admin::add_node, "Add a node")
            .with_body::<schemas::Member>(),
        Operation::new(
            Method::DELETE,
            "/v1/nodes/{id}",
            admin::remove_node,
            "Start a node's removal",
        ),
        Operation::new(
            Method::PUT,
            stop_path,
            admin::announce_stop,
            "Announce a node's stop",
        ),
        Operation::new(
            Method::DELETE,
            stop_path,
            admin::withdraw_stop,
            "Withdraw that announcement",
        ),
        Operation::new(
            Method::PUT,
            "/v1/nodes/{id}/scrubs/{scrub_id}",
            admin::request_scrub,
            "Verify a node's files",
        ),
        Operation::new(
            Method::PUT,
            "/v1/relays/{name}",
            admin::add_relay,
            "Readmit a removed relay",
        ),
        Operation::new(
            Method::DELETE,
            "/v1/relays/{name}",
            admin::remove_relay,
            "Remove a relay",
        )
        .with_parameters(&[
            Parameter::new::<bool>("force", "Skips the handover"),
            Parameter::new::<bool>(
                "allow_single_relay",
                "Permits fewer than two remaining relays",
            ),
        ]),
    ]
}

async fn get_description() -> Json<&'static Value> {
    static DESCRIPTION: LazyLock<Value> = LazyLock::new(|| {
        describe_operations(
            list_scoped_operations()
                .iter()
                .chain(&list_unscoped_operations()),
        )
    });
    Json(&DESCRIPTION)
}

async fn get_token_scope(scope: TokenScope) -> Json<TokenScope> {
    Json(scope)
}

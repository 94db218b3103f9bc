//! `status`: the nodes, the epochs and the health verdict.

use anyhow::{Result, ensure};
use asterism_cluster_api::{
    Availability, CauseCode, ClusterStatus, EpochState, EpochStatus, Health, NodeStatus, RelayRole,
    RelayStatus, Severity,
};
use asterism_deployment::escape_control_characters;
use clap::Args;
use indicatif::HumanBytes;

use super::DirectoryArgument;
use super::epoch::format_state;
use crate::operator_client::OperatorClient;
use crate::terminal::{format_list, format_table, format_time, print_json, print_line};

const RECENT_EPOCH_COUNT: u32 = 8;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Also list old epochs that are closed, deleted and fully replicated.
    #[arg(long)]
    all: bool,
    /// Print the response of the operator API, which also lists every shard.
    #[arg(long)]
    json: bool,
}

/// Fails after printing if the verdict is critical.
pub async fn run_command(arguments: Arguments) -> Result<()> {
    let status = OperatorClient::load(&arguments.cluster.directory)?
        .get_status()
        .await?;
    if arguments.json {
        print_json(&status)?;
    } else {
        print_tables(&status, arguments.all)?;
        print_health(&status)?;
    }
    let causes = status.health.causes.iter();
    let critical = causes.filter(|cause| cause.severity == Severity::Critical);
    let messages: Vec<_> = critical.map(|cause| cause.message.as_str()).collect();
    ensure!(
        messages.is_empty(),
        "the cluster is in a critical state. {}",
        escape_control_characters(&messages.join(" "))
    );
    Ok(())
}

fn print_health(status: &ClusterStatus) -> Result<()> {
    let source = status.observer.map_or(String::new(), |observer| {
        let age_ms = status.age_ms;
        format!(", as node {observer} sees it from reports at most {age_ms} ms old")
    });
    let state = format!("{:?}", status.health.state).to_lowercase();
    print_line(format_args!("\nHealth: {state}{source}"))?;
    status.health.causes.iter().try_for_each(|cause| {
        let [code, message, remedy] = [&cause.code, &cause.message, &cause.remedy]
            .map(|text| escape_control_characters(text));
        let severity = cause.severity.as_str();
        print_line(format_args!(
            "\n{severity} {code}: {message}\n  Remedy: {remedy}"
        ))
    })
}

fn print_tables(status: &ClusterStatus, include_all: bool) -> Result<()> {
    let settings = &status.settings;
    print_line(format_args!(
        "Cluster time {}, epoch {}, {} of {} nodes up, replication factor {}, minimum threshold {}\n",
        if status.is_time_known || status.observer.is_none() {
            format_time(status.cluster_time_ms)
        } else {
            "unknown".to_owned()
        },
        status.current_epoch,
        status.nodes.iter().filter(|node| node.is_up).count(),
        status.nodes.len(),
        get_replication_factor(status),
        settings.minimum_threshold
    ))?;
    let header = [
        "node",
        "state",
        "role",
        "peer address",
        "zone",
        "replicas",
        "leaders",
        "backlog",
        "free disk",
        "clock offset",
    ];
    print_line(format_table(header, status.nodes.iter().map(format_node)) + "\n")?;
    if !status.relays.is_empty() {
        let header = [
            "relay",
            "zone",
            "state",
            "copies",
            "delivery",
            "spool used",
            "waiting minutes ago",
        ];
        print_line(format_table(header, status.relays.iter().map(format_relay)) + "\n")?;
    }
    if let Some(can_upload) = status.can_upload {
        print_line(format_args!(
            "{}\n",
            describe_uploads(can_upload, &status.health)
        ))?;
    }
    let is_listed = |entry: &&EpochStatus| {
        include_all
            || entry.epoch.saturating_add(RECENT_EPOCH_COUNT) > status.get_current_epochs()
            || !is_complete(entry)
    };
    let rows = status
        .epochs
        .iter()
        .filter(is_listed)
        .map(|entry| format_epoch(status, entry));
    print_line(format_table(
        [
            "epoch",
            "state",
            "starts",
            "closes",
            "shards",
            "failures tolerated",
            "deletion",
        ],
        rows,
    ))
}

/// Follows the verdict, which has no cause until the collectors have had time to hear from the relays.
fn describe_uploads(can_upload: bool, health: &Health) -> &'static str {
    let has_cause = |code| health.find_cause(code).is_some();
    match can_upload {
        _ if has_cause(CauseCode::NoRelay) => "Clients cannot upload.",
        _ if has_cause(CauseCode::RandomnessUnavailable) => "Clients cannot create reports.",
        true => "Clients can upload.",
        false => "Waiting for the relays to report.",
    }
}

/// Returns the setting, or else the replicas per shard that the cluster has derived from its nodes.
fn get_replication_factor(status: &ClusterStatus) -> usize {
    let mut epochs = status.epochs.iter();
    let open_epoch = epochs.rfind(|entry| entry.state != EpochState::Closed);
    let group = open_epoch.and_then(|entry| entry.shards.first());
    let replica_count = group.unwrap_or(&status.metadata).replicas.len();
    (status.settings.replication_factor).map_or(replica_count, usize::from)
}

fn is_complete(entry: &EpochStatus) -> bool {
    entry.state == EpochState::Closed
        && entry.pending_deletions.is_empty()
        && entry.pending_relays.is_empty()
        && entry
            .shards
            .iter()
            .all(|shard| shard.healthy_replicas.len() >= shard.replicas.len())
}

fn format_node(node: &NodeStatus) -> [String; 10] {
    let state = match (node.is_up, node.is_disk_failing) {
        (false, _) => "down",
        (true, true) => "disk failing",
        (true, false) => "up",
    };
    [
        node.member.id.to_string(),
        if node.is_draining {
            format!("{state}, draining")
        } else {
            state.to_owned()
        },
        if node.member.is_storage {
            "storage"
        } else {
            "collector"
        }
        .to_owned(),
        node.member.peer_address.clone(),
        node.member.zone.clone(),
        node.replica_count.to_string(),
        node.leader_count.to_string(),
        HumanBytes(node.backlog_bytes).to_string(),
        HumanBytes(node.available_disk_bytes).to_string(),
        node.clock_offset_ms
            .map_or("unknown".to_owned(), |offset_ms| {
                format!("{offset_ms:+} ms")
            }),
    ]
}

fn format_relay(relay: &RelayStatus) -> [String; 7] {
    let report = &relay.report;
    let state = match (relay.is_up, &report.fault) {
        (false, _) => "silent",
        (true, Some(_)) => "unhealthy",
        (true, None) => "up",
    };
    let suffix = if relay.role == RelayRole::Leaving {
        ", leaving"
    } else {
        ""
    };
    let mut cells = [
        escape_control_characters(&report.name),
        escape_control_characters(&relay.zone),
        format!("{state}{suffix}"),
        if report.has_single_copy { "1" } else { "2" }.to_owned(),
        if report.has_backlog {
            "behind"
        } else {
            "on time"
        }
        .to_owned(),
        format!("{}%", report.spool_usage_percent),
        (relay.spool.as_ref()).map_or(String::new(), |spool| {
            format!("about {}", spool.waiting_envelope_count)
        }),
    ];
    if !relay.is_up {
        cells[3..].fill(String::new());
    }
    cells
}

fn format_deletion(entry: &EpochStatus) -> String {
    let (nodes, relays) = (&entry.pending_deletions, &entry.pending_relays);
    let holders = [
        (!nodes.is_empty()).then(|| format!("node {}", format_list(nodes))),
        (!relays.is_empty()).then(|| escape_control_characters(&format_list(relays))),
    ];
    let holders = Vec::from_iter(holders.into_iter().flatten()).join(" and ");
    match entry.state {
        EpochState::Closed if holders.is_empty() => "confirmed".to_owned(),
        EpochState::Closed => format!("unconfirmed on {holders}"),
        _ if entry.is_draining => format!("waits for {holders}"),
        _ => String::new(),
    }
}

fn format_epoch(status: &ClusterStatus, entry: &EpochStatus) -> [String; 7] {
    let (epoch, schedules) = (entry.epoch, status.settings.schedules());
    [
        match schedules.get_name(epoch.schedule_id()) {
            None => epoch.to_string(),
            Some(name) => format!("{epoch} ({name} {})", schedules.format_period(epoch)),
        },
        if epoch > status.get_current_epochs() {
            "prepared".to_owned()
        } else if entry.is_draining {
            format_state(entry.state, entry.is_incomplete) + ", draining"
        } else {
            format_state(entry.state, entry.is_incomplete)
        },
        format_time(schedules.start_ms(epoch)),
        format_time(schedules.close_ms(epoch)),
        entry.shards.len().to_string(),
        match entry.tolerated_failure_count {
            ..0 if entry.availability == Availability::Preparing => String::new(),
            ..0 if entry.availability != Availability::Unavailable
                && entry.state == EpochState::Closed
                && entry.is_incomplete =>
            {
                "shards lost".to_owned()
            }
            ..0 if entry.availability != Availability::Unavailable && status.observer.is_some() => {
                "electing".to_owned()
            }
            ..0 => "unavailable".to_owned(),
            count => count.to_string(),
        },
        format_deletion(entry),
    ]
}

#[cfg(test)]
mod tests {
    use asterism_cluster_api::Cause;

    use super::*;

    #[test]
    fn upload_statement_agrees_with_the_verdict() {
        for (can_upload, code, expected) in [
            (true, None, "Clients can upload."),
            (
                true,
                Some(CauseCode::RandomnessUnavailable),
                "Clients cannot create reports.",
            ),
            (false, None, "Waiting for the relays to report."),
            (false, Some(CauseCode::NoRelay), "Clients cannot upload."),
        ] {
            let health = code.map_or_else(Health::default, |code| Cause::new(code, "").into());
            assert_eq!(describe_uploads(can_upload, &health), expected);
        }
    }
}

//! The version that a peer needs for each variant of the messages and of the metadata changes.
//!
//! A node drops a whole frame with an unknown variant, and cannot apply a log entry with one. So a
//! message goes only to a peer that knows it, and a change is proposed only once
//! `Metadata::cluster_version` includes it. The matches have no wildcard, so a new variant needs an
//! entry here. New variants go at the end of their enum, and new fields use
//! [`asterism_storage::since_v6`]. See `journal/rolling-upgrade.md`.

use asterism_cluster_api::{AdminCommand, Unavailable};
use asterism_protocol::Metric;
use asterism_shard::ShardQuery;
use asterism_storage::FormatVersion;

use crate::message::{Message, Request, Response};
use crate::metadata::{Change, LogChange, RebuildChange, RelayChange};

/// The version of release 0.3.1. A node reads what earlier releases stored, but ignores their frames.
pub(crate) const OLDEST_PEER_VERSION: FormatVersion = FormatVersion::V4;

pub(crate) trait Versioned {
    fn get_required_version(&self) -> FormatVersion;

    fn is_supported_by(&self, version: FormatVersion) -> bool {
        version >= FormatVersion::CURRENT || version >= self.get_required_version()
    }
}

impl Versioned for Message {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Request(_, request) => request.get_required_version(),
            Self::Response(_, response) => response.get_required_version(),
            Self::LinkProbe { .. }
            | Self::Ping(_)
            | Self::Forward { .. }
            | Self::Raft(..)
            | Self::Join(..)
            | Self::Batch { .. }
            | Self::BatchAcknowledgement { .. } => OLDEST_PEER_VERSION,
        }
    }
}

impl Versioned for Request {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Execute(command) => command.get_required_version(),
            Self::AwaitSnapshot(_) | Self::ReadMetadataSuffix(_) => FormatVersion::V6,
            Self::CallStore(_) => FormatVersion::V6,
            Self::CheckHistory(_) => FormatVersion::V5,
            Self::Intake { .. }
            | Self::ReadShard(
                _,
                _,
                ShardQuery::Counters | ShardQuery::Rows { .. } | ShardQuery::KeyFeed { .. },
            )
            | Self::ReadMetadata
            | Self::ReadStatus
            | Self::OpenSnapshot(_)
            | Self::OpenResult(_)
            | Self::ReadChunk { .. }
            | Self::ReadRevision
            | Self::ReadShard(_, _, ShardQuery::DeltaProgress)
            | Self::ReadShard(_, _, ShardQuery::MetricCounters { .. })
            | Self::Recovery(_) => OLDEST_PEER_VERSION,
            Self::CommitRebuild(_)
            | Self::Replay(_)
            | Self::ReplayInput(_)
            | Self::CommitLog(_)
            | Self::ReadShard(_, _, ShardQuery::Secrets { .. } | ShardQuery::BarrierProgress) => {
                FormatVersion::V5
            }
            Self::CommitSecrets { .. }
            | Self::ReadShard(_, _, ShardQuery::SealedSizes | ShardQuery::PendingSecrets { .. }) => {
                FormatVersion::V6
            }
        }
    }
}

impl Versioned for Response {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Failed(Unavailable::ReportLog | Unavailable::UnloggedCommand) => {
                FormatVersion::V6
            }
            Self::MetadataSuffix(_) => FormatVersion::V6,
            Self::Store(_) => FormatVersion::V6,
            Self::Replayed(_)
            | Self::Failed(Unavailable::Replaying(_))
            | Self::IntakeCommitted(..)
            | Self::KeyPage(..)
            | Self::History(_) => FormatVersion::V5,
            Self::Failed(
                Unavailable::NotReady
                | Unavailable::NoQuorum
                | Unavailable::Overloaded
                | Unavailable::DiskFull
                | Unavailable::Timeout,
            )
            | Self::Committed
            | Self::IntakeClosed
            | Self::Rejected(_)
            | Self::Shard(_)
            | Self::Metadata(_)
            | Self::Status(_)
            | Self::Transfer(_)
            | Self::Chunk(_)
            | Self::Failed(
                Unavailable::ResultMissing | Unavailable::DiskError | Unavailable::UnknownTransfer,
            )
            | Self::Recovery(_)
            | Self::Revision { .. } => OLDEST_PEER_VERSION,
        }
    }
}

impl Versioned for AdminCommand {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::SetRowHidden { .. } | Self::AddSchedule(_) => FormatVersion::V5,
            Self::ApplyMetrics(metrics) | Self::ApplyAnnotatedMetrics(metrics, _)
                if !metrics.iter().all(Metric::is_in_v4) =>
            {
                FormatVersion::V5
            }
            Self::ApplyAnnotatedMetrics(_, entries)
                if entries.values().any(|entry| entry.has_declarations()) =>
            {
                FormatVersion::V5
            }
            Self::AddNode(_)
            | Self::RemoveNode(_)
            | Self::SetReplicationFactor(_)
            | Self::SetShardCount(_)
            | Self::ConfirmTime(_)
            | Self::ForceClose(_)
            | Self::ExpireResults(_)
            | Self::ApplyMetrics(_)
            | Self::Acknowledge(_)
            | Self::Recover { .. }
            | Self::RetireMetric(_)
            | Self::AddRelay(_)
            | Self::RemoveRelay { .. }
            | Self::SetDrainTimeout(_)
            | Self::ApplyAnnotatedMetrics(..)
            | Self::Node(..)
            | Self::RemoveCheckedRelay { .. } => OLDEST_PEER_VERSION,
        }
    }
}

impl Versioned for Change {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Admin(command) => command.get_required_version(),
            Self::Relay(_, change) => change.get_required_version(),
            Self::SetNamedSeedGeneration(..) | Self::SetShardWeights(..) => FormatVersion::V5,
            Self::SetDiskId(..)
            | Self::AdvanceTime(_)
            | Self::CreateEpoch(..)
            | Self::CloseEpoch(..)
            | Self::ConfirmDeletion(..)
            | Self::SetReplicas(..)
            | Self::ClearRetiring(_)
            | Self::RemoveMember(_)
            | Self::SetClusterVersion(_)
            | Self::SetSeedGeneration(_)
            | Self::CommitPublicKey(..)
            | Self::Recover(_)
            | Self::RecordIncident(_)
            | Self::MarkLostReports(_)
            | Self::CountDrainTime(..)
            | Self::SetExpectedMetricCount(_)
            | Self::ReserveKey(..)
            | Self::SetOldRelayCount(..)
            | Self::History(_)
            | Self::SkipVersions(_)
            | Self::RecordLostEpoch(..) => OLDEST_PEER_VERSION,
            Self::Rebuild(RebuildChange::RecordLostMajority(_))
            | Self::Log(_, LogChange::RaiseLength(_)) => FormatVersion::V6,
            Self::Fact(_) | Self::Rebuild(_) | Self::Log(..) => FormatVersion::V5,
        }
    }
}

impl Versioned for RelayChange {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::SetDisk(_)
            | Self::SetSynchronized(_)
            | Self::SetOutageIds(_)
            | Self::ConfirmDrain(_)
            | Self::ConfirmDeletion(_)
            | Self::ConfirmHandover
            | Self::SetRole(_)
            | Self::MarkNew
            | Self::MarkFormerDisk
            | Self::SetSilent(_)
            | Self::SetDiskVersion(_) => OLDEST_PEER_VERSION,
            Self::SetAnnouncedEpochs(_) => FormatVersion::V6,
            Self::SetZone(_) | Self::RemovePeer(_) => FormatVersion::V5,
        }
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Attribute;

    use super::*;

    #[test]
    fn compact_metric_needs_version_5() {
        let standard = Metric::new("theme", 50, vec![Attribute::new("a", 1)]).unwrap();
        let compact = standard.clone().with_compact_layout().unwrap();
        for (metric, version) in [(standard, FormatVersion::V4), (compact, FormatVersion::V5)] {
            for command in [
                AdminCommand::ApplyMetrics(vec![metric.clone()]),
                AdminCommand::ApplyAnnotatedMetrics(vec![metric], [].into()),
            ] {
                assert_eq!(command.get_required_version(), version);
            }
        }
    }
}

//! The version that introduced each variant of the messages and of the metadata changes.
//!
//! A node drops a whole frame with an unknown variant, and cannot apply a log entry with one. So a
//! message goes only to a peer that knows it, and a change is proposed only once
//! `Metadata::cluster_version` includes it. The matches have no wildcard, so a new variant needs an
//! entry here. New variants go at the end of their enum, and new fields use
//! [`asterism_storage::since_v5`]. See `journal/rolling-upgrade.md`.

use asterism_cluster_api::{AdminCommand, Unavailable};
use asterism_protocol::Metric;
use asterism_shard::ShardQuery;
use asterism_storage::FormatVersion;

use crate::message::{Message, Request, Response};
use crate::metadata::{Change, RecoveryChanges, RelayChange};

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
            Self::LinkProbe { .. } => FormatVersion::V4,
            Self::Ping(_)
            | Self::Forward { .. }
            | Self::Raft(..)
            | Self::Join(..)
            | Self::Batch { .. }
            | Self::BatchAcknowledgement { .. } => FormatVersion::V1,
        }
    }
}

impl Versioned for Request {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Execute(command) => command.get_required_version(),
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
            | Self::ReadChunk { .. } => FormatVersion::V1,
            Self::ReadRevision => FormatVersion::V4,
            Self::ReadShard(_, _, ShardQuery::DeltaProgress) => FormatVersion::V3,
            Self::ReadShard(_, _, ShardQuery::MetricCounters { .. }) | Self::Recovery(_) => {
                FormatVersion::V2
            }
        }
    }
}

impl Versioned for Response {
    fn get_required_version(&self) -> FormatVersion {
        match self {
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
            | Self::Chunk(_) => FormatVersion::V1,
            Self::Failed(
                Unavailable::ResultMissing | Unavailable::DiskError | Unavailable::UnknownTransfer,
            )
            | Self::Recovery(_) => FormatVersion::V2,
            Self::Revision { .. } => FormatVersion::V4,
        }
    }
}

impl Versioned for AdminCommand {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::ApplyMetrics(metrics) if metrics.iter().all(Metric::is_in_v1) => {
                FormatVersion::V1
            }
            Self::ApplyMetrics(metrics) if metrics.iter().any(Metric::has_buckets) => {
                FormatVersion::V3
            }
            Self::AddNode(_)
            | Self::RemoveNode(_)
            | Self::SetReplicationFactor(_)
            | Self::SetShardCount(_)
            | Self::ConfirmTime(_)
            | Self::ForceClose(_)
            | Self::ExpireResults(_) => FormatVersion::V1,
            Self::ApplyMetrics(_)
            | Self::Acknowledge(_)
            | Self::Recover { .. }
            | Self::RetireMetric(_) => FormatVersion::V2,
            Self::AddRelay(_)
            | Self::RemoveRelay { .. }
            | Self::SetDrainTimeout(_)
            | Self::ApplyAnnotatedMetrics(..) => FormatVersion::V3,
            Self::Node(..) | Self::RemoveCheckedRelay { .. } => FormatVersion::V4,
        }
    }
}

impl Versioned for Change {
    fn get_required_version(&self) -> FormatVersion {
        match self {
            Self::Admin(command) => command.get_required_version(),
            Self::SetDiskId(..)
            | Self::AdvanceTime(_)
            | Self::CreateEpoch(..)
            | Self::CloseEpoch(..)
            | Self::ConfirmDeletion(..)
            | Self::SetReplicas(..)
            | Self::ClearRetiring(_)
            | Self::RemoveMember(_) => FormatVersion::V1,
            Self::SetClusterVersion(_)
            | Self::SetSeedGeneration(_)
            | Self::CommitPublicKey(..)
            | Self::RecordIncident(_)
            | Self::MarkLostReports(_) => FormatVersion::V2,
            Self::Recover(changes) => changes.get_required_version(),
            Self::Relay(_, change) => change.get_required_version(),
            Self::CountDrainTime(..)
            | Self::SetExpectedMetricCount(_)
            | Self::ReserveKey(..)
            | Self::SetOldRelayCount(..) => FormatVersion::V3,
            Self::History(_) | Self::SkipVersions(_) | Self::RecordLostEpoch(..) => {
                FormatVersion::V4
            }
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
            | Self::SetRole(_) => FormatVersion::V3,
            Self::MarkNew | Self::MarkFormerDisk | Self::SetSilent(_) | Self::SetDiskVersion(_) => {
                FormatVersion::V4
            }
        }
    }
}

impl Versioned for RecoveryChanges {
    /// A shard has a numeric metric only if the lost metadata had committed version 3.
    fn get_required_version(&self) -> FormatVersion {
        match self.new_metrics.iter().any(Metric::has_buckets) {
            true => FormatVersion::V3,
            false => FormatVersion::V2,
        }
    }
}

//! The cluster version, which rises once every member runs a build that supports the next one.

use std::path::Path;

use asterism_storage::FormatVersion;

use super::{Change, Metadata, Observations};
use crate::stored::{decode_replicated, encode_replicated};
use crate::version::{OLDEST_PEER_VERSION, Versioned};

/// Returns the change that completes a rolling upgrade. A member that is down may have any build.
pub(super) fn plan_upgrade(metadata: &Metadata, observations: &Observations) -> Option<Change> {
    // A leader's majority has this version, because nodes ignore the frames of earlier ones.
    if metadata.cluster_version < OLDEST_PEER_VERSION {
        return Some(Change::SetClusterVersion(OLDEST_PEER_VERSION));
    }
    let is_ready =
        metadata
            .members
            .iter()
            .all(|(node, record)| match observations.versions.get(node) {
                Some(&version) => version >= FormatVersion::CURRENT,
                None => record.disk_id.is_none(),
            });
    (is_ready && !metadata.is_upgraded())
        .then_some(Change::SetClusterVersion(FormatVersion::CURRENT))
}

impl Metadata {
    /// Returns whether every member supports the changes, entries and fields of this build.
    ///
    /// It is false again during each upgrade, so a rule must ask for the version that introduced it.
    pub fn is_upgraded(&self) -> bool {
        self.cluster_version >= FormatVersion::CURRENT
    }

    /// Returns false while the entries that release 0.2 or earlier has stored are applied.
    pub fn supports_v3(&self) -> bool {
        self.cluster_version >= FormatVersion::V3
    }

    /// Returns false while the entries that release 0.3.0 or earlier has stored are applied.
    pub fn supports_v4(&self) -> bool {
        self.cluster_version >= FormatVersion::V4
    }

    /// Returns false while a member may run release 0.3.1.
    pub fn supports_v5(&self) -> bool {
        self.cluster_version >= FormatVersion::V5
    }

    /// Returns false while a member may run release 0.4.0-dev or earlier.
    pub fn supports_v6(&self) -> bool {
        self.cluster_version >= FormatVersion::V6
    }

    /// Returns the version in which to propose `changes`, or `None` if a member could not apply them.
    pub fn select_entry_version(&self, changes: &[Change]) -> Option<FormatVersion> {
        if let [Change::SetClusterVersion(version)] = changes {
            return Some(*version);
        }
        let version = self.cluster_version;
        let is_supported = |change: &Change| change.is_supported_by(version);
        changes.iter().all(is_supported).then_some(version)
    }

    /// Returns whether a member of the cluster version can hold all of this state.
    pub(super) fn fits_cluster_version(&self) -> bool {
        self.is_upgraded() || {
            let bytes = encode_replicated(self.cluster_version, self);
            decode_replicated::<Self>(Path::new(""), &bytes).is_ok_and(|copy| copy == *self)
        }
    }
}

#[cfg(test)]
mod tests {
    use asterism_cluster_api::NodeId;

    use super::super::tests::{create_metadata, run_controller};
    use super::*;

    #[test]
    fn cluster_version_rises_only_when_every_member_shows_the_new_version() {
        let mut metadata = create_metadata(3, None).unwrap();
        metadata.cluster_version = FormatVersion::V1;
        let is_upgraded = |versions: &[u8]| {
            let versions = versions.iter().copied().map(FormatVersion);
            let observations = Observations {
                versions: (1..).map(NodeId).zip(versions).collect(),
                ..Observations::default()
            };
            run_controller(metadata.clone(), &observations).is_upgraded()
        };
        assert!(!is_upgraded(&[6, 6]));
        assert!(!is_upgraded(&[6, 6, 4]));
        assert!(!is_upgraded(&[6, 6, 5]));
        assert!(is_upgraded(&[6, 6, 6]));
    }

    #[test]
    fn state_of_an_earlier_release_takes_no_change_before_the_oldest_peer_version() {
        let mut metadata = create_metadata(3, None).unwrap();
        metadata.cluster_version = FormatVersion::V3;
        let changes = [Change::RemoveMember(NodeId(1))];
        assert_eq!(metadata.select_entry_version(&changes), None);
        let metadata = run_controller(metadata, &Observations::default());
        assert_eq!(
            metadata.select_entry_version(&changes),
            Some(OLDEST_PEER_VERSION)
        );
    }
}

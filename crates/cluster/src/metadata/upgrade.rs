//! The cluster version, which rises once every member runs a build that supports the next one.

use std::path::Path;

use asterism_storage::FormatVersion;

use super::{Change, Metadata, Observations};
use crate::stored::{decode_replicated, encode_replicated};
use crate::version::Versioned;

/// Returns the change that completes a rolling upgrade. A member that is down may have any build.
pub(super) fn plan_upgrade(metadata: &Metadata, observations: &Observations) -> Option<Change> {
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
    pub fn is_upgraded(&self) -> bool {
        self.cluster_version >= FormatVersion::CURRENT
    }

    /// Returns whether every member runs release 0.2 or later.
    pub fn supports_v2(&self) -> bool {
        self.cluster_version >= FormatVersion::V2
    }

    /// Returns whether every member runs release 0.3 or later.
    pub fn supports_v3(&self) -> bool {
        self.cluster_version >= FormatVersion::V3
    }

    /// Returns whether every member runs release 0.3.1 or later.
    pub fn supports_v4(&self) -> bool {
        self.cluster_version >= FormatVersion::V4
    }

    /// Returns the version in which to propose `changes`, or `None` if a member could not apply them.
    pub fn select_entry_version(&self, changes: &[Change]) -> Option<FormatVersion> {
        if let [Change::SetClusterVersion(version)] = changes {
            return Some(*version);
        }
        // A recovery removes the members that did not answer in this version, and raises it.
        if let [Change::Recover(recovery)] = changes {
            return Some(self.cluster_version.max(recovery.get_required_version()));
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
    use asterism_cluster_api::{AdminCommand, NodeId};
    use asterism_protocol::{Attribute, Metric};

    use super::super::tests::{create_metadata, run_controller};
    use super::*;
    use crate::stored::decode_value;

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
        assert!(!is_upgraded(&[5, 5]));
        assert!(!is_upgraded(&[5, 5, 4]));
        assert!(is_upgraded(&[5, 5, 5]));
    }

    #[test]
    fn metric_that_version_1_refuses_waits_for_the_upgrade() {
        let mut metadata = create_metadata(3, None).unwrap();
        let select_version = |metadata: &Metadata, name| {
            let metric = Metric::new(name, 50, vec![Attribute::new("a", 1)]).unwrap();
            let command = AdminCommand::ApplyMetrics(vec![metric]);
            metadata.select_entry_version(&[Change::Admin(command)])
        };
        metadata.cluster_version = FormatVersion::V2;
        assert_eq!(select_version(&metadata, "Tabs"), Some(FormatVersion::V2));
        metadata.cluster_version = FormatVersion::V1;
        assert_eq!(select_version(&metadata, "Tabs"), None);
        assert_eq!(select_version(&metadata, "tabs"), Some(FormatVersion::V1));
    }

    #[test]
    fn decoder_of_version_1_refuses_an_entry_of_version_2() {
        let changes = vec![Change::RemoveMember(NodeId(1))];
        let decode_in_v1 = |version| {
            decode_value::<Vec<Change>>(Path::new(""), &encode_replicated(version, &changes))
        };
        assert_eq!(decode_in_v1(FormatVersion::V1).unwrap().len(), 1);
        assert!(decode_in_v1(FormatVersion::V2).is_err());
    }
}

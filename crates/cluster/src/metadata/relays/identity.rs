//! Tells this cluster's relays from those of another, which a wrong `gateways.json` has sent here.

use asterism_cluster_api::get_envelope_key;
use asterism_envelope::RelaySync;

use crate::metadata::Metadata;

impl Metadata {
    /// Returns whether the relay's spool has followed another cluster, and shares no fact with this one.
    ///
    /// A key or a disk ID proves the same as the cluster's ID. They cover a spool from before the
    /// upgrade, and metadata that a restore has taken back to that time.
    pub fn is_foreign_relay(&self, sync: &RelaySync) -> bool {
        let (cluster, record) = (&sync.cluster, self.relays.get(&sync.report.name));
        let is_new_spool = cluster.id.is_none() && cluster.envelope_keys.is_empty();
        let has_same_id = cluster.id.is_some() && cluster.id == self.relay_cluster_id;
        let has_known_disk = record.is_some_and(|record| record.disk_id == sync.spool.disk_id)
            || (self.relays.values()).any(|record| cluster.disk_ids.contains(&record.disk_id));
        let mut keys = self.iterate_keys().map(|(_, key)| get_envelope_key(key));
        !(is_new_spool
            || has_same_id
            || has_known_disk
            || keys.any(|key| cluster.envelope_keys.contains(&key)))
    }

    /// Takes the ID from the first public key that exists after the upgrade, which is random.
    pub(super) fn assign_cluster_id(&mut self) {
        if self.supports_v6() && self.relay_cluster_id.is_none() {
            let key = (self.iterate_keys().next()).map(|(_, key)| get_envelope_key(key));
            self.relay_cluster_id =
                key.and_then(|key| key.0.first_chunk().copied().map(u64::from_le_bytes));
        }
    }
}

//! Checks that no file keeps the hash key of a deleted epoch, from which its envelope key derives.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use asterism_cluster_api::{ClusterView, EpochState, EpochVector, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, File, MemoryDisk};

use crate::simulation::Simulation;

#[derive(Default)]
pub(crate) struct EpochKeys {
    /// A recovery or a fork can give one epoch several keys.
    keys: BTreeMap<Epoch, BTreeSet<[u8; 32]>>,
    checked_deletions: BTreeSet<(NodeId, Epoch)>,
}

impl EpochKeys {
    /// Returns the files of `disk` that contain a key of `epoch`.
    pub fn find_files(&self, disk: &MemoryDisk, epoch: Epoch) -> Vec<PathBuf> {
        let mut paths = disk.list_files(Path::new("")).expect("listing never fails");
        paths.retain(|path| {
            let file = disk.open_file(path).expect("the file was listed");
            self.contains_key(&*file, epoch)
        });
        paths
    }

    pub fn contains_key(&self, file: &dyn File, epoch: Epoch) -> bool {
        let mut content = vec![0; file.get_size().expect("the handle is valid") as usize];
        let mut keys = self.keys.get(&epoch).into_iter().flatten();
        file.read_at(0, &mut content).expect("reads never fail");
        keys.any(|key| memchr::memmem::find(&content, key).is_some())
    }
}

impl Simulation {
    /// Scans the disk of the node of `view` for each epoch whose deletion it has just confirmed.
    pub fn check_epoch_keys(&mut self, view: &ClusterView) {
        let (id, model) = (view.node_id, &mut self.model.epoch_keys);
        let host = &self.hosts[&id];
        let process = host.process.as_ref().expect("the node published a view");
        for (&epoch, record) in &view.epochs {
            if record.state != EpochState::Closed {
                model.keys.entry(epoch).or_default().insert(record.hash_key);
            } else if !process.node.may_store_epoch(epoch)
                && model.checked_deletions.insert((id, epoch))
            {
                let paths = model.find_files(&host.disk, epoch);
                assert!(
                    paths.is_empty(),
                    "P4: node {id} keeps the key of epoch {epoch} in {paths:?}"
                );
            }
        }
    }

    /// Also covers the disks that were restored after a deletion was confirmed.
    pub fn verify_epoch_keys(&mut self, last_epoch: EpochVector, timeout_ms: u64) {
        self.run_until(
            "no file has the key of a deleted epoch",
            timeout_ms,
            |simulation| {
                let model = &simulation.model.epoch_keys;
                (model.keys.keys())
                    .filter(|&&epoch| epoch <= last_epoch)
                    .all(|&epoch| {
                        let mut hosts = simulation.hosts.values();
                        hosts.all(|host| model.find_files(&host.disk, epoch).is_empty())
                    })
            },
        );
    }
}

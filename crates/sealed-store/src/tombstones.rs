//! The removed groups of one partition, collected for a scan in key order.

use asterism_storage::Result;

use crate::group_key::Key;
use crate::memtable::Memtable;
use crate::run::Run;

pub(crate) struct Tombstones {
    partition: usize,
    /// In ascending order. Sources are sorted, which the stable sort exploits.
    keys: Vec<Key>,
    scan_index: usize,
}

impl Tombstones {
    pub fn new(partition: usize) -> Self {
        Self {
            partition,
            keys: Vec::new(),
            scan_index: 0,
        }
    }

    pub fn add_runs<'a>(&mut self, runs: impl IntoIterator<Item = &'a Run>) -> Result<()> {
        for run in runs {
            run.read_tombstones(self.partition, &mut self.keys)?;
        }
        self.keys.sort();
        Ok(())
    }

    pub fn add_memtable(&mut self, memtable: &Memtable) {
        self.keys
            .extend(memtable.iterate_tombstones(self.partition));
        self.keys.sort();
    }

    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    pub fn restart_scan(&mut self) {
        self.scan_index = 0;
    }

    /// Returns whether `key` is removed. Within a scan, calls come in key order.
    #[inline]
    pub fn contains_next(&mut self, key: Key) -> bool {
        while self
            .keys
            .get(self.scan_index)
            .is_some_and(|&removed| removed < key)
        {
            self.scan_index += 1;
        }
        self.keys.get(self.scan_index) == Some(&key)
    }
}

//! The simulated directory tree, in its current and its durable version.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::inode::Inode;
use super::path_map::PathMap;
use crate::disk::get_parent;

pub(super) type SharedInode = Arc<Mutex<Inode>>;

#[derive(Clone)]
pub(super) enum Entry {
    Directory,
    File(SharedInode),
}

/// Entries that are set (`Some`) or removed (`None`) atomically.
pub(super) type Transaction = BTreeMap<PathBuf, Option<Entry>>;

#[derive(Clone, Default)]
pub(super) struct Namespace {
    current: PathMap<Entry>,
    durable: PathMap<Entry>,
    unsynced: Vec<Transaction>,
}

impl Namespace {
    pub(super) fn get_entry(&self, path: &Path) -> Option<&Entry> {
        if path.as_os_str().is_empty() {
            Some(&Entry::Directory)
        } else {
            self.current.get(path)
        }
    }

    pub(super) fn get_file(&self, path: &Path) -> io::Result<&SharedInode> {
        match self.get_entry(path) {
            Some(Entry::File(inode)) => Ok(inode),
            Some(Entry::Directory) => Err(io::ErrorKind::IsADirectory.into()),
            None => Err(io::ErrorKind::NotFound.into()),
        }
    }

    pub(super) fn check_directory(&self, path: &Path) -> io::Result<()> {
        match self.get_entry(path) {
            Some(Entry::Directory) => Ok(()),
            Some(Entry::File(_)) => Err(io::ErrorKind::NotADirectory.into()),
            None => Err(io::ErrorKind::NotFound.into()),
        }
    }

    pub(super) fn check_not_directory(&self, path: &Path) -> io::Result<()> {
        match self.get_entry(path) {
            Some(Entry::Directory) => Err(io::ErrorKind::IsADirectory.into()),
            _ => Ok(()),
        }
    }

    /// Returns `root` and everything below it, in order.
    pub(super) fn list_tree<'a>(
        &'a self,
        root: &'a Path,
    ) -> impl Iterator<Item = (&'a PathBuf, &'a Entry)> {
        self.current.iterate_tree(root)
    }

    pub(super) fn list_names(&self, directory: &Path) -> Vec<String> {
        let names = (self.current.iterate_children(directory)).filter_map(|path| path.file_name());
        names.map(|name| name.to_string_lossy().into()).collect()
    }

    pub(super) fn list_files<'a>(
        &'a self,
        root: &'a Path,
    ) -> impl Iterator<Item = (&'a PathBuf, &'a SharedInode)> {
        self.list_tree(root)
            .filter_map(|(path, entry)| match entry {
                Entry::File(inode) => Some((path, inode)),
                Entry::Directory => None,
            })
    }

    pub(super) fn apply_unsynced(&mut self, transaction: Transaction) {
        apply_transaction(&mut self.current, &transaction);
        self.unsynced.push(transaction);
    }

    pub(super) fn sync_directory(&mut self, directory: &Path) {
        let prefix = directory.components().as_path().as_os_str();
        // Comparing bytes first is several times faster than parsing each path.
        let is_child = |path: &PathBuf| {
            (path.as_os_str().as_encoded_bytes()).starts_with(prefix.as_encoded_bytes())
                && get_parent(path) == directory
        };
        for transaction in std::mem::take(&mut self.unsynced) {
            if !transaction.keys().any(is_child) {
                self.unsynced.push(transaction);
                continue;
            }
            apply_transaction(&mut self.durable, &transaction);
            if transaction.keys().all(is_child) {
                continue;
            }
            // An older change to the same path must not be replayed over a durable one.
            self.unsynced.retain_mut(|older| {
                older.retain(|path, _| !transaction.contains_key(path));
                !older.is_empty()
            });
        }
    }

    /// Durably removes `root` and everything below it.
    pub(super) fn remove_tree(&mut self, root: &Path) {
        self.sync_directory(get_parent(root));
        self.current.remove_tree(root);
        self.durable.remove_tree(root);
        self.unsynced.retain_mut(|transaction| {
            transaction.retain(|path, _| !path.starts_with(root));
            !transaction.is_empty()
        });
    }

    /// Keeps a random subset of the unsynced transactions and of each file's unsynced writes.
    pub(super) fn lose_power(&mut self, rng: &mut Xoshiro256PlusPlus) {
        for transaction in std::mem::take(&mut self.unsynced) {
            if rng.random_bool(0.5) {
                apply_transaction(&mut self.durable, &transaction);
            }
        }
        self.current = PathMap::default();
        for (path, entry) in std::mem::take(&mut self.durable).into_entries() {
            if let Entry::File(inode) = &entry {
                inode.lock().lose_power(rng);
            }
            if self.check_directory(get_parent(&path)).is_ok() {
                self.current.insert(path, entry);
            }
        }
        self.durable = self.current.clone();
    }

    /// Returns a copy that shares no inode with `self`.
    pub(super) fn create_deep_copy(&self) -> Self {
        let mut copy = self.clone();
        let mut copied_inodes = BTreeMap::new();
        let unsynced = copy
            .unsynced
            .iter_mut()
            .flat_map(BTreeMap::values_mut)
            .flatten();
        for entry in copy
            .current
            .values_mut()
            .chain(copy.durable.values_mut())
            .chain(unsynced)
        {
            if let Entry::File(inode) = entry {
                *inode = Arc::clone(
                    copied_inodes
                        .entry(Arc::as_ptr(inode))
                        .or_insert_with(|| Arc::new(Mutex::new(inode.lock().clone()))),
                );
            }
        }
        copy
    }
}

fn apply_transaction(entries: &mut PathMap<Entry>, transaction: &Transaction) {
    for (path, entry) in transaction {
        match entry {
            Some(entry) => entries.insert(path.clone(), entry.clone()),
            None => entries.remove(path),
        }
    }
}

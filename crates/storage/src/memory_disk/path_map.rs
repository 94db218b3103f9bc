//! A map in the order of [`Path`] that compares only bytes. Parsing the components of each key was a
//! sixth of a simulation's time.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub(super) struct PathMap<T> {
    entries: BTreeMap<Vec<u8>, (PathBuf, T)>,
}

/// Ends each component with a zero byte, so that a directory's key is a prefix of its descendants'.
fn encode_key(path: &Path) -> Vec<u8> {
    let bytes = path.as_os_str().as_encoded_bytes();
    let mut key = Vec::with_capacity(bytes.len() + 1);
    key.extend((bytes.iter()).map(|&byte| if byte == b'/' { 0 } else { byte }));
    key.extend(key.last().is_some_and(|&byte| byte != 0).then_some(0));
    key
}

impl<T> Default for PathMap<T> {
    fn default() -> Self {
        let entries = BTreeMap::new();
        Self { entries }
    }
}

impl<T> PathMap<T> {
    pub(super) fn get(&self, path: &Path) -> Option<&T> {
        self.entries.get(&encode_key(path)).map(|(_, value)| value)
    }

    pub(super) fn insert(&mut self, path: PathBuf, value: T) {
        self.entries.insert(encode_key(&path), (path, value));
    }

    pub(super) fn remove(&mut self, path: &Path) {
        self.entries.remove(&encode_key(path));
    }

    /// Iterates over `root` and everything below it, in order.
    pub(super) fn iterate_tree(
        &self,
        root: &Path,
    ) -> impl Iterator<Item = (&PathBuf, &T)> + use<'_, T> {
        let prefix = encode_key(root);
        (self.entries.range(prefix.clone()..))
            .take_while(move |(key, _)| key.starts_with(&prefix))
            .map(|(_, (path, value))| (path, value))
    }

    pub(super) fn iterate_children(
        &self,
        root: &Path,
    ) -> impl Iterator<Item = &PathBuf> + use<'_, T> {
        let prefix = encode_key(root);
        let prefix_size = prefix.len();
        (self.entries.range(prefix.clone()..))
            .take_while(move |(key, _)| key.starts_with(&prefix))
            .filter(move |(key, _)| {
                (key[prefix_size..].split_last()).is_some_and(|(_, name)| !name.contains(&0))
            })
            .map(|(_, (path, _))| path)
    }

    pub(super) fn remove_tree(&mut self, root: &Path) {
        let prefix = encode_key(root);
        self.entries.retain(|key, _| !key.starts_with(&prefix));
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.values_mut().map(|(_, value)| value)
    }

    pub(super) fn into_entries(self) -> impl Iterator<Item = (PathBuf, T)> {
        self.entries.into_values()
    }
}

//! Lets a poll and its answer carry only what has changed since the previous one.
//!
//! Both relays keep the last answer: the asker's files, and the status of each. The asker applies the
//! changes to its copy, so the rest of the spool always sees a whole answer.

use std::collections::BTreeMap;

use crate::data::FileId;
use crate::message::{FileChanges, FileStatus, ListChanges, Operation};

/// The last answer between this relay and each neighbor, by peer index.
#[derive(Default)]
pub(super) struct PollLists {
    received: BTreeMap<usize, PollList>,
    sent: BTreeMap<usize, PollList>,
}

struct PollList {
    /// Random for each answer, so that a lost message or a restart shows.
    id: u64,
    files: FileStatuses,
}

/// In the order of the IDs.
pub(crate) type FileStatuses = Vec<(FileId, FileStatus)>;

impl PollLists {
    /// Returns the request about `ids`, which are sorted, and the statuses that its answer changes. Until
    /// that answer arrives there is no list, so the poll after a failure names every file.
    pub fn create_request(
        &mut self,
        peer_index: usize,
        ids: Vec<FileId>,
    ) -> (Operation, FileStatuses) {
        let Some(list) = self.received.remove(&peer_index) else {
            return (Operation::Poll(ids.clone()), add_statuses(ids));
        };
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        let mut previous = list.files.into_iter().peekable();
        let files = Vec::from_iter(ids.into_iter().map(|id| {
            while let Some((previous_id, _)) = previous.next_if(|file| file.0 < id) {
                removed.push(previous_id);
            }
            previous.next_if(|file| file.0 == id).unwrap_or_else(|| {
                added.push(id);
                (id, FileStatus::default())
            })
        }));
        removed.extend(previous.map(|(id, _)| id));
        let operation = Operation::PollChanges(FileChanges {
            list_id: list.id,
            added,
            removed,
        });
        (operation, files)
    }

    /// Applies `changes` to the `files` of a request, and keeps them for the next one.
    pub fn apply_changes(
        &mut self,
        peer_index: usize,
        files: &mut FileStatuses,
        changes: &ListChanges,
    ) {
        for &(index, status) in &changes.statuses {
            if let Some(file) = files.get_mut(index) {
                file.1 = status;
            }
        }
        let (id, files) = (changes.list_id, files.clone());
        self.received.insert(peer_index, PollList { id, files });
    }

    /// Returns the files of an [`Operation::PollChanges`] with the statuses that its sender has, or
    /// `None` if its list is unknown.
    pub fn resolve_request(
        &mut self,
        peer_index: usize,
        changes: FileChanges,
    ) -> Option<FileStatuses> {
        let list = self.sent.remove(&peer_index)?;
        let mut files = (list.id == changes.list_id).then_some(list.files)?;
        files.retain(|(id, _)| changes.removed.binary_search(id).is_err());
        files.extend(add_statuses(changes.added));
        files.sort_by_key(|&(id, _)| id);
        Some(files)
    }

    /// Keeps the `files` of an answer for the peer's next request.
    pub fn record_answer(&mut self, peer_index: usize, id: u64, files: FileStatuses) {
        self.sent.insert(peer_index, PollList { id, files });
    }

    pub fn retain_neighbors(&mut self, peer_indexes: &[usize]) {
        for lists in [&mut self.received, &mut self.sent] {
            lists.retain(|index, _| peer_indexes.contains(index));
        }
    }
}

pub(super) fn add_statuses(ids: Vec<FileId>) -> FileStatuses {
    Vec::from_iter(ids.into_iter().map(|id| (id, FileStatus::default())))
}

//! The timelines of one log.

use asterism_shard::{Position, TimelineId};
use serde::{Deserialize, Serialize};

/// The metadata group never ends, so a log forgets its oldest timelines beyond this count.
const MAX_TIMELINE_COUNT: usize = 4096;

/// The entries of one leader in one term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Timeline {
    generation: u32,
    id: TimelineId,
    term: u64,
    first_index: u64,
    last_index: u64,
}

/// Oldest first. The empty entry with which raft-rs starts a term belongs to none of them, and
/// neither do the entries from before the upgrade to format version 5.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timelines {
    list: Vec<Timeline>,
    /// The timelines of the entries below this index are forgotten.
    first_known_index: u64,
}

impl Timelines {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Returns the position of the last entry through `index` that has a timeline.
    pub fn find_position(&self, index: u64) -> Option<Position> {
        let timeline = (self.list.iter()).rfind(|timeline| timeline.first_index <= index)?;
        Some(Position {
            generation: timeline.generation,
            timeline_id: timeline.id,
            index: index.min(timeline.last_index),
        })
    }

    /// Returns the ID of the last timeline, if the leader of `term` has started it.
    pub fn get_term_timeline(&self, term: u64) -> Option<TimelineId> {
        let timeline = self.list.last().filter(|timeline| timeline.term == term)?;
        Some(timeline.id)
    }

    /// Returns whether the log has the entry at `position`. An entry that is older than all
    /// remembered timelines counts as present.
    pub fn contains(&self, position: &Position) -> bool {
        position.index < self.first_known_index
            || self.list.iter().rev().any(|timeline| {
                timeline.id == position.timeline_id && position.index <= timeline.last_index
            })
    }

    /// Returns whether Raft cannot make this log follow `other`, the log of a leader or a candidate
    /// of `term`. Either `other` lacks an entry through `commit_index`, or two leaders have shared
    /// a term, whose entries Raft would take for equal.
    pub fn has_forked_from(&self, commit_index: u64, other: &Self, term: u64) -> bool {
        // The leader's own timeline has grown since it sent the message.
        let growing_id = other.get_term_timeline(term);
        let lacks_commit = self.find_position(commit_index).is_some_and(|position| {
            Some(position.timeline_id) != growing_id && !other.contains(&position)
        });
        let shares_term = |own: &Timeline| {
            (other.list.iter()).any(|timeline| timeline.term == own.term && timeline.id != own.id)
        };
        let mut uncommitted = self
            .list
            .iter()
            .filter(|own| own.first_index > commit_index);
        lacks_commit || uncommitted.any(shares_term)
    }

    /// Forgets all but the last `count` timelines, which must be at least 1.
    pub fn keep_latest(&mut self, count: usize) {
        if self.list.len() > count {
            self.list.drain(..self.list.len() - count);
            self.first_known_index = self.list[0].first_index;
        }
    }

    pub(super) fn start_timeline(
        &mut self,
        generation: u32,
        id: TimelineId,
        term: u64,
        index: u64,
    ) {
        self.keep_latest(MAX_TIMELINE_COUNT - 1);
        self.list.push(Timeline {
            generation,
            id,
            term,
            first_index: index,
            last_index: index,
        });
    }

    pub(super) fn extend_timeline(&mut self, term: u64, index: u64) {
        if let Some(timeline) = self
            .list
            .last_mut()
            .filter(|timeline| timeline.term == term)
        {
            timeline.last_index = index;
        }
    }

    /// Removes the entries after `index`.
    pub(super) fn truncate(&mut self, index: u64) {
        self.list.retain(|timeline| timeline.first_index <= index);
        if let Some(timeline) = self.list.last_mut() {
            timeline.last_index = timeline.last_index.min(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each element has the ID, the term, the first index and the last index of a timeline.
    fn create_timelines(timelines: &[(u64, u64, u64, u64)]) -> Timelines {
        let mut log = Timelines::default();
        for &(id, term, first_index, last_index) in timelines {
            log.start_timeline(0, TimelineId(id), term, first_index);
            log.extend_timeline(term, last_index);
        }
        log
    }

    fn create_position(id: u64, index: u64) -> Position {
        Position {
            generation: 0,
            timeline_id: TimelineId(id),
            index,
        }
    }

    #[test]
    fn first_entry_of_the_next_term_does_not_hide_a_lost_entry() {
        let mut log = create_timelines(&[(1, 2, 3, 99)]);
        log.extend_timeline(3, 100);
        log.start_timeline(0, TimelineId(2), 3, 101);
        assert!(log.contains(&create_position(1, 99)));
        assert!(!log.contains(&create_position(1, 100)));
        assert_eq!(log.find_position(100), Some(create_position(1, 99)));
        assert_eq!(log.find_position(2), None);
    }

    #[test]
    fn checkpoint_has_no_later_entry() {
        let mut log = create_timelines(&[(1, 2, 3, 99), (2, 3, 101, 200)]);
        log.truncate(50);
        assert_eq!(log.find_position(u64::MAX), Some(create_position(1, 50)));
    }

    #[test]
    fn only_a_lost_commit_or_a_shared_term_is_a_fork() {
        let own = create_timelines(&[(1, 2, 3, 99), (2, 3, 101, 110)]);
        for (commit_index, other, term, expected) in [
            // The leader has sent the message before it appended the committed entries.
            (110, &[(1, 2, 3, 99), (2, 3, 101, 101)][..], 3, false),
            (
                105,
                &[(1, 2, 3, 99), (2, 3, 101, 105), (3, 4, 107, 107)],
                4,
                false,
            ),
            (
                106,
                &[(1, 2, 3, 99), (2, 3, 101, 105), (3, 4, 107, 107)],
                4,
                true,
            ),
            (90, &[(1, 2, 3, 90), (3, 4, 92, 200)], 4, false),
            (90, &[(1, 2, 3, 99), (3, 3, 101, 200)], 3, true),
            (110, &[(1, 2, 3, 99), (3, 3, 101, 200)], 3, true),
        ] {
            let actual = own.has_forked_from(commit_index, &create_timelines(other), term);
            assert_eq!(actual, expected, "{commit_index} {other:?}");
        }
    }

    #[test]
    fn forgotten_timeline_is_no_fork() {
        let count = MAX_TIMELINE_COUNT as u64 + 1;
        let timelines = Vec::from_iter((1..=count).map(|id| (id, id, 2 * id, 2 * id)));
        let log = create_timelines(&timelines);
        assert!(log.contains(&create_position(1, 2)));
        assert!(!log.contains(&create_position(2, 5)));
    }
}

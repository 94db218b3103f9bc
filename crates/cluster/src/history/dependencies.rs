//! The positions of shards on which some state depends.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;
use asterism_shard::{Position, ShardId, ShardResponse, TimelineId};
use serde::{Deserialize, Serialize};

use crate::message::Response;

/// The highest index of each timeline, by shard and generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dependencies(BTreeMap<ShardId, BTreeMap<(u32, TimelineId), u64>>);

impl Dependencies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, shard: ShardId, position: Position) {
        let indexes = self.0.entry(shard).or_default();
        let index = (indexes.entry((position.generation, position.timeline_id))).or_default();
        *index = position.index.max(*index);
    }

    pub fn merge(&mut self, other: &Self) {
        for (shard, position) in other.iterate_all() {
            self.insert(shard, position);
        }
    }

    /// Returns whether `position`, or a later one of its timeline, is present.
    pub fn contains(&self, shard: ShardId, position: &Position) -> bool {
        let key = (position.generation, position.timeline_id);
        let index = self.0.get(&shard).and_then(|indexes| indexes.get(&key));
        index >= Some(&position.index)
    }

    pub fn iterate_positions(&self, shard: ShardId) -> impl Iterator<Item = Position> {
        let indexes = self.0.get(&shard).into_iter().flatten();
        indexes.map(|(&(generation, timeline_id), &index)| Position {
            generation,
            timeline_id,
            index,
        })
    }

    pub fn iterate_all(&self) -> impl Iterator<Item = (ShardId, Position)> {
        (self.0.keys())
            .flat_map(|&shard| std::iter::repeat(shard).zip(self.iterate_positions(shard)))
    }
}

/// The positions of the key feed pages that this node's collector has read. Its intakes name rows
/// by the numbers in those pages, and a fork gives the same numbers to other rows.
#[derive(Default)]
pub(crate) struct KeyPositions(BTreeMap<Epoch, Dependencies>);

impl KeyPositions {
    /// Records the position of a page, and returns `response` without it.
    pub fn unwrap_page(&mut self, epoch: Epoch, shard: ShardId, response: Response) -> Response {
        let Response::KeyPage(page, position) = response else {
            return response;
        };
        self.0.entry(epoch).or_default().insert(shard, position);
        Response::Shard(ShardResponse::KeyFeed(page))
    }

    pub fn get_dependencies(&self, epoch: Epoch) -> Dependencies {
        self.0.get(&epoch).cloned().unwrap_or_default()
    }

    pub fn retain_epochs(&mut self, is_open: impl Fn(Epoch) -> bool) {
        self.0.retain(|&epoch, _| is_open(epoch));
    }
}

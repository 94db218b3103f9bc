//! Replaces journals with shuffled segments.
//!
//! A small segment is rewritten with further journals until its window starts, so that a disk does
//! not show the boundaries of uploads. A new segment goes to a successor before it is written here.
//! A relay that stops in between therefore holds no segment of which its peers know nothing, and
//! whose uploads they would deliver again from the journal. For the same reason, a segment that no
//! successor takes is written only after a peer or a collector has answered again.
//!
//! A successor that holds the inputs gets only a [`Recipe`], so each envelope crosses the network once.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::ReplicationCall;
use super::links::Links;
use crate::data::directory::create_file;
use crate::data::mix::{InputLocation, MixInput, Recipe, Segment, build_segment};
use crate::data::segment::SkipPolicy;
use crate::data::{Batches, FileId, FilePrefix, FileRange, Pool, ReadError, ReplicationOutput};
use crate::message::Operation;
use crate::state::context::Context;
use crate::state::files::{DiscardReason, File, FileState};
use crate::state::lease::Ownership;
use crate::state::merge::merge_windows;

/// A mix lasts a round trip and two writes, so this bounds the rate of uploads between regions.
const MAX_MIX_COUNT: usize = 8;
/// Limit on the journals that wait in memory. Others are read from the disk.
const MAX_CACHED_JOURNAL_COUNT: usize = 2 * MAX_MIX_COUNT;
/// Limit on the rate at which a small segment is rewritten.
const REWRITE_BYTES_PER_MS: u64 = 512;

#[derive(Default)]
pub(super) struct Mixer {
    /// By the ID of the new segment.
    mixes: BTreeMap<FileId, Mix>,
    cached_journals: BTreeMap<FileId, (FilePrefix, Arc<Batches>)>,
    /// The last segment of each pool while it takes further journals, and the earliest time for that.
    open_segments: BTreeMap<Pool, (FileId, i64)>,
}

/// Its inputs and its segment are locked.
struct Mix {
    pool: Pool,
    inputs: Vec<FileRange>,
    /// Empty until the segment is built.
    pages: Bytes,
    /// With the header, all that a successor needs if it holds the inputs.
    recipe: Option<(Recipe, Bytes)>,
    /// The successors that were not asked yet, the best one last.
    candidates: Vec<usize>,
    /// When the last candidate failed, until the local write starts.
    failed_ms: Option<i64>,
}

impl Mixer {
    pub fn cache_journal(&mut self, prefix: FilePrefix, batches: Batches) {
        if self.cached_journals.len() < MAX_CACHED_JOURNAL_COUNT {
            self.cached_journals
                .insert(prefix.id, (prefix, batches.into()));
        }
    }

    pub fn start_mixes(&mut self, context: &mut Context, links: &Links) {
        let (files, now_ms) = (&context.files, context.now_ms());
        (self.cached_journals)
            .retain(|&id, _| files.get(id).is_some_and(|file| file.count_pending() > 0));
        self.open_segments.retain(|_, (id, _)| {
            (files.get(*id)).is_some_and(|file| {
                file.state == FileState::Complete
                    && now_ms < file.window.start_ms
                    && context.settings.is_small_segment(file.size_bytes)
            })
        });
        if context.disk.find_failure(now_ms).is_some() {
            return;
        }
        let mut pools = BTreeMap::<Pool, Vec<_>>::new();
        let arbiter = context.create_arbiter();
        for (id, file) in files.iter().filter(|(id, file)| {
            !file.is_locked
                && match file.state {
                    // Its readable envelopes matter only if the other copy may be lost too.
                    FileState::Damaged => {
                        context.record.get_epoch(id.epoch).is_incomplete
                            && context.can_deliver
                            && now_ms >= file.retry_ms
                    }
                    _ => !file.is_segment,
                }
        }) {
            if file.count_pending() > 0 && !files.is_replaced(id) && arbiter.may_forward(file) {
                let pool = Pool {
                    epoch: id.epoch,
                    is_repeat: file.is_repeat,
                };
                pools.entry(pool).or_default().push(id);
            }
        }
        for (pool, mut journals) in pools {
            journals.sort_by_key(|&id| context.files[id].window.received_ms);
            while self.mixes.len() < MAX_MIX_COUNT
                && let Some(ids) = self.take_inputs(context, pool, &mut journals)
            {
                self.start_mix(context, links, pool, &ids);
            }
        }
    }

    /// Takes the oldest of `journals` that can share a window, and adds the pool's open segment.
    fn take_inputs(
        &self,
        context: &Context,
        pool: Pool,
        journals: &mut Vec<FileId>,
    ) -> Option<Vec<FileId>> {
        let (settings, files) = (&context.settings, &context.files);
        let max_size_bytes = settings.segment_size_bytes as u64;
        let first_file = &files[*journals.first()?];
        let (received_ms, mut size_bytes, mut count) =
            (first_file.window.received_ms, first_file.size_bytes, 1);
        while let Some(file) = journals.get(count).map(|&id| &files[id])
            && size_bytes + file.size_bytes <= max_size_bytes
            && file.window.received_ms < received_ms + settings.get_merge_period_ms()
        {
            (size_bytes, count) = (size_bytes + file.size_bytes, count + 1);
        }
        let can_merge = |file: &File| {
            !file.is_locked
                && file.inputs.is_empty()
                && file.window.received_ms <= received_ms
                && context.create_arbiter().may_forward(file)
        };
        let open_segment = self
            .open_segments
            .get(&pool)
            .filter(|(id, _)| can_merge(&files[*id]));
        if open_segment.is_some_and(|&(id, rewrite_ms)| {
            context.now_ms() < rewrite_ms
                && settings.is_small_segment(size_bytes + files[id].size_bytes)
        }) {
            return None;
        }
        Some(Vec::from_iter(
            journals
                .drain(..count)
                .chain(open_segment.map(|&(id, _)| id)),
        ))
    }

    fn start_mix(&mut self, context: &mut Context, links: &Links, pool: Pool, ids: &[FileId]) {
        let (id, mut header) = context.create_header(pool, merge_windows(context, pool, ids));
        // A slow link carries a recipe, but no full copy. The header has this order too, so that no
        // repair moves the copy across that link.
        let mut candidates = context.peers.successors().to_vec();
        candidates.sort_by_key(|&index| {
            let has_inputs =
                (ids.iter()).all(|&id| context.files[id].is_held_by(index) == Some(true));
            links.is_slow(index, context.now_ms()) && !has_inputs
        });
        let names = candidates
            .iter()
            .map(|&index| context.peers[index].name.clone());
        header.replicas.splice(1.., names);
        let is_draining = context.record.get_epoch(pool.epoch).is_draining();
        let inputs = Vec::from_iter(ids.iter().map(|&id| {
            let (file, cache) = (&mut context.files[id], self.cached_journals.get(&id));
            file.is_locked = true;
            let end_index = cache.map_or(file.envelope_count, |(prefix, _)| prefix.envelope_count);
            MixInput {
                range: FileRange {
                    id,
                    indexes: file.released_count..end_index,
                },
                location: cache.map_or(InputLocation::Disk, |(_, batches)| {
                    InputLocation::Memory(batches.clone())
                }),
                // Until the close, an unreadable block may become readable again.
                skip_policy: match (file.state, is_draining) {
                    (FileState::Damaged, true) => SkipPolicy::DamagedOrUnreadable,
                    (FileState::Damaged, false) => SkipPolicy::Damaged,
                    _ => SkipPolicy::Never,
                },
            }
        }));
        let mix = Mix {
            pool,
            inputs: inputs.iter().map(|input| input.range.clone()).collect(),
            pages: Bytes::new(),
            recipe: None,
            candidates,
            failed_ms: None,
        };
        self.mixes.insert(id, mix);
        let mut rng = context.fork_rng();
        context.run_job(move |disk| {
            let result = build_segment(disk, header, &inputs, &mut rng).map(Box::new);
            ReplicationOutput::SegmentBuilt { id, result }
        });
    }

    pub fn handle_segment_built(
        &mut self,
        context: &mut Context,
        id: FileId,
        result: Result<Box<Segment>, (FileId, ReadError)>,
    ) {
        let mix = self.mixes.get_mut(&id).expect("a mix outlives its job");
        match result {
            Ok(_) if !context.may_forward_ranges(&mix.inputs) => {}
            Ok(segment) if segment.header.count_envelopes() == Some(0) => {
                for input in &mix.inputs {
                    match context.files[input.id].state {
                        FileState::Damaged => {
                            context.files.discard_file(input.id, DiscardReason::Damaged)
                        }
                        _ => context
                            .files
                            .release_prefix(input.to_prefix(), context.now_ms()),
                    }
                }
            }
            Ok(segment) => {
                context.add_own_file(id, segment.header, FileState::Creating);
                mix.pages = segment.pages;
                mix.recipe = segment.recipe.zip(Some(segment.header_bytes));
                // A full successor still takes a segment that replaces its copy of a journal.
                mix.candidates
                    .retain(|&index| context.peers[index].accepts_epoch(id.epoch));
                mix.candidates.sort_by_key(|&index| {
                    let status = &context.peers[index].status;
                    (!status.has_space, status.is_disk_slow)
                });
                mix.candidates.reverse();
                return mix.offer_segment(context, id);
            }
            Err((input_id, error)) => context.handle_read_error(input_id, &error),
        }
        self.end_mix(context, id);
    }

    pub fn handle_peer_write(&mut self, context: &mut Context, id: FileId, is_stored: bool) {
        let mix = self.mixes.get_mut(&id).expect("a mix outlives its call");
        match context.files[id].state {
            FileState::Creating if is_stored => mix.write_segment(context, id),
            FileState::Creating if context.may_forward_ranges(&mix.inputs) => {
                mix.offer_segment(context, id)
            }
            _ => self.abandon_segment(context, id),
        }
    }

    /// Sends all of the segment `id` to a successor that could not build it.
    pub fn handle_page_request(&mut self, context: &mut Context, id: FileId, peer_index: usize) {
        let mix = self.mixes.get_mut(&id).expect("a mix outlives its call");
        mix.recipe = None;
        mix.candidates.push(peer_index);
        self.handle_peer_write(context, id, false);
    }

    /// Writes or abandons the segments that no successor has taken.
    pub fn resume_mixes(&mut self, context: &mut Context) {
        let times_ms = context
            .peers
            .iterate_neighbors()
            .map(|peer| peer.answered_ms);
        let answered_ms = times_ms
            .chain(context.lease.map(|lease| lease.renewed_ms))
            .max();
        let mut abandoned_ids = Vec::new();
        for (&id, mix) in self
            .mixes
            .iter_mut()
            .filter(|(_, mix)| mix.failed_ms.is_some())
        {
            if !context.may_forward_ranges(&mix.inputs) {
                abandoned_ids.push(id);
            } else if answered_ms > mix.failed_ms {
                mix.write_segment(context, id);
            }
        }
        for id in abandoned_ids {
            self.abandon_segment(context, id);
        }
    }

    pub fn handle_local_write(
        &mut self,
        context: &mut Context,
        id: FileId,
        result: io::Result<()>,
    ) {
        let now_ms = context.now_ms();
        if let Err(error) = result {
            context.disk.record_error(&error, now_ms);
            return self.abandon_segment(context, id);
        }
        // A peer may have mixed the inputs again while the write hung.
        let is_yielded = |input: &FileRange| context.files[input.id].ownership == Ownership::Backup;
        if self.mixes[&id].inputs.iter().any(is_yielded) && !context.files[id].has_copy() {
            return self.abandon_segment(context, id);
        }
        let mix = self.end_mix(context, id);
        for input in &mix.inputs {
            if context.files[input.id].state == FileState::Damaged {
                context.files.discard_file(input.id, DiscardReason::Damaged);
            }
        }
        let size_bytes = mix.pages.len() as u64;
        context.files.set_size(id, size_bytes);
        context.files.complete_segment(id, now_ms);
        let rewrite_ms = now_ms + (size_bytes / REWRITE_BYTES_PER_MS) as i64;
        self.open_segments.insert(mix.pool, (id, rewrite_ms));
    }

    /// A successor may have the segment, so only the next polls can tell who forwards the inputs.
    fn abandon_segment(&mut self, context: &mut Context, id: FileId) {
        let (replicas, now_ms) = (context.files[id].replicas.clone(), context.now_ms());
        context.files.discard_file(id, DiscardReason::Unwritten);
        for input in self.end_mix(context, id).inputs {
            let file = &mut context.files[input.id];
            file.ownership = Ownership::Backup;
            replicas
                .iter()
                .for_each(|&index| file.set_view(index, None, now_ms));
        }
    }

    fn end_mix(&mut self, context: &mut Context, id: FileId) -> Mix {
        let mix = self.mixes.remove(&id).expect("a mix ends once");
        for id in mix.inputs.iter().map(|input| input.id).chain([id]) {
            if let Some(file) = context.files.get_mut(id) {
                file.is_locked = false;
            }
        }
        mix
    }
}

impl Mix {
    fn offer_segment(&mut self, context: &mut Context, id: FileId) {
        let Some(index) = self.candidates.pop() else {
            self.failed_ms = Some(context.now_ms());
            return;
        };
        let is_held = |range: &FileRange| {
            let status = context.files[range.id].get_view(index).status;
            status.is_some_and(|status| status.held_count >= range.indexes.end)
        };
        let (operation, pages) = match self.recipe.clone() {
            Some((recipe, header_bytes))
                if context.peers[index].extension.is_some()
                    && recipe.sources.iter().all(is_held) =>
            {
                (Operation::BuildSegment { id, recipe }, header_bytes)
            }
            _ => (
                Operation::WriteSegment { id, is_new: true },
                self.pages.clone(),
            ),
        };
        context.call_peer(index, ReplicationCall::NewSegment(id), operation, &[pages]);
    }

    fn write_segment(&mut self, context: &mut Context, id: FileId) {
        self.failed_ms = None;
        let pages = self.pages.clone();
        context.run_job(move |disk| {
            let result = create_file(disk, id, &pages);
            ReplicationOutput::SegmentWritten { id, result }
        });
    }
}

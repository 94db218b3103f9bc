//! Linearizable reads of the metrics' revision, which show a collector whether its view is current,
//! and of the whole metadata, which make an outdated view current.
//!
//! A caller is answered only by a read that started after its call. Concurrent callers share one.

use std::sync::Arc;

use asterism_cluster_api::ClusterView;

use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::message::{Request, Response};
use crate::metadata_sync::MetadataSync;
use crate::time::Interval;
use crate::tuning::TICK_INTERVAL_MS;

type ViewReply = Reply<Option<Arc<ClusterView>>>;

#[derive(Default)]
pub(crate) struct RevisionReader {
    /// The callers of the next read.
    queued_replies: Vec<Reply<Option<u32>>>,
    /// The callers of the read in progress.
    active_replies: Vec<Reply<Option<u32>>>,
    queued_view_replies: Vec<ViewReply>,
    active_view_replies: Vec<ViewReply>,
    /// Whether the last read has shown callers of the view that this node's metadata is outdated.
    is_view_outdated: bool,
    interval: Interval,
}

impl RevisionReader {
    pub fn queue_reply(&mut self, reply: Reply<Option<u32>>) {
        self.queued_replies.push(reply);
    }

    pub fn queue_view_reply(&mut self, reply: ViewReply) {
        self.queued_view_replies.push(reply);
    }

    /// Returns the callers that await the view after the read that has just ended.
    pub fn take_view_replies(&mut self) -> Vec<ViewReply> {
        std::mem::take(&mut self.active_view_replies)
    }

    /// Starts at most one read per tick, so that no sender can overload the metadata leader.
    pub fn poll_read(&mut self, context: &mut Context, sync: &MetadataSync) {
        if self.queued_replies.is_empty() && self.queued_view_replies.is_empty()
            || !self.active_view_replies.is_empty()
            || !self.active_replies.is_empty()
            || !self.interval.poll_due(context.now_ms(), TICK_INTERVAL_MS)
        {
            return;
        }
        self.active_replies = std::mem::take(&mut self.queued_replies);
        self.active_view_replies = std::mem::take(&mut self.queued_view_replies);
        let request = match sync.metadata() {
            Some(_) if std::mem::take(&mut self.is_view_outdated) => Request::ReadMetadata,
            Some(_) => Request::ReadRevision,
            None => {
                for reply in self.take_view_replies() {
                    reply(None);
                }
                return self.finish_read(None);
            }
        };
        context.call_with_retries(request, Continuation::Revision);
    }

    /// Returns whether the read has succeeded.
    pub fn handle_response(&mut self, response: &Response, sync: &MetadataSync) -> bool {
        let revision = match *response {
            Response::Revision {
                revision,
                metadata_version,
            } => {
                if metadata_version > sync.get_version() && !self.active_view_replies.is_empty() {
                    self.queued_view_replies
                        .append(&mut self.active_view_replies);
                    self.is_view_outdated = true;
                }
                Some(revision)
            }
            Response::Metadata(ref metadata) => Some(metadata.get_revision()),
            _ => None,
        };
        self.finish_read(revision);
        revision.is_some()
    }

    fn finish_read(&mut self, revision: Option<u32>) {
        for reply in self.active_replies.drain(..) {
            reply(revision);
        }
    }
}

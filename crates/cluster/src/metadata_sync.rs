//! This node's copy of the metadata, and what the node has derived from it: the current epoch, and
//! whether it is ready to serve.

use std::sync::Arc;

use asterism_cluster_api::{EpochVector, NodeId, Unavailable};
use asterism_storage::FormatVersion;

use crate::calls::Continuation;
use crate::context::{Context, Signal};
use crate::message::{Request, Response};
use crate::metadata::Metadata;
use crate::recovery::Generation;
use crate::state_file::StateFile;

const FIRST_VERSION: u64 = 1;

pub(crate) struct MetadataSync {
    metadata: Option<Arc<Metadata>>,
    /// The highest version that any peer has shown.
    known_version: u64,
    is_fetching: bool,
    starting_since_ms: u64,
    current_epoch: EpochVector,
    min_direct_epoch: EpochVector,
    is_ready: bool,
}

impl MetadataSync {
    pub fn new() -> Self {
        Self {
            metadata: None,
            known_version: FIRST_VERSION,
            is_fetching: false,
            starting_since_ms: 0,
            current_epoch: EpochVector::default(),
            min_direct_epoch: EpochVector::default(),
            is_ready: false,
        }
    }

    /// `None` until the first linearizable read. Until then no shard replica runs.
    pub fn metadata(&self) -> Option<&Arc<Metadata>> {
        self.metadata.as_ref()
    }

    pub fn current_epoch(&self) -> EpochVector {
        self.current_epoch
    }

    pub fn min_direct_epoch(&self) -> EpochVector {
        self.min_direct_epoch
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Since when the node has had metadata without being ready.
    pub fn starting_since_ms(&self) -> u64 {
        self.starting_since_ms
    }

    pub fn get_version(&self) -> u64 {
        self.metadata().map_or(0, |metadata| metadata.version)
    }

    pub fn is_current(&self) -> bool {
        self.get_version() >= self.known_version
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.metadata().is_some_and(|metadata| {
            node < metadata.next_node_id && !metadata.members.contains_key(&node)
        })
    }

    pub fn observe_version(&mut self, version: u64) {
        self.known_version = self.known_version.max(version);
    }

    /// Starts a linearizable read, if a peer has shown a later version.
    pub fn poll_fetch(&mut self, context: &mut Context) {
        if !self.is_current() && !std::mem::replace(&mut self.is_fetching, true) {
            let known_version = self.known_version;
            context.call_with_retries(
                Request::ReadMetadata,
                Continuation::MetadataSync { known_version },
            );
        }
    }

    /// Returns `request` for a node of `version`. A read of the metadata omits the known definitions.
    pub fn narrow_request(&self, request: Request, version: FormatVersion) -> Request {
        match (&request, self.metadata()) {
            (Request::ReadMetadata, Some(known)) if version >= FormatVersion::V6 => {
                Request::ReadMetadataSuffix(known.compute_metric_prefix())
            }
            _ => request,
        }
    }

    /// Adds the definitions that [`Self::narrow_request`] has omitted, or fails if they are gone.
    pub fn expand_response(&self, response: Response) -> Response {
        let Response::MetadataSuffix(suffix) = response else {
            return response;
        };
        (self.metadata())
            .and_then(|known| suffix.restore_metrics(known))
            .map_or(Response::Failed(Unavailable::NotReady), Response::Metadata)
    }

    /// The metadata of a successful read must have been adopted.
    pub fn finish_fetch(&mut self, known_version: u64, has_succeeded: bool) {
        self.is_fetching = false;
        // A version that a linearizable read does not reach belongs to a lost history.
        if has_succeeded && self.get_version() < known_version {
            self.known_version = self.get_version();
        }
    }

    /// Returns false if `metadata` is not newer than the copy.
    pub fn adopt_metadata(
        &mut self,
        state: &mut StateFile,
        metadata: &Arc<Metadata>,
        now_ms: u64,
    ) -> bool {
        // A majority that was declared lost may return, and serve its metadata among itself.
        let known_generation = Generation::from_counter(state.current.bootstrapped_version);
        if metadata.version <= self.get_version()
            || Generation::from_counter(metadata.version) < known_generation
        {
            return false;
        }
        if metadata.cluster_version > state.current.cluster_version {
            tracing::info!(version = %metadata.cluster_version, "the cluster version changed");
            state.current.cluster_version = metadata.cluster_version;
        }
        state.current.record_gaps(metadata);
        let copy = metadata.create_stored_copy(state.current.node_id);
        state.metadata_copy.set_metadata(Some(copy));
        if self.metadata.replace(metadata.clone()).is_none() {
            self.starting_since_ms = now_ms;
        }
        true
    }

    /// Drops a copy of the metadata that belongs to a lost history, and reads it again.
    pub fn forget_metadata(&mut self, context: &mut Context, state: &mut StateFile) {
        state.metadata_copy.set_metadata(None);
        self.metadata = None;
        self.known_version = FIRST_VERSION;
        self.revoke_readiness(context);
    }

    pub fn revoke_readiness(&mut self, context: &mut Context) {
        self.is_ready = false;
        self.starting_since_ms = context.now_ms();
        context.send_signal(Signal::ReadinessRevoked);
    }

    /// Returns whether the value has changed.
    pub fn update_min_direct_epoch(&mut self, epochs: EpochVector) -> bool {
        std::mem::replace(&mut self.min_direct_epoch, epochs) != epochs
    }

    /// Returns whether either value has changed.
    pub fn update_state(&mut self, current_epoch: EpochVector, is_ready: bool) -> bool {
        let has_changed = (current_epoch, is_ready) != (self.current_epoch, self.is_ready);
        if has_changed {
            tracing::info!(?current_epoch, is_ready, "node state changed");
        }
        (self.current_epoch, self.is_ready) = (current_epoch, is_ready);
        has_changed
    }
}

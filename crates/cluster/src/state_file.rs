//! Saves the node state and the copy of the metadata. An action that depends on a change waits until it is saved.

use asterism_storage::Result;

use crate::context::Context;
use crate::job::Task;
use crate::metadata_copy::MetadataCopy;
use crate::node_state::NodeState;
use crate::time::Interval;

const SAVE_INTERVAL_MS: u64 = 1000;

pub(crate) struct StateFile {
    pub current: NodeState,
    pub metadata_copy: MetadataCopy,
    saved: Option<Box<NodeState>>,
    is_saving: bool,
    /// Whether the next save, and whether the one in progress, serves [`Self::request_rewrite`].
    is_rewrite_due: bool,
    is_rewriting: bool,
    save_interval: Interval,
}

impl StateFile {
    pub fn new(current: NodeState, metadata_copy: MetadataCopy) -> Self {
        Self {
            current,
            metadata_copy,
            saved: None,
            is_saving: false,
            is_rewrite_due: false,
            is_rewriting: false,
            save_interval: Interval::default(),
        }
    }

    /// The last state that this process has made durable.
    pub fn saved(&self) -> Option<&NodeState> {
        self.saved.as_deref()
    }

    /// Saves any change now, instead of within a second.
    pub fn request_save(&mut self) {
        self.save_interval.make_due();
    }

    /// Saves the node state even if it is unchanged, which replaces a damaged file.
    pub fn request_rewrite(&mut self) {
        self.is_rewrite_due = true;
        self.request_save();
    }

    pub fn is_rewrite_pending(&self) -> bool {
        self.is_rewrite_due || self.is_rewriting
    }

    pub fn poll_save(&mut self, context: &mut Context) {
        if !self.is_saving
            && self
                .save_interval
                .poll_due(context.now_ms(), SAVE_INTERVAL_MS)
            && (self.is_rewrite_due
                || self.saved() != Some(&self.current)
                || !self.metadata_copy.is_saved())
        {
            self.is_saving = true;
            self.is_rewriting = std::mem::take(&mut self.is_rewrite_due);
            let copy = self.metadata_copy.start_save();
            context.start_job(Task::SaveState(Box::new(self.current.clone()), copy));
        }
    }

    /// Returns whether the saved record of rollbacks, which pings carry, has changed.
    pub fn finish_save(&mut self, result: Result<Box<NodeState>>) -> Result<bool> {
        self.is_saving = false;
        self.is_rewrite_due |= std::mem::take(&mut self.is_rewriting) && result.is_err();
        let state = result?;
        self.metadata_copy.finish_save();
        let has_changed = self
            .saved()
            .is_some_and(|saved| saved.rollback != state.rollback);
        self.saved = Some(state);
        Ok(has_changed)
    }
}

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
    save_interval: Interval,
}

impl StateFile {
    pub fn new(current: NodeState, metadata_copy: MetadataCopy) -> Self {
        Self {
            current,
            metadata_copy,
            saved: None,
            is_saving: false,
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

    pub fn poll_save(&mut self, context: &mut Context) {
        if !self.is_saving
            && self
                .save_interval
                .poll_due(context.now_ms(), SAVE_INTERVAL_MS)
            && (self.saved() != Some(&self.current) || !self.metadata_copy.is_saved())
        {
            self.is_saving = true;
            let copy = self.metadata_copy.start_save();
            context.start_job(Task::SaveState(Box::new(self.current.clone()), copy));
        }
    }

    /// Returns whether the saved record of rollbacks, which pings carry, has changed.
    pub fn finish_save(&mut self, result: Result<Box<NodeState>>) -> Result<bool> {
        self.is_saving = false;
        let state = result?;
        self.metadata_copy.finish_save();
        let has_changed = self
            .saved()
            .is_some_and(|saved| saved.rollback != state.rollback);
        self.saved = Some(state);
        Ok(has_changed)
    }
}

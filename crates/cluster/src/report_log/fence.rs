//! The check after each write.
//!
//! A rebuild, a recovery and a close each create a marker, and then list the log. A writer creates
//! its object, and then reads the markers. So either the listing has the object, or the writer sees
//! the marker and does not acknowledge.

use asterism_protocol::Epoch;
use asterism_report_log::{StoreRequest, format_close_marker_key, format_generation_key};

/// An object whose existence stops a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Marker {
    Close(Epoch),
    Generation(u32),
}

impl Marker {
    /// Returns the markers that a node must check if it knows of `generation`.
    pub(super) fn list_markers(epoch: Epoch, generation: u32) -> [Self; 2] {
        [Self::Close(epoch), Self::Generation(generation + 1)]
    }

    pub(super) fn create_request(self) -> StoreRequest {
        StoreRequest::Read {
            key: match self {
                Self::Close(epoch) => format_close_marker_key(epoch),
                Self::Generation(generation) => format_generation_key(generation),
            },
        }
    }
}

/// The markers that the writer of an epoch has seen.
#[derive(Default)]
pub(super) struct Fence {
    is_closed: bool,
    generation: u32,
}

impl Fence {
    pub fn record_marker(&mut self, marker: Marker) {
        match marker {
            Marker::Close(_) => self.is_closed = true,
            Marker::Generation(generation) => self.generation = self.generation.max(generation),
        }
    }

    /// Returns whether the store has shown a state that is later than the node's `generation`.
    pub fn is_superseded(&self, generation: u32) -> bool {
        self.is_closed || self.generation > generation
    }
}

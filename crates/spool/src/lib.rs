//! The replicated spool of a mixing relay. `docs/relay.md` describes it for operators.
//!
//! ```text
//! upload ─► journal ─► mixer ─► segment ─► sender ─► collector
//!              │                   │
//!              └─── peer's copy ───┘
//! ```
//!
//! A *journal* makes uploads durable on two relays, in arrival order. Within seconds the mixer
//! replaces it with a shuffled *segment*, whose envelopes leave at random times of its *window*.
//!
//! Invariant: a confirmed envelope is in a file on two neighboring relays until it is *released*,
//! which means that the cluster has committed it, or that a later file on two relays contains it.
//! Delivery is at least once, and the cluster drops duplicates, so the relays need no consensus.
//! Ownership of a file only avoids duplicates.
//!
//! A receipt also waits until *witnesses* outside the relays have a version of both disks from after the
//! write. So if both lose it, each reports a new disk, and the cluster marks the epoch.
//!
//! [`SpoolState`] makes every decision, without I/O and from a seed. [`Spool`] drives it with a real
//! disk, network and clock.

#![forbid(unsafe_code)]

mod data;
mod delivery;
mod driver;
mod error;
mod event;
#[cfg(any(fuzzing, test))]
pub mod fuzzing;
mod lookup;
mod message;
mod replication;
mod settings;
mod state;
mod window;

pub use crate::data::{Job, JobOutput, JournalObserver, PooledBuffer};
pub use crate::driver::{Environment, Spool};
pub use crate::error::{PeerError, Refusal, UploadFailure};
pub use crate::event::{Action, Event, Now, PreparedUpload, WitnessId};
pub use crate::message::MAX_PEER_REQUEST_BYTES;
pub use crate::settings::SpoolSettings;
pub use crate::state::{SpoolState, SpoolStatus};

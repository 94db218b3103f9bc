//! The randomness service: a verifiable OPRF with one key per epoch, on independent replicas.
//!
//! Two invariants shape it. All replicas use the same key in an epoch, or the shares of one value
//! would split over two tags. And a key is unrecoverable once its epoch has ended, but no single
//! wall clock, and no brief error of all, can destroy it.
//!
//! [`initialize_replicas`] creates a service, [`serve`] runs one replica, and [`AdminClient`] sends
//! the operator's commands. `docs/randomness.md` is the manual.

#![forbid(unsafe_code)]

mod admin;
mod config;
mod error;
mod evaluator;
mod metrics;
mod public_api;
mod queue;
mod replica;
mod server;
mod setup;

pub use admin::{AdminClient, ReplicaStatus, derive_forwarding_token};
pub use config::{RandomnessConfig, RateLimitConfig};
pub use error::RandomnessError;
pub use replica::{Clock, ClockReading, SystemClock};
pub use server::{Server, serve};
pub use setup::{ReplicaPaths, Seeding, has_key_state, initialize_replicas};

type Result<T, E = RandomnessError> = std::result::Result<T, E>;

/// Overwrites the stack below the caller, where the functions that it called left temporary copies
/// of seeds and keys.
fn erase_stack() {
    zeroize::zeroize_stack::<{ 32 * 1024 }>();
}

//! A simulated client fleet that drives a cluster over HTTP, and checks what it publishes.
//!
//! ```text
//! workload ──► generator ──► sender ──► cluster ──► result_reader
//!    │        (randomness,     │                       │
//!    │          sealing)       └──► reveal_lag ◄───────┤
//!    └───────► model ─────────────► verify ◄───────────┘
//! ```
//!
//! [`run_simulation`] sends a workload to the collectors, and [`PreparedSessions`] sends it through
//! relays as the shipped client does. [`verify_run`] compares the result with the model.
//! [`plan`] estimates what a fleet would reveal, from a plaintext sample.

mod generator;
mod model;
mod options;
mod pipeline_size;
pub mod plan;
mod result_reader;
mod reveal_lag;
mod run;
mod sender;
mod sessions;
mod summary;
mod verify;
mod workload;

pub use options::{DeliveryPath, RandomnessMode, SimulationOptions};
pub use run::{Progress, SimulationRun, run_simulation};
pub use sender::{Connection, Endpoint, Response};
pub use sessions::{
    PreparedSessions, REGION_CLIENT_NETWORK, REGION_COUNT, ServiceTraffic, SessionSummary,
    find_client_region,
};
pub use summary::{CollectorSummary, LatencySummary, SecondSummary, Summary};
pub use verify::{Verification, verify_run, wait_until_drained};
pub use workload::{DEEP_DISTRIBUTIONS, Partition, WorkloadKind, get_reference_metrics};

/// Whether each simulated client of a loopback cluster connects from an address of its own.
pub const HAS_ADDRESS_PER_CLIENT: bool = cfg!(target_os = "linux");

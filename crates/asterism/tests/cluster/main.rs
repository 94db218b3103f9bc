//! Tests of the `asterism` binary, with real processes, sockets, disks and clients.

mod archives;
mod bootstrap;
mod capacity;
mod client_state;
mod client_traffic;
mod closing;
mod commands;
mod counting;
mod crashes;
mod credentials;
mod draining;
mod embedding;
mod examples;
mod exchanged_files;
mod harness;
#[cfg(target_os = "linux")]
mod isolation;
mod maintenance;
mod membership;
mod metrics;
mod modes;
mod numeric;
mod planning;
mod processes;
mod public_keys;
mod relay_credentials;
mod relay_forwarding;
mod relay_gateways;
mod relay_health;
mod relay_latency;
mod relay_lifecycle;
mod relay_setup;
mod setup;
mod simulation;
mod stale_responses;
mod upgrade;

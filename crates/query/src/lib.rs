//! The operator listener: queries, exports, admin commands, Prometheus metrics and the dashboard.
//! `docs/operator-api.md` is its reference.
//!
//! Rows are spread over the shards of an epoch by a keyed hash, so every read merges all shards
//! (`scan`). An export streams that merge (`export`), and `values` ranks it (`ranking`).

mod archive;
mod config;
mod delta_barrier;
mod distribution;
pub mod documents;
mod error;
mod export;
mod figures;
mod health;
pub mod hidden_rows;
mod histogram;
mod metrics;
mod ranking;
mod retention;
mod routes;
mod scan;
mod scope;
mod server;
mod sign_on;
mod source;
mod tokens;
mod versions;

pub use asterism_s3::S3Config;
pub use config::{ArchiveConfig, LIMITED_TOKENS_FILE, OperatorConfig};
pub use export::ExportFormat;
pub use routes::AUDIT_TARGET;
pub use scope::{ScopeError, TokenScope};
pub use server::OperatorServer;
pub use sign_on::ProxyConfig;

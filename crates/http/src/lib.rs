//! What every Asterism listener shares: an HTTP/1.1 server loop with timeouts, a connection limit,
//! optional TLS and graceful shutdown, plus problem documents, CORS and bounded body reading.
//!
//! ```no_run
//! use asterism_http::{Listener, ListenerConfig, Problem, Request, StatusCode, service_fn};
//! # async fn run(shutdown: tokio_util::sync::CancellationToken)
//! # -> Result<(), asterism_http::ListenerError> {
//! let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0"))?;
//! let service = service_fn(|_: Request| async {
//!     let problem = Problem::new(StatusCode::NOT_FOUND, "no such path");
//!     Ok::<_, std::convert::Infallible>(problem.to_response())
//! });
//! listener.serve(move |_peer_address| service, shutdown).await
//! # }
//! ```
//!
//! Wrap a tower service, such as an axum `Router`, in [`TowerToHyperService`].

mod acceptor;
mod activity;
mod batching;
mod body;
mod client_address;
mod compression;
mod config;
mod connection;
#[cfg(feature = "upstream")]
pub mod connection_pool;
pub mod cors;
#[cfg(feature = "upstream")]
mod distant_sockets;
mod eviction;
mod fast_path;
mod handshake_queue;
mod listener;
mod metrics;
pub mod ohttp;
mod proxy_protocol;
mod rate_limit;
mod response;
mod response_memory;
mod socket;
mod tls;
#[cfg(feature = "upstream")]
pub mod upstream;
mod workers;

pub use body::{
    BodyError, BodyLayout, MemoryAccount, RequestBody, buffer_body, discard_body, read_body,
};
pub use client_address::{AddressResolver, ClientAddress, ProxyConfigError};
pub use compression::{CompressibleJson, ContentCoding};
pub use config::{
    DEFAULT_MAX_CONNECTIONS, ListenerConfig, ServerLimits, TlsFiles, count_reserved_descriptors,
};
pub use connection::Connection;
pub use fast_path::{FastPath, FastPathHandler, FastPathRequest, SharedResponse};
#[cfg(fuzzing)]
pub use fast_path::{
    parse_fast_path_request, parse_service_request, script::run_connection_script,
};
pub use hyper::service::service_fn;
pub use hyper::{Method, StatusCode};
pub use hyper_util::service::TowerToHyperService;
pub use listener::{Listener, ListenerError};
pub use metrics::{build_metrics_response, initialize_counters, register_metric};
pub use rate_limit::RateLimiter;
pub use response::{
    OCTET_STREAM, Problem, Response, build_empty_response, build_json_response, build_response,
};
pub use workers::{WorkerPool, Workers, run_without_wake_delay};

/// The request type that a listener passes to its service.
pub type Request = hyper::Request<RequestBody>;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

//! The relay's private listener, for Prometheus.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use asterism_http::{
    Listener, ListenerError, Problem, Request, build_metrics_response, build_response, service_fn,
};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

/// Publishes `registry` on `listener`, if there is one, until `shutdown` is cancelled.
pub(crate) async fn serve_metrics(
    listener: Option<Listener>,
    registry: Registry,
    shutdown: CancellationToken,
) -> Result<(), ListenerError> {
    let Some(listener) = listener else {
        return Ok(());
    };
    let registry = Arc::new(registry);
    let service = service_fn(move |request: Request| {
        ready(Ok::<_, Infallible>(match request.uri().path() {
            "/metrics" => build_metrics_response(&registry),
            "/healthz" => build_response("text/plain", "ok\n"),
            _ => Problem::not_found().to_response(),
        }))
    });
    listener.serve(move |_| service.clone(), shutdown).await
}

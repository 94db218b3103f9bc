//! The route table, and what applies to every request: authorization and security headers.

mod admin;
mod compare;
mod dashboard;
mod export;
mod hidden_rows;
mod parameters;
mod selection;
mod series;
mod status;
mod trend;
mod values;

use std::sync::Arc;

use asterism_cluster_api::Cluster;
use asterism_credentials::BearerToken;
use asterism_http::{Problem, StatusCode};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{any, delete, get, post, put};
use axum::{Extension, Json, Router};
use prometheus_client::registry::Registry;

use self::parameters::Parameters;
use crate::TokenScope;
use crate::metrics::EpochMetrics;
use crate::ranking::RankingCache;
use crate::retention::Retention;
use crate::scan::ScanPool;
use crate::tokens::{Role, TokenStore};

/// Published values are untrusted text. Trusted Types make every HTML injection sink throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

/// What the handlers share.
pub struct Services {
    pub cluster: Arc<dyn Cluster>,
    pub tokens: TokenStore,
    pub rankings: Arc<RankingCache>,
    /// Separate from the rankings' pool, so that slow downloads never block `values`.
    pub export_pool: ScanPool,
    pub epoch_metrics: EpochMetrics,
    pub retention: Retention,
    /// Held from the validation of a registration until the view includes it.
    pub registration_lock: tokio::sync::Mutex<()>,
    /// Held from the count of the remaining relays until a removal is committed.
    pub relay_removal_lock: tokio::sync::Mutex<()>,
}

type ServiceState = State<Arc<Services>>;

pub fn build_router(services: Arc<Services>, registry: Arc<Registry>) -> Router {
    // Only the routes that are added after this layer take parameters, and refuse unknown ones.
    let without_parameters = middleware::from_fn(refuse_parameters);
    let metric_routes = Router::new()
        .route("/", get(status::get_metric_reports))
        .route_layer(without_parameters.clone())
        .route("/values", get(values::get_values))
        .route("/breakdown", get(values::get_breakdown))
        .route("/trend", get(trend::get_trend))
        .route("/compare", get(compare::get_comparison))
        .route("/series", get(series::get_series))
        .route("/export", get(export::get_export));
    // These routes apply the token's scope. A limited token is refused on every other one.
    let scoped_routes = Router::new()
        .route(
            "/v1/metrics",
            get(status::get_metrics)
                .post(admin::apply_metrics)
                .patch(admin::apply_metrics),
        )
        .route("/v1/token", get(async |scope: TokenScope| Json(scope)))
        .route("/v1/epochs", get(status::get_epochs))
        .route("/v1/epochs/{epoch}", get(status::get_epoch))
        .route_layer(without_parameters.clone())
        .nest("/v1/epochs/{epoch}/metrics/{name}", metric_routes);
    let authorized_routes = Router::new()
        .route(
            "/metrics",
            get(status::get_prometheus_metrics).layer(Extension(registry)),
        )
        .route("/v1/status", get(status::get_cluster_status))
        .route("/v1/epochs/{epoch}/force-close", post(admin::force_close))
        .route("/v1/metrics/{name}/retire", post(admin::retire_metric))
        .route(
            "/v1/metrics/{name}/hidden-rows",
            get(hidden_rows::get_hidden_rows)
                .post(hidden_rows::set_row_hidden)
                .delete(hidden_rows::set_row_hidden),
        )
        .route("/v1/recover", post(admin::recover_groups))
        .route("/v1/time/confirm", post(admin::confirm_time))
        .route(
            "/v1/incidents/acknowledge",
            post(admin::acknowledge_incidents),
        )
        .route("/v1/nodes", post(admin::add_node))
        .route("/v1/nodes/{id}", delete(admin::remove_node))
        .route(
            "/v1/nodes/{id}/stops/{stop_id}",
            put(admin::announce_stop).delete(admin::withdraw_stop),
        )
        .route(
            "/v1/nodes/{id}/scrubs/{scrub_id}",
            put(admin::request_scrub),
        )
        .route("/v1/nodes/{id}/accept-disk", post(admin::accept_disk))
        .route(
            "/v1/settings/replication-factor",
            put(admin::set_replication_factor),
        )
        .route("/v1/settings/shard-count", put(admin::set_shard_count))
        .route("/v1/settings/drain-timeout", put(admin::set_drain_timeout))
        .route("/v1/relays/{name}", put(admin::add_relay))
        .route("/v1/results/expire", post(admin::expire_results))
        .route_layer(without_parameters)
        .route("/v1/relays/{name}", delete(admin::remove_relay))
        .route_layer(middleware::from_fn(refuse_limited_token))
        .merge(scoped_routes)
        .route_layer(middleware::from_fn_with_state(
            services.clone(),
            authorize_request,
        ));
    dashboard::build_routes()
        .route("/healthz", any(status::get_health))
        .merge(authorized_routes)
        .fallback(async || Problem::not_found())
        .method_not_allowed_fallback(async || {
            Problem::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "this path does not support the method",
            )
        })
        .layer(middleware::map_response(add_security_headers))
        .with_state(services)
}

/// Requires a token, and an admin token for every method that can change state. Adds the
/// token's [`TokenScope`] to the request.
async fn authorize_request(
    State(services): ServiceState,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let refuse_request = |detail: &str| {
        Problem::new(StatusCode::UNAUTHORIZED, detail)
            .with_header(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
    };
    let token = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| BearerToken::parse(value.as_bytes()))
        .ok_or_else(|| refuse_request("expected the header Authorization: Bearer <token>"))?;
    let role = (services.tokens.find_role(&token))
        .ok_or_else(|| refuse_request("the bearer token is not valid"))?;
    request.extensions_mut().insert(role.clone());
    let scope = match role {
        Role::ReadOnly | Role::Limited(_) if !request.method().is_safe() => {
            let detail = "the bearer token is read-only, and this request needs an admin token";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        Role::Limited(scope) => scope,
        Role::ReadOnly | Role::Admin => TokenScope::default(),
    };
    request.extensions_mut().insert(scope);
    Ok(next.run(request).await)
}

/// The status and the Prometheus metrics disclose the traffic of all metrics in open epochs.
async fn refuse_limited_token(
    scope: TokenScope,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if scope != TokenScope::default() {
        let detail = "the bearer token permits only some results, and this request needs an \
            unlimited read token";
        return Err(Problem::new(StatusCode::FORBIDDEN, detail));
    }
    Ok(next.run(request).await)
}

async fn refuse_parameters(
    parameters: Parameters,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    parameters.refuse_remaining()?;
    Ok(next.run(request).await)
}

async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    response
}

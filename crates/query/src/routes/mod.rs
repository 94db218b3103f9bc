//! The router, and what applies to every request: authorization and security headers.

mod admin;
mod audit;
mod compare;
mod dashboard;
mod export;
mod hidden_rows;
mod openapi;
mod operations;
mod parameters;
mod selection;
mod series;
mod status;
mod trend;
mod trend_values;
mod values;

use std::sync::Arc;

use asterism_cluster_api::Cluster;
use asterism_credentials::BearerToken;
use asterism_http::{Problem, StatusCode};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::any;
use axum::{Extension, Router};
use prometheus_client::registry::Registry;

pub use self::audit::AUDIT_TARGET;
use self::audit::{AuditDetails, RefusalLimiter};
use self::openapi::Operation;
use self::operations::{list_scoped_operations, list_unscoped_operations};
use crate::TokenScope;
use crate::metrics::EpochMetrics;
use crate::ranking::RankingCache;
use crate::retention::Retention;
use crate::scan::ScanPool;
use crate::sign_on::TrustedProxy;
use crate::tokens::{Identity, Role, TokenStore};

/// Published values are untrusted text. Trusted Types make every HTML injection sink throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

/// What the handlers share.
pub struct Services {
    pub cluster: Arc<dyn Cluster>,
    pub tokens: TokenStore,
    pub proxy: Option<TrustedProxy>,
    pub refusal_limiter: RefusalLimiter,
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
    let build_routes = |operations: Vec<Operation>| {
        (operations.iter()).fold(Router::new(), |router, operation| {
            router.route(&operation.path, operation.build_handler())
        })
    };
    let authorized_routes = build_routes(list_unscoped_operations())
        .route_layer(Extension(registry))
        .route_layer(middleware::from_fn(refuse_limited_token))
        .merge(build_routes(list_scoped_operations()))
        .route_layer(middleware::from_fn_with_state(
            services.clone(),
            authorize_request,
        ))
        .route_layer(middleware::from_fn_with_state(
            services.clone(),
            audit::audit_request,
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
    Extension(audit): Extension<Arc<AuditDetails>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let identity = find_identity(&services, &request, &audit)?;
    let role = audit.identity.get_or_init(|| identity).role.clone();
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

fn find_identity(
    services: &Services,
    request: &Request,
    audit: &AuditDetails,
) -> Result<Identity, Problem> {
    let headers = request.headers();
    if let Some(proxy) = &services.proxy
        && let Some(name) = proxy.find_user(headers)
    {
        audit.user.get_or_init(|| name.clone());
        return proxy.authorize_user(name, request.method(), headers);
    }
    let refuse_request = |detail: &str| {
        Problem::new(StatusCode::UNAUTHORIZED, detail)
            .with_header(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
    };
    let token = (headers.get(header::AUTHORIZATION))
        .and_then(|value| BearerToken::parse(value.as_bytes()))
        .ok_or_else(|| refuse_request("expected the header Authorization: Bearer <token>"))?;
    (services.tokens.find_identity(&token))
        .ok_or_else(|| refuse_request("the bearer token is not valid"))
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

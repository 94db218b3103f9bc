//! The audit log: one event for each change, export and refused request, with the token's name.
//!
//! An event has no query string and no body, because both can contain published values.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use asterism_http::StatusCode;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;

use super::ServiceState;
use crate::tokens::Identity;

/// The `target` of the events, which are written at every log level.
pub const AUDIT_TARGET: &str = "asterism::audit";
/// Anyone who reaches the listener can cause a refusal. The limit keeps a flood of them from
/// displacing other events in the log's queue.
const MAX_REFUSAL_COUNT: u64 = 100;
const REFUSAL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PATH_LENGTH: usize = 512;

/// What later layers learn about a request. It is an extension of each one.
#[derive(Default)]
pub struct AuditDetails {
    pub identity: OnceLock<Identity>,
    /// A signed-on user, also one without a role.
    pub user: OnceLock<String>,
    /// What the body names, unless the path does.
    pub subject: OnceLock<String>,
}

/// Limits the events of refused requests.
#[derive(Default)]
pub struct RefusalLimiter(Mutex<RefusalCounts>);

#[derive(Default)]
struct RefusalCounts {
    interval_start: Option<Instant>,
    logged_count: u64,
    omitted_count: u64,
}

impl RefusalLimiter {
    /// Returns `None` to omit an event, or else the number of omitted ones since the last.
    fn admit_event(&self, now: Instant) -> Option<u64> {
        let mut counts = self.0.lock();
        if (counts.interval_start).is_none_or(|start| now >= start + REFUSAL_INTERVAL) {
            (counts.interval_start, counts.logged_count) = (Some(now), 0);
        }
        if counts.logged_count == MAX_REFUSAL_COUNT {
            counts.omitted_count += 1;
            return None;
        }
        counts.logged_count += 1;
        Some(std::mem::take(&mut counts.omitted_count))
    }
}

pub async fn audit_request(
    State(services): ServiceState,
    mut request: Request,
    next: Next,
) -> Response {
    let details = Arc::<AuditDetails>::default();
    request.extensions_mut().insert(details.clone());
    let (method, uri) = (request.method().clone(), request.uri().clone());
    // A command can be committed although its sender disconnects, which drops this future.
    let mut status = scopeguard::guard(None::<StatusCode>, |status| {
        let (action, omitted_count) = match status {
            Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                match services.refusal_limiter.admit_event(Instant::now()) {
                    Some(count) => ("refusal", Some(count).filter(|&count| count > 0)),
                    None => return,
                }
            }
            _ if !method.is_safe() => ("change", None),
            _ if uri.path().ends_with("/export") => ("export", None),
            _ => return,
        };
        let identity = details.identity.get();
        tracing::info!(
            target: AUDIT_TARGET,
            action,
            method = method.as_str(),
            path = format!("{:.MAX_PATH_LENGTH$}", uri.path()),
            subject = details.subject.get(),
            status = status.map(|status| status.as_u16()),
            role = identity.map(|identity| identity.role.as_str()),
            token_name = identity.map(|identity| &identity.name).or(details.user.get()),
            omitted_count,
            "operator request"
        );
    });
    let response = next.run(request).await;
    *status = Some(response.status());
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_beyond_the_limit_are_counted_in_the_next_event() {
        let (limiter, start) = (RefusalLimiter::default(), Instant::now());
        let results =
            Vec::from_iter((0..MAX_REFUSAL_COUNT + 2).map(|_| limiter.admit_event(start)));
        assert_eq!(
            results[MAX_REFUSAL_COUNT as usize - 1..],
            [Some(0), None, None]
        );
        for expected in [2, 0] {
            assert_eq!(
                limiter.admit_event(start + REFUSAL_INTERVAL),
                Some(expected)
            );
        }
    }
}

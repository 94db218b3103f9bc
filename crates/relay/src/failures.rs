//! Why the last request to each peer or collector failed, for routing, the log and `/healthz`.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;

use asterism_http::upstream::describe_root_cause;
use reqwest::{Response, StatusCode};
use tokio::sync::watch;

const MAX_DETAIL_LENGTH: usize = 200;

/// The servers whose last request failed, by URL or name.
pub(crate) type Failures = BTreeMap<String, Failure>;

pub(crate) struct FailureTable {
    /// `peer` or `collector`.
    role: &'static str,
    pub failures: watch::Sender<Failures>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Failure {
    pub cause: String,
    /// True if the server is up, and a token, a certificate or its cluster is wrong.
    pub is_refusal: bool,
}

impl FailureTable {
    /// The `servers` count as failed until their first result.
    pub fn new(role: &'static str, servers: &[String]) -> Self {
        let failures = watch::Sender::default();
        let table = Self { role, failures };
        servers.iter().for_each(|server| table.add_server(server));
        table
    }

    /// `server` counts as failed until its first result.
    pub fn add_server(&self, server: &str) {
        let failure = Failure::from(io::Error::other("no request has ended"));
        (self.failures).send_modify(|failures| drop(failures.insert(server.into(), failure)));
    }

    pub fn remove_server(&self, server: &str) {
        (self.failures).send_modify(|failures| drop(failures.remove(server)));
    }

    /// Records `result`, and logs it if it differs from the previous one.
    pub fn record_result<T>(&self, server: &str, result: Result<T, Failure>) -> Option<T> {
        let (role, failure) = (self.role, result.as_ref().err());
        if self.failures.borrow().get(server) != failure {
            self.failures.send_modify(|failures| match failure {
                Some(failure) => drop(failures.insert(server.into(), failure.clone())),
                None => drop(failures.remove(server)),
            });
            match failure {
                Some(Failure { cause, .. }) => tracing::warn!(server, cause, "a {role} fails"),
                None => tracing::info!(server, "a {role} accepts this relay"),
            }
        }
        result.ok()
    }

    pub fn count_healthy<'a>(&self, servers: impl Iterator<Item = &'a String>) -> usize {
        let failures = self.failures.borrow();
        servers
            .filter(|&server| !failures.contains_key(server))
            .count()
    }

    /// Returns `summary` with one failure, a refusal if there is one.
    pub fn append_failure(&self, summary: impl std::fmt::Display) -> String {
        let failures = self.failures.borrow();
        match (failures.iter()).min_by_key(|(_, failure)| !failure.is_refusal) {
            Some((server, Failure { cause, .. })) => format!("{summary} ({server}: {cause})"),
            None => summary.to_string(),
        }
    }
}

impl<E: Error + 'static> From<E> for Failure {
    fn from(error: E) -> Self {
        Self {
            cause: describe_root_cause(&error),
            is_refusal: is_certificate_error(&error),
        }
    }
}

fn is_certificate_error(error: &(dyn Error + 'static)) -> bool {
    // `io::Error::source` skips the error that it wraps.
    let inner = match error.downcast_ref().and_then(io::Error::get_ref) {
        Some(wrapped) => Some(wrapped as &dyn Error),
        None => error.source(),
    };
    matches!(
        error.downcast_ref(),
        Some(rustls::Error::InvalidCertificate(_))
    ) || inner.is_some_and(is_certificate_error)
}

/// Turns an error status into a failure with the response's `detail`.
pub(crate) async fn check_status(response: Response) -> Result<Response, Failure> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = asterism_http::read_body(reqwest::Body::from(response), 1 << 16).await;
    let problem: serde_json::Value =
        serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
    let detail = problem["detail"].as_str().unwrap_or("no detail");
    Err(Failure {
        cause: format!("status {}, {detail:.MAX_DETAIL_LENGTH$}", status.as_u16()),
        is_refusal: matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN),
    })
}

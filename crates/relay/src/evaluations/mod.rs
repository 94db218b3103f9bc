//! Forwards clients' blinded elements to the randomness service, which saves each session its
//! second TLS connection. The relay applies the quota, because the replicas see only its address.

mod merger;
mod replicas;
#[cfg(test)]
mod tests;

use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use asterism_credentials::watch_files;
use asterism_http::{ClientAddress, Problem, RateLimiter, StatusCode};
use asterism_oprf::{MAX_BATCH_SIZE, OprfError, count_elements, reject_invalid_elements};
use asterism_protocol::Epoch;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::merger::Merger;
use self::replicas::Replicas;
use crate::RelayError;
use crate::quota::build_quota_refusal;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// `forwarding.json`: all that the randomness service gives to a relay.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardingFile {
    /// The base URL of each replica.
    pub urls: Vec<String>,
    /// Absent if the replicas use plain HTTP or publicly trusted certificates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// Exempts its holder from the replicas' quota, so the cluster must never have it.
    pub token: String,
    /// Sustained rate of one client address.
    pub evaluations_per_s: NonZeroU32,
    /// The size of an address's bucket.
    pub burst_evaluations: u32,
}

/// Serves evaluations with one version of the [`ForwardingFile`].
pub(crate) struct EvaluationForwarder {
    pub replicas: Arc<Replicas>,
    merger: Merger,
    limiter: RateLimiter,
    start_time: Instant,
    _polls: JoinSet<()>,
}

/// Has no forwarder while the file is missing or invalid.
pub(crate) type ForwarderWatch = watch::Receiver<Option<Arc<EvaluationForwarder>>>;

impl EvaluationForwarder {
    /// Follows the file at `path`, so that no change of it needs a restart.
    pub fn watch(path: &Path) -> Result<ForwarderWatch, RelayError> {
        let (path, current) = (path.to_owned(), Arc::new(Mutex::new(None)));
        watch_files(vec![path.clone()], move || {
            let mut current = current.lock();
            let result = Self::reload_file(&path, current.take());
            *current = result.map_err(|cause| RelayError::Forwarding(path.clone(), cause))?;
            Ok(current.as_ref().map(|(_, forwarder)| forwarder.clone()))
        })
    }

    /// Returns the evaluations of one client's `elements`.
    pub async fn evaluate_elements(
        &self,
        epoch: Epoch,
        elements: Bytes,
        address: ClientAddress,
    ) -> Result<Bytes, Problem> {
        let to_problem =
            |error: OprfError| Problem::new(StatusCode::BAD_REQUEST, error.to_string());
        let element_count = count_elements(&elements).map_err(to_problem)?;
        (self.limiter)
            .acquire_tokens(address, element_count, self.start_time.elapsed())
            .map_err(build_quota_refusal)?;
        let result = self.merger.submit_elements(epoch, elements).await;
        let response =
            result.inspect_err(|_| self.limiter.release_tokens(address, element_count))?;
        // An invalid element costs the replica as much as a valid one, so it spends quota.
        reject_invalid_elements(&response).map_err(to_problem)?;
        Ok(response)
    }

    /// Returns the text of the file and its forwarder, which is `previous` if the text is unchanged.
    fn reload_file(
        path: &Path,
        previous: Option<(String, Arc<Self>)>,
    ) -> Result<Option<(String, Arc<Self>)>, BoxError> {
        let text = match asterism_credentials::read_text_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?.to_string(),
        };
        let forwarder = match previous {
            Some((previous_text, forwarder)) if previous_text == text => forwarder,
            _ => Self::start(&serde_json::from_str(&text)?)?.into(),
        };
        Ok(Some((text, forwarder)))
    }

    fn start(file: &ForwardingFile) -> Result<Self, BoxError> {
        let burst_size = file.burst_evaluations;
        if (burst_size as usize) < MAX_BATCH_SIZE {
            let cause =
                format!("burst_evaluations is {burst_size}, expected at least {MAX_BATCH_SIZE}");
            return Err(cause.into());
        }
        let replicas = Arc::new(Replicas::new(file)?);
        Ok(Self {
            merger: Merger::start(replicas.clone()),
            limiter: RateLimiter::new(file.evaluations_per_s.get(), burst_size),
            start_time: Instant::now(),
            _polls: replicas.start_polls(),
            replicas,
        })
    }
}

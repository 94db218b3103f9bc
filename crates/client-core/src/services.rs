//! The protocol's requests, and the verification of their responses. Callers do the retries.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_oprf::PublicKey;
use asterism_protocol::{
    CollectorConfigDocument, Epoch, EpochSchedule, KeysDocument, ProblemType, PublicKeyBytes,
    Schedule, ScheduleId,
};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ClientError, Generator, HttpRequest, HttpResponse, Result, Service};

/// The path of the randomness service's [`KeysDocument`].
pub const KEYS_PATH: &str = "/v1/keys";
/// The path of a collector's [`CollectorConfigDocument`].
pub const CONFIG_PATH: &str = "/v1/config";
/// The randomness service's status for an epoch that has ended.
pub const KEY_DESTROYED_STATUS: u16 = 410;
/// The status of a successful request that returns a body.
pub const OK_STATUS: u16 = 200;
const MAX_DETAIL_CHARACTERS: usize = 300;

/// The response to a request, or the reason why there was none.
pub type RequestResult = Result<HttpResponse, String>;

/// An epoch and its public key, on which both services agreed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochKey {
    /// The epoch.
    pub epoch: Epoch,
    public_key: PublicKeyBytes,
}

impl EpochKey {
    /// Returns the current epoch's key. Either service alone could mark a client with an epoch or a
    /// key of its own, so they must agree on both.
    pub fn from_documents(
        schedule: &Schedule,
        keys: &KeysDocument,
        config: &CollectorConfigDocument,
    ) -> Result<Self> {
        let mut current_epochs = [&config.current_epoch]
            .into_iter()
            .chain(&config.named_current_epochs);
        let current_epoch = current_epochs.find(|epoch| epoch.schedule_id() == schedule.id);
        let (&current_epoch, remote) = (current_epoch.zip(config.schedules().get(schedule.id)))
            .ok_or(ClientError::ScheduleUnavailable(schedule.id))?;
        if Numbering::from(schedule) != Numbering::from(&remote) {
            return Err(ClientError::Config(format!(
                "schedule is {schedule:?}, but the collector has {remote:?}"
            )));
        }
        let keys = select_keys(keys, schedule.id)?;
        let epoch = keys.current_epoch;
        if epoch != current_epoch {
            return Err(ClientError::EpochDisagreement {
                randomness: epoch,
                collector: current_epoch,
            });
        }
        let public_key = keys
            .public_keys
            .get(&epoch)
            .filter(|&key| config.public_keys.get(&epoch) == Some(key));
        Self::new(
            epoch,
            *public_key.ok_or(ClientError::KeyDisagreement(epoch))?,
        )
    }

    pub(crate) fn new(epoch: Epoch, public_key: PublicKeyBytes) -> Result<Self> {
        let key = Self { epoch, public_key };
        key.decode_public_key()?;
        Ok(key)
    }

    /// Returns the key that verifies the epoch's evaluations.
    pub fn decode_public_key(&self) -> Result<PublicKey> {
        Ok(PublicKey::from_bytes(&self.public_key.0)?)
    }

    /// Returns the path at which the randomness service evaluates inputs under this key.
    pub fn build_evaluation_path(&self) -> String {
        asterism_oprf::format_evaluation_path(self.epoch.number())
    }

    /// Returns whether `announced` starts a later epoch than this pinned key.
    ///
    /// An earlier epoch is refused because its secret may be erased, and a new secret would give
    /// the client a second share.
    pub fn check_successor(&self, announced: EpochKey) -> Result<bool> {
        if announced != *self && announced.epoch <= self.epoch {
            return Err(ClientError::PinViolation(announced.epoch));
        }
        Ok(announced != *self)
    }
}

/// Returns the part of `keys` that describes the schedule with `id`.
pub fn select_keys(keys: &KeysDocument, id: ScheduleId) -> Result<&KeysDocument> {
    let mut documents = [keys].into_iter().chain(&keys.named_schedules);
    (documents.find(|keys| keys.current_epoch.schedule_id() == id))
        .ok_or(ClientError::ScheduleUnavailable(id))
}

/// The part of a schedule that numbers its epochs. Epochs of two numberings are not comparable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Numbering {
    /// Unix time at which epoch 0 starts.
    pub origin_s: u64,
    /// Length of each epoch.
    pub length_s: u64,
}

impl Numbering {
    pub(crate) fn to_schedule(self, id: ScheduleId) -> Schedule {
        Schedule {
            id,
            origin_s: self.origin_s,
            length_s: self.length_s,
            grace_period_s: 0,
        }
    }
}

impl From<&Schedule> for Numbering {
    fn from(schedule: &Schedule) -> Self {
        Self {
            origin_s: schedule.origin_s,
            length_s: schedule.length_s,
        }
    }
}

impl From<&EpochSchedule> for Numbering {
    fn from(schedule: &EpochSchedule) -> Self {
        Self {
            origin_s: schedule.origin_s,
            length_s: schedule.length_s,
        }
    }
}

/// The interchangeable servers of one service.
pub struct Endpoints {
    service: Service,
    pub(crate) urls: Vec<String>,
    selected_index: AtomicUsize,
}

/// The server and the URL to which a request went.
pub struct Destination {
    pub(crate) service: Service,
    pub(crate) index: usize,
    url: String,
}

impl Endpoints {
    /// Uses `urls`, which must not be empty, in random order. In a common order, all clients of a
    /// failed server would move to one other server.
    pub fn new(service: Service, urls: &[String], generator: &mut Generator) -> Self {
        let mut urls = urls.to_vec();
        urls.shuffle(generator);
        Self {
            service,
            urls,
            selected_index: 0.into(),
        }
    }

    pub(crate) fn find_index(&self, url: &str) -> Option<usize> {
        self.urls.iter().position(|other| other == url)
    }

    /// Addresses a request to the selected server.
    pub fn build_request(&self, path: &str, body: Option<Vec<u8>>) -> (HttpRequest, Destination) {
        self.build_request_to(self.selected_index.load(Relaxed), path, body)
    }

    pub(crate) fn build_request_to(
        &self,
        index: usize,
        path: &str,
        body: Option<Vec<u8>>,
    ) -> (HttpRequest, Destination) {
        let url = format!("{}{path}", self.urls[index].trim_end_matches('/'));
        let request = HttpRequest {
            service: self.service,
            url: url.clone(),
            body,
        };
        let service = self.service;
        (
            request,
            Destination {
                service,
                index,
                url,
            },
        )
    }

    /// Decodes the body of a response with `expected_status`. Any failure selects the next server.
    pub fn decode_response<T>(
        &self,
        Destination { index, url, .. }: Destination,
        result: RequestResult,
        expected_status: u16,
        decode: impl FnOnce(Vec<u8>) -> Result<T, String>,
    ) -> Result<T> {
        let result = match result {
            Ok(response) if response.status != expected_status => Err(ClientError::Status {
                url,
                status: response.status,
                detail: extract_detail(&response.body),
                retry_after: response.retry_after,
            }),
            result => result
                .and_then(|response| decode(response.body))
                .map_err(|reason| ClientError::Transport { url, reason }),
        };
        result.inspect_err(|_| self.select_next_url(index))
    }

    pub(crate) fn select_next_url(&self, previous_index: usize) {
        (self.selected_index).store((previous_index + 1) % self.urls.len(), Relaxed);
    }

    /// Selects the server after the selected one, so that retries try each server in turn.
    pub fn advance_url(&self) {
        self.select_next_url(self.selected_index.load(Relaxed));
    }

    /// Selects any server, after a failure for which it is unknown which server is at fault.
    pub fn select_random_url(&self, generator: &mut Generator) {
        self.selected_index
            .store(generator.random_range(0..self.urls.len()), Relaxed);
    }
}

/// Decodes a JSON document, for [`Endpoints::decode_response`].
pub fn decode_document<T: DeserializeOwned>(body: Vec<u8>) -> Result<T, String> {
    serde_json::from_slice(&body).map_err(|error| error.to_string())
}

/// Returns `None` if `body` may come from a proxy, which uses the same statuses for its own causes.
pub(crate) fn parse_problem_type(body: &[u8]) -> Option<ProblemType> {
    ProblemType::from_uri(&read_problem_member::<String>(body, "type")?)
}

pub(crate) fn read_problem_member<T: DeserializeOwned>(body: &[u8], name: &str) -> Option<T> {
    let document: serde_json::Value = serde_json::from_slice(body).ok()?;
    T::deserialize(&document[name]).ok()
}

fn extract_detail(body: &[u8]) -> String {
    let Some(detail) = read_problem_member::<String>(body, "detail") else {
        return "no problem document".into();
    };
    detail
        .chars()
        .filter(|character| !character.is_control())
        .take(MAX_DETAIL_CHARACTERS)
        .collect()
}

/// Returns an exponential backoff with jitter, from one second up to `max_delay`.
pub fn draw_backoff(
    failure_count: u32,
    max_delay: Duration,
    generator: &mut Generator,
) -> Duration {
    let backoff = Duration::from_secs(1 << failure_count.min(32)).min(max_delay);
    generator.random_range(backoff / 2..=backoff)
}

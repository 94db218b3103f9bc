//! The issuer: gives each enrollment one batch of tokens for the current epoch, and one for the next.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_credentials::watch_files;
use asterism_http::{
    DEFAULT_MAX_CONNECTIONS, Listener, ListenerConfig, Method, OCTET_STREAM, Problem, Request,
    Response, ServerLimits, StatusCode, WorkerPool, build_metrics_response, build_response, cors,
    initialize_counters, register_metric, service_fn,
};
use asterism_token::{
    ISSUANCE_PATH, ISSUER_CONFIGURATION_PATH, IssuanceRequest, IssuerAnnouncement, IssuerKey,
    KEY_COUNT, get_key_index,
};
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::keys::Purpose;
use crate::ledger::Ledger;
use crate::{CredentialVerifier, EnrollmentError, TokenKeys, read_unix_ms};

const REQUEST_MEMORY_BYTES: usize = 64 << 20;

/// The `[issuer]` section of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IssuerConfig {
    /// The public listener.
    pub listener: ListenerConfig,
    /// A private listener that serves `/metrics` without a token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics_listener: Option<ListenerConfig>,
    /// The [`TokenKeyFile`](crate::TokenKeyFile).
    pub key_path: PathBuf,
    /// The [`SignedKeysFile`]. It is reloaded.
    pub signed_keys_path: PathBuf,
    /// The JSON Web Key Set of the vendor's identity service. It is reloaded.
    pub jwks_path: PathBuf,
    /// The `aud` that a credential must have.
    pub audience: String,
    /// The `iss` that a credential must have. Set it if the keys also sign for other vendors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credential_issuer: Option<String>,
}

impl IssuerConfig {
    /// Interprets relative paths as relative to `config_directory`.
    pub fn resolve_paths(&mut self, config_directory: &Path) {
        let listeners = [&mut self.listener]
            .into_iter()
            .chain(&mut self.metrics_listener);
        let paths = [
            &mut self.key_path,
            &mut self.signed_keys_path,
            &mut self.jwks_path,
        ];
        for path in listeners.flat_map(ListenerConfig::paths_mut).chain(paths) {
            *path = config_directory.join(&path);
        }
    }
}

impl Default for IssuerConfig {
    fn default() -> Self {
        Self {
            listener: ListenerConfig::new("127.0.0.1:8094"),
            metrics_listener: None,
            key_path: "token-key.json".into(),
            signed_keys_path: "signed-keys.json".into(),
            jwks_path: "jwks.json".into(),
            audience: "asterism".into(),
            credential_issuer: None,
        }
    }
}

/// `signed-keys.json`: the issuer's public keys, as the cluster has signed them.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedKeysFile {
    /// The hexadecimal result of [`IssuerKey::sign`] for each index.
    pub documents: Vec<String>,
}

/// Each key and its signed document, by index.
type SignedKeys = Vec<(IssuerKey, Vec<u8>)>;

/// The issuer without its listeners.
pub struct Issuer {
    keys: Arc<TokenKeys>,
    ledger: Arc<Ledger>,
    /// Both are `None` while their file is missing or invalid.
    signed_keys: watch::Receiver<Option<Arc<SignedKeys>>>,
    verifier: watch::Receiver<Option<Arc<CredentialVerifier>>>,
}

/// Runs the issuer until `shutdown` is cancelled.
pub async fn serve_issuer(
    config: IssuerConfig,
    data_directory: &Path,
    mut registry: Registry,
    shutdown: CancellationToken,
) -> Result<(), EnrollmentError> {
    let issuer = Arc::new(Issuer::open(&config, data_directory)?);
    let limits = ServerLimits::for_clients(DEFAULT_MAX_CONNECTIONS, REQUEST_MEMORY_BYTES);
    let listener = Listener::bind(&config.listener)?.with_limits(limits);
    let metrics_listener = (config.metrics_listener.as_ref().map(Listener::bind)).transpose()?;
    let metrics = registry.sub_registry_with_prefix("issuer");
    listener.register_metrics(metrics);
    let responses: Family<[(&str, u16); 1], Counter> =
        register_metric(metrics, "responses", "Responses to clients, by status");
    initialize_counters(&responses, "status", [200, 400, 403, 409, 503]);
    tracing::info!(url = listener.url(), "issuer is listening");

    let create_service = move |_| {
        let (issuer, responses) = (issuer.clone(), responses.clone());
        service_fn(move |request| {
            let (issuer, responses) = (issuer.clone(), responses.clone());
            async move {
                let result = issuer.route_request(request).await;
                let mut response = result.unwrap_or_else(|problem| problem.to_response());
                responses
                    .get_or_create(&[("status", response.status().as_u16())])
                    .inc();
                cors::allow_any_origin(response.headers_mut());
                Ok::<_, Infallible>(response)
            }
        })
    };
    let serve_metrics = async {
        let (Some(listener), registry) = (metrics_listener, Arc::new(registry)) else {
            return Ok(());
        };
        let service = service_fn(move |request: Request| {
            std::future::ready(Ok::<_, Infallible>(match request.uri().path() {
                "/metrics" => build_metrics_response(&registry),
                _ => Problem::not_found().to_response(),
            }))
        });
        listener
            .serve(move |_| service.clone(), shutdown.clone())
            .await
    };
    let pool = WorkerPool::for_clients()?;
    let accept_loop =
        listener.serve_on_workers(pool.workers.clone(), create_service, shutdown.clone());
    tokio::try_join!(pool.run_accept_loop(accept_loop), serve_metrics)?;
    Ok(())
}

impl Issuer {
    /// Loads the files of `config`, and the batches that were issued before.
    pub fn open(config: &IssuerConfig, data_directory: &Path) -> Result<Self, EnrollmentError> {
        let keys = Arc::new(TokenKeys::load(&config.key_path)?);
        let (epochs, own_keys) = (keys.epochs(), keys.clone());
        let IssuerConfig {
            signed_keys_path,
            jwks_path,
            audience,
            credential_issuer,
            ..
        } = config.clone();
        Ok(Self {
            signed_keys: watch_files(vec![signed_keys_path.clone()], move || {
                load_signed_keys(&signed_keys_path, &own_keys).map(|keys| Some(Arc::new(keys)))
            })?,
            verifier: watch_files(vec![jwks_path.clone()], move || {
                CredentialVerifier::load(&jwks_path, &audience, credential_issuer.as_deref())
                    .map(|verifier| Some(Arc::new(verifier)))
            })?,
            // The previous epoch stays, in case the clock is ahead.
            ledger: Ledger::open(data_directory, move || {
                epochs.epoch_at(read_unix_ms()).saturating_sub(1)
            })?,
            keys,
        })
    }

    /// Returns the encoded [`IssuerAnnouncement`].
    pub fn encode_announcement(&self) -> Result<Vec<u8>, Problem> {
        let (keys, now_ms) = (self.get_signed_keys()?, read_unix_ms());
        let epoch = self.keys.epochs().epoch_at(now_ms);
        let announcement = IssuerAnnouncement {
            epoch,
            remaining_s: self
                .keys
                .epochs()
                .end_ms(epoch)
                .saturating_sub(now_ms)
                .div_ceil(1000) as u32,
            documents: [epoch, epoch.next()]
                .map(|epoch| &*keys[usize::from(get_key_index(epoch))].1),
        };
        Ok(announcement.encode())
    }

    /// Answers an encoded [`IssuanceRequest`].
    pub async fn issue_tokens(&self, body: &[u8]) -> Result<Vec<u8>, Problem> {
        let build_bad_request = |detail| Problem::new(StatusCode::BAD_REQUEST, detail);
        let request =
            IssuanceRequest::parse(body).map_err(|error| build_bad_request(error.to_string()))?;
        let (epoch, current) = (request.epoch, self.keys.epochs().epoch_at(read_unix_ms()));
        if ![current, current.next()].contains(&epoch) {
            return Err(build_bad_request(format!(
                "epoch is {epoch}, expected {current} or the next"
            )));
        }
        let key = self.get_signed_keys()?[usize::from(get_key_index(epoch))].0;
        let elements = request.get_elements(&key).ok_or_else(|| {
            build_bad_request(format!(
                "expected a request for {} tokens under the key of epoch {epoch}",
                key.token_count
            ))
        })?;
        let subject =
            (self.get_verifier()?.verify_credential(request.credential)).map_err(|cause| {
                Problem::new(
                    StatusCode::FORBIDDEN,
                    format!("the enrollment credential is invalid: {cause}"),
                )
            })?;
        let claim = (self.keys).build_claim(Purpose::Issuance, epoch, subject.as_bytes(), elements);
        if !self.ledger.record_claim(claim).await {
            let detail = format!("this enrollment already has its tokens of epoch {epoch}");
            return Err(Problem::new(StatusCode::CONFLICT, detail));
        }
        let response = (self.keys.evaluate_batch(key.index, elements))
            .map_err(|error| build_bad_request(error.to_string()))?;
        match self.ledger.wait_until_durable().await {
            true => Ok(response),
            false => Err(build_unavailable(
                "the issuer cannot write to its data directory",
            )),
        }
    }

    async fn route_request(&self, request: Request) -> Result<Response, Problem> {
        let body = match (request.method(), request.uri().path()) {
            (_, "/healthz") => {
                self.get_verifier().and(self.get_signed_keys())?;
                return Ok(build_response("text/plain", "ok\n"));
            }
            (&Method::OPTIONS, _) => return Ok(cors::build_preflight_response()),
            (&Method::GET, ISSUER_CONFIGURATION_PATH) => self.encode_announcement()?,
            (&Method::POST, ISSUANCE_PATH) => {
                let body = request
                    .into_body()
                    .read_to_end(IssuanceRequest::MAX_SIZE_BYTES);
                self.issue_tokens(&body.await?).await?
            }
            (_, ISSUER_CONFIGURATION_PATH) => return Err(Problem::method_not_allowed("GET")),
            (_, ISSUANCE_PATH) => return Err(Problem::method_not_allowed("POST")),
            _ => return Err(Problem::not_found()),
        };
        let mut response = build_response(OCTET_STREAM, body);
        let value = "no-store".parse().expect("the value is ASCII");
        response.headers_mut().insert("cache-control", value);
        Ok(response)
    }

    fn get_signed_keys(&self) -> Result<Arc<SignedKeys>, Problem> {
        (self.signed_keys.borrow().clone()).ok_or_else(|| {
            build_unavailable("the file of issuer.signed_keys_path is missing or invalid")
        })
    }

    fn get_verifier(&self) -> Result<Arc<CredentialVerifier>, Problem> {
        (self.verifier.borrow().clone())
            .ok_or_else(|| build_unavailable("the file of issuer.jwks_path is missing or invalid"))
    }
}

fn load_signed_keys(path: &Path, keys: &TokenKeys) -> Result<SignedKeys, EnrollmentError> {
    let file: SignedKeysFile = crate::read_json_file(path)?;
    let parse_entry = |(text, index)| {
        let document = hex::decode(text).ok()?;
        let key = IssuerKey::parse_unverified(&document).ok()?;
        (key == keys.get_issuer_key(index, key.token_count)).then_some((key, document))
    };
    let entries: Option<SignedKeys> = file
        .documents
        .iter()
        .zip(0..=u8::MAX)
        .map(parse_entry)
        .collect();
    entries
        .filter(|entries| entries.len() == KEY_COUNT)
        .ok_or_else(|| {
            let cause = "expected the public keys of issuer.key_path; run `asterism issuer sign`";
            EnrollmentError::File(path.into(), cause.into())
        })
}

fn build_unavailable(detail: &str) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
}

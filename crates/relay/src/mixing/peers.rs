//! Requests between relays.
//!
//! The cluster names a relay's neighbors, but never their addresses, so a collector cannot direct
//! copies to a host of its own. A relay asks the servers in `peer_urls` for their names. Each request
//! also has its sender's `peer_url`, so the others need no restart when a relay is added.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use asterism_credentials::{BearerToken, TokenFile};
use asterism_http::connection_pool::ConnectionPool;
use asterism_http::{BodyError, Problem, Request, StatusCode};
use asterism_spool::{MAX_PEER_REQUEST_BYTES, PooledBuffer};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Limited};
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, CONTENT_LENGTH, HeaderMap, HeaderValue};

use crate::failures::{Failure, FailureTable, check_status};
use crate::gateways::POLL_TIMEOUT;
use crate::upstream::{parse_base_url, watch_token_file};
use crate::{MixingConfig, RelayError};

/// Discards the body, which has opened the window of its connection.
pub(crate) const WARM_UP_PATH: &str = "/v1/warm-up";
/// Returns the relay's name.
pub(crate) const NAME_PATH: &str = "/v1/name";
/// Precedes the name of the relay whose spool a message is for.
pub(crate) const SPOOL_PATH_PREFIX: &str = "/v1/spools/";
const SENDER_NAME_HEADER: &str = "asterism-peer-name";
const SENDER_URL_HEADER: &str = "asterism-peer-url";
const PEER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Peers {
    pub own_name: String,
    /// The name and the URL of this relay.
    sender_headers: HeaderMap,
    base_urls: Mutex<Vec<String>>,
    connections: Arc<ConnectionPool>,
    tokens: TokenFile,
    urls_by_name: Mutex<BTreeMap<String, String>>,
    pub health: FailureTable,
}

impl Peers {
    pub fn new(config: &MixingConfig) -> Result<Self, RelayError> {
        let tokens = watch_token_file(&config.peer_token_path).map_err(RelayError::PeerToken)?;
        let base_urls = parse_peer_urls(config)?;
        let urls = Vec::from_iter(base_urls.iter().flat_map(|url| url.parse()));
        let connections = ConnectionPool::new(
            &urls,
            config.peer_ca_certificate_path.as_deref(),
            PEER_TIMEOUT,
        );
        let own_url = config.peer_url.as_deref().map(parse_base_url).transpose();
        let own_url = own_url.map_err(RelayError::Peer)?.unwrap_or_default();
        let mut sender_headers = HeaderMap::new();
        for (name, value) in [
            (SENDER_NAME_HEADER, &config.name),
            (SENDER_URL_HEADER, &own_url),
        ] {
            let value = HeaderValue::from_str(value).expect("a valid name or URL is visible ASCII");
            sender_headers.insert(name, value);
        }
        Ok(Self {
            own_name: config.name.clone(),
            sender_headers,
            base_urls: base_urls.into(),
            connections: Arc::new(connections.map_err(RelayError::Peer)?),
            tokens,
            urls_by_name: Mutex::default(),
            health: FailureTable::new("peer", &[]),
        })
    }

    /// Returns the number of relays in the configuration, this one included.
    pub fn count_relays(&self) -> u8 {
        u8::try_from(self.base_urls.lock().len() + 1).unwrap_or(u8::MAX)
    }

    /// Forgets the URLs that `config` no longer has, and returns the number of the others. An added
    /// relay need not run yet, and sends its own URL once it does.
    pub fn retain_urls(&self, config: &MixingConfig) -> Result<usize, RelayError> {
        let (urls, mut base_urls) = (parse_peer_urls(config)?, self.base_urls.lock());
        base_urls.retain(|url| urls.contains(url));
        Ok(base_urls.len())
    }

    /// Returns the answer of the spool of the relay `name` to the concatenation of `message`.
    pub async fn call_peer(&self, name: &str, message: Vec<Bytes>) -> Option<Bytes> {
        let result = async {
            let (url, path) = (self.resolve_name(name).await?, [SPOOL_PATH_PREFIX, name]);
            let headers = self.build_headers();
            (self.connections).start_warm_ups(&url, WARM_UP_PATH, &headers);
            let response = (self.connections)
                .post_request(&url, &path.concat(), headers, message)
                .await?;
            if response.status() == StatusCode::NOT_FOUND {
                self.urls_by_name.lock().remove(name);
            }
            Ok(check_status(response.into()).await?.bytes().await?)
        };
        self.health.record_result(name, result.await)
    }

    /// Checks the token of a peer's `request`, and records its sender's URL.
    pub fn authenticate_sender(&self, request: &Request) -> Result<(), Problem> {
        let get_header = |name| request.headers().get(name)?.to_str().ok();
        let token = get_header(AUTHORIZATION.as_str());
        let token = token.and_then(|value| BearerToken::parse(value.as_bytes()));
        if !token.is_some_and(|token| self.tokens.contains(&token)) {
            let detail = "expected a token of relay.mixing.peer_token_path";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        let mut known_urls = self.urls_by_name.lock();
        if let Some((name, url)) = get_header(SENDER_NAME_HEADER).zip(get_header(SENDER_URL_HEADER))
            && known_urls
                .get(name)
                .is_none_or(|known_url| known_url != url)
            && let Ok(url) = parse_base_url(url)
        {
            known_urls.insert(name.into(), url);
        }
        Ok(())
    }

    async fn resolve_name(&self, name: &str) -> Result<String, Failure> {
        let mut requests = {
            let known_urls = self.urls_by_name.lock();
            if let Some(url) = known_urls.get(name) {
                return Ok(url.clone());
            }
            let urls = self.base_urls.lock().clone().into_iter();
            let unknown_urls = urls.filter(|url| known_urls.values().all(|known| known != url));
            FuturesUnordered::from_iter(unknown_urls.map(|url| self.fetch_name(url)))
        };
        let mut failure = Failure::from(io::Error::other("no relay in peer_urls has this name"));
        while let Some(result) = requests.next().await {
            if let Some(url) = self.urls_by_name.lock().get(name) {
                return Ok(url.clone());
            }
            failure = result.err().unwrap_or(failure);
        }
        Err(failure)
    }

    async fn fetch_name(&self, url: String) -> Result<(), Failure> {
        let response =
            (self.connections).post_request(&url, NAME_PATH, self.build_headers(), Vec::new());
        let response = tokio::time::timeout(POLL_TIMEOUT, response).await??;
        let name = check_status(response.into()).await?.text().await?;
        self.urls_by_name.lock().insert(name, url);
        Ok(())
    }

    /// Adds the newest token to `sender_headers`.
    fn build_headers(&self) -> HeaderMap {
        let mut headers = self.sender_headers.clone();
        headers.extend(
            self.tokens
                .get_authorization()
                .map(|value| (AUTHORIZATION, value)),
        );
        headers
    }
}

fn parse_peer_urls(config: &MixingConfig) -> Result<Vec<String>, RelayError> {
    let urls = config.peer_urls.iter().map(|url| parse_base_url(url));
    urls.collect::<Result<_, _>>().map_err(RelayError::Peer)
}

/// Reads the body of a request from [`Peers::call_peer`].
pub(crate) async fn read_message(request: Request) -> Result<Bytes, BodyError> {
    let (header, max_bytes) = (
        request.headers().get(CONTENT_LENGTH),
        MAX_PEER_REQUEST_BYTES,
    );
    let size_bytes = header.and_then(|value| value.to_str().ok()?.parse().ok());
    let size_bytes = size_bytes.filter(|&size_bytes| size_bytes <= max_bytes);
    let mut buffer =
        PooledBuffer::for_peer_request(size_bytes.ok_or(BodyError::TooLarge { max_bytes })?);
    let mut chunks = Limited::new(request.into_body(), max_bytes).into_data_stream();
    while let Some(chunk) = chunks.next().await {
        buffer.extend_from_slice(&chunk.map_err(|_| BodyError::Incomplete)?);
    }
    Ok(buffer.into())
}

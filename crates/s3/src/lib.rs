//! The connection to an S3-compatible store, for the archive and the report log.

mod connector;
mod listing;
#[cfg(feature = "testing")]
pub mod testing;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use asterism_credentials::decode_text;
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpResponse};
use object_store::path::{Path, PathPart};
use object_store::{ClientOptions, RetryConfig};
use serde::{Deserialize, Serialize};

use self::connector::S3Connector;
pub use self::listing::{BucketLister, ListedObject, ListingPage};

/// The region of a configuration that names none.
pub const DEFAULT_REGION: &str = "us-east-1";

/// A location in an S3-compatible store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The URL of the service, without the bucket.
    pub endpoint: String,
    /// The region that requests are signed for.
    #[serde(default = "get_default_region")]
    pub region: String,
    /// An existing bucket.
    pub bucket: String,
    /// The key prefix of this cluster's objects.
    #[serde(default)]
    pub prefix: String,
    /// TOML file with `access_key_id`, `secret_access_key` and optionally `session_token`. It is
    /// read for each connection, and no other source of credentials is consulted.
    pub credentials_path: PathBuf,
}

impl S3Config {
    /// Fails unless [`S3Connection::open`] succeeds.
    pub async fn validate_settings(&self, section: &str) -> Result<()> {
        S3Connection::open(self, section).await.map(drop)
    }
}

fn get_default_region() -> String {
    DEFAULT_REGION.into()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

/// A valid [`S3Config`] with its credentials.
#[derive(PartialEq)]
pub struct S3Connection {
    config: S3Config,
    credential: AwsCredential,
}

impl S3Connection {
    /// Reads the credentials, and sends no request. Errors call `config` by the name `section`.
    pub async fn open(config: &S3Config, section: &str) -> Result<Self> {
        let is_valid_endpoint = (config.endpoint.parse::<http::Uri>())
            .is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
        ensure!(
            is_valid_endpoint,
            "{section}.endpoint is {:?}, expected an http or https URL",
            config.endpoint
        );
        let path = config.credentials_path.display();
        let contents = tokio::fs::read(&config.credentials_path)
            .await
            .with_context(|| format!("cannot read {section}.credentials_path {path}"))?;
        // The parser's message would quote the line, which holds a secret.
        let credentials: Credentials = toml::from_str(&decode_text(&contents)).map_err(|_| {
            anyhow!(
                "{path} is invalid: expected TOML with the quoted strings access_key_id, \
                 secret_access_key and optionally session_token"
            )
        })?;
        let fields = [
            ("access_key_id", Some(&credentials.access_key_id)),
            ("session_token", credentials.session_token.as_ref()),
        ];
        for (name, value) in fields {
            ensure!(
                value.is_none_or(|value| http::HeaderValue::from_str(value).is_ok()),
                "{name} in {path} has a control character, such as a line break, expected none"
            );
        }
        Ok(Self {
            config: config.clone(),
            credential: AwsCredential {
                key_id: credentials.access_key_id,
                secret_key: credentials.secret_access_key,
                token: credentials.session_token,
            },
        })
    }

    /// Returns the prefix of all keys.
    pub fn get_prefix(&self) -> Path {
        // The store percent-encodes each key, so only a segment that it refuses, such as `.`, is encoded here.
        let segments = self.config.prefix.split('/');
        Path::from_iter(
            segments.map(|segment| PathPart::parse(segment).unwrap_or_else(|_| segment.into())),
        )
    }

    /// Returns the builder of a client that repeats a failed request for up to `retry_timeout`.
    pub fn create_builder(&self, retry_timeout: Duration) -> AmazonS3Builder {
        let builder = AmazonS3Builder::new()
            .with_endpoint(&self.config.endpoint)
            .with_client_options(self.create_client_options())
            .with_region(&self.config.region)
            .with_bucket_name(&self.config.bucket)
            .with_http_connector(S3Connector)
            .with_retry(RetryConfig {
                retry_timeout,
                ..RetryConfig::default()
            })
            .with_access_key_id(&self.credential.key_id)
            .with_secret_access_key(&self.credential.secret_key);
        match &self.credential.token {
            Some(token) => builder.with_token(token),
            None => builder,
        }
    }

    /// Returns whether the bucket keeps a deleted object as an earlier version. Fails if the bucket
    /// does not exist.
    pub async fn is_versioning_enabled(&self) -> Result<bool> {
        let response = self
            .send_bucket_request(http::Method::GET, "?versioning", "")
            .await?;
        let status = response.status();
        // A store that does not implement the request has no versions.
        if status == http::StatusCode::NOT_IMPLEMENTED {
            return Ok(false);
        }
        let body = response.into_body().bytes().await?;
        let body = String::from_utf8_lossy(&body);
        ensure!(
            status.is_success(),
            "the request for the versioning of bucket {} has status {status}{}, expected an \
             existing bucket in region {} and credentials with the permission s3:GetBucketVersioning",
            self.config.bucket,
            format_error_code(&body),
            self.config.region
        );
        Ok(body.contains("<Status>Enabled</Status>"))
    }

    async fn send_bucket_request(
        &self,
        method: http::Method,
        suffix: &str,
        body: &str,
    ) -> Result<HttpResponse> {
        (self.send_request(&self.create_http_client()?, method, suffix, body)).await
    }

    async fn send_request(
        &self,
        client: &HttpClient,
        method: http::Method,
        suffix: &str,
        body: &str,
    ) -> Result<HttpResponse> {
        let S3Config {
            endpoint,
            region,
            bucket,
            ..
        } = &self.config;
        let url = format!("{}/{bucket}{suffix}", endpoint.trim_end_matches('/'));
        let mut request = http::Request::builder()
            .method(&method)
            .uri(&url)
            .body(body.to_owned().into())?;
        AwsAuthorizer::new(&self.credential, "s3", region).try_authorize(&mut request, None)?;
        (client.execute(request).await).with_context(|| format!("{method} {url} failed"))
    }

    fn create_http_client(&self) -> Result<HttpClient> {
        Ok(S3Connector.connect(&self.create_client_options())?)
    }

    fn create_client_options(&self) -> ClientOptions {
        ClientOptions::new().with_allow_http(self.config.endpoint.starts_with("http://"))
    }
}

/// Returns ` (CODE)` if `body` is an error of S3, such as `RequestTimeTooSkewed`.
fn format_error_code(body: &str) -> String {
    let code = (body.split_once("<Code>")).and_then(|(_, rest)| rest.split_once("</Code>"));
    code.map_or(String::new(), |(code, _)| format!(" ({code:.64})"))
}

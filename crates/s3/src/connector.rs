//! The timeouts of requests to S3.
//!
//! The library's default limits a whole request to 30 s, so a larger transfer fails on every attempt.

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

/// Applies until the response starts, and then to each read of its body.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a request above `MAX_SMALL_BODY_BYTES`. It includes the upload of a part of 10 MiB.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(900);
const MAX_SMALL_BODY_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct S3Connector;

#[derive(Debug)]
struct S3Service {
    client: HttpClient,
    upload_client: HttpClient,
}

impl HttpConnector for S3Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let create_client = |timeout| {
            let options = options.clone().with_timeout_disabled();
            ReqwestConnector::default().connect(&options.with_read_timeout(timeout))
        };
        Ok(HttpClient::new(S3Service {
            client: create_client(READ_TIMEOUT)?,
            upload_client: create_client(UPLOAD_TIMEOUT)?,
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for S3Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match request.body().content_length() {
            ..=MAX_SMALL_BODY_BYTES => self.client.execute(request).await,
            _ => self.upload_client.execute(request).await,
        }
    }
}

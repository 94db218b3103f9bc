//! The connections of `submit`, with a separate set of trusted CAs for each service.

use std::time::Duration;

use anyhow::Result;
use asterism_client::{
    HttpRequest, HttpResponse, HttpTransport, Service, Transport, TransportError,
};
use asterism_deployment::{ClusterFile, ListenerKind};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ClusterTransport {
    collector: HttpTransport,
    randomness: HttpTransport,
}

impl ClusterTransport {
    pub fn new(cluster: &ClusterFile) -> Result<Self> {
        let create_transport = |kind| {
            let builder = cluster.create_client_builder(kind)?;
            anyhow::Ok(builder.timeout(REQUEST_TIMEOUT).build()?.into())
        };
        Ok(Self {
            collector: create_transport(ListenerKind::Collector)?,
            randomness: create_transport(ListenerKind::Randomness)?,
        })
    }
}

#[async_trait::async_trait]
impl Transport for ClusterTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        match request.service {
            Service::Collector => self.collector.send_request(request).await,
            Service::Randomness => self.randomness.send_request(request).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use asterism_http::{Listener, ListenerConfig, Response, TlsFiles, service_fn};

    use super::*;
    use crate::setup::authority::{Authority, DEFAULT_VALIDITY};

    /// Returns the URL of an HTTPS server, and the certificate of its own CA.
    fn start_server(identity_path: &std::path::Path) -> (String, String) {
        let authority = Authority::generate("test").unwrap();
        authority
            .issue_identity(identity_path, &["127.0.0.1".into()], DEFAULT_VALIDITY)
            .unwrap();
        let mut config = ListenerConfig::new("127.0.0.1:0");
        config.tls = Some(TlsFiles {
            certificate_path: identity_path.into(),
            private_key_path: identity_path.into(),
        });
        let listener = Listener::bind(&config).unwrap();
        let url = listener.url();
        let service = service_fn(|_| async { Ok::<_, Infallible>(Response::default()) });
        tokio::spawn(listener.serve(move |_| service, Default::default()));
        (url, authority.certificate_pem().to_owned())
    }

    #[tokio::test]
    async fn each_service_is_trusted_only_through_its_own_authority() {
        let directory = tempfile::tempdir().unwrap();
        let (collector_url, cluster_ca) = start_server(&directory.path().join("collector.pem"));
        let (replica_url, randomness_ca) = start_server(&directory.path().join("replica.pem"));
        let cluster = ClusterFile {
            collector_urls: vec![collector_url.clone()],
            randomness_urls: vec![replica_url.clone()],
            ca_certificate: Some(cluster_ca),
            randomness_ca_certificate: Some(randomness_ca),
            ..ClusterFile::default()
        };
        let transport = ClusterTransport::new(&cluster).unwrap();
        for (service, url, is_trusted) in [
            (Service::Collector, &collector_url, true),
            (Service::Collector, &replica_url, false),
            (Service::Randomness, &replica_url, true),
            (Service::Randomness, &collector_url, false),
        ] {
            let request = HttpRequest {
                service,
                url: url.clone(),
                body: None,
            };
            let result = transport.send_request(request).await;
            assert_eq!(result.is_ok(), is_trusted, "{service:?} at {url}");
        }
    }
}

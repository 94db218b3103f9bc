//! Mutual TLS under the cluster's certificate authority.

use std::io;
use std::sync::Arc;

use asterism_credentials::{read_certificate_chain, read_private_key, watch_files};
use rustls::client::verify_server_name;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::keepalive::LONG_KEEPALIVE_PROTOCOL;
use crate::{TransportError, TransportOptions, limit_duration};

/// Returns the DNS name that the certificate of node `node_id` must contain. It is never resolved.
pub fn format_node_name(node_id: u16) -> String {
    format!("node-{node_id}.asterism.internal")
}

pub(crate) fn create_server_name(node_id: u16) -> ServerName<'static> {
    format_node_name(node_id)
        .try_into()
        .expect("a node name is a valid DNS name")
}

/// Checks that the first certificate of `chain` names `node_id`.
pub(crate) fn verify_node_id(chain: &[CertificateDer], node_id: u16) -> Result<(), rustls::Error> {
    let certificate = chain
        .first()
        .ok_or(rustls::Error::NoCertificatesPresented)?;
    verify_server_name(
        &ParsedCertificate::try_from(certificate)?,
        &create_server_name(node_id),
    )
}

/// Returns whether a new connection to `peer` fails because this node refuses its certificate.
pub async fn is_peer_untrusted(options: &TransportOptions, peer: u16, address: &str) -> bool {
    let options = options.clone();
    let endpoints = tokio::task::spawn_blocking(move || read_endpoints(&options));
    let Ok(Ok(Endpoints { connector, .. })) = endpoints.await else {
        return false;
    };
    let handshake = limit_duration(async {
        let socket = TcpStream::connect(address).await?;
        connector.connect(create_server_name(peer), socket).await
    });
    handshake.await.is_err_and(|error| {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
    })
}

/// The TLS settings from the current credential files. Getting them does not block.
#[derive(Clone)]
pub(crate) struct Identity {
    pub node_id: u16,
    endpoints: watch::Receiver<Option<Endpoints>>,
}

#[derive(Clone)]
pub(crate) struct Endpoints {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

impl Identity {
    pub fn watch(options: TransportOptions) -> Result<Self, TransportError> {
        let paths = vec![
            options.ca_certificate_path.clone(),
            options.certificate_path.clone(),
            options.private_key_path.clone(),
        ];
        Ok(Self {
            node_id: options.node_id,
            endpoints: watch_files(paths, move || read_endpoints(&options).map(Some))?,
        })
    }

    pub fn get_endpoints(&self) -> io::Result<Endpoints> {
        let endpoints = self.endpoints.borrow().clone();
        endpoints.ok_or_else(|| io::Error::other("this node's certificate files are invalid"))
    }
}

fn read_endpoints(options: &TransportOptions) -> Result<Endpoints, TransportError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificate_chain(&options.ca_certificate_path)? {
        roots.add(certificate)?;
    }
    let roots = Arc::new(roots);
    let chain = read_certificate_chain(&options.certificate_path)?;
    verify_node_id(&chain, options.node_id)?;
    let key = read_private_key(&options.private_key_path)?;
    let provider = Arc::new(CryptoProvider {
        // The reports themselves are sealed with AES-128, so a longer key would only cost time.
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..default_provider()
    });
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
        .build()
        .expect("the root store has at least one certificate");
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key())?;
    server.send_tls13_tickets = 0;
    server.alpn_protocols = vec![LONG_KEEPALIVE_PROTOCOL.to_vec()];
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    Ok(Endpoints {
        acceptor: Arc::new(server).into(),
        connector: Arc::new(client).into(),
    })
}

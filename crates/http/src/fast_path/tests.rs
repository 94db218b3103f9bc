//! Tests that need a TLS configuration which no listener offers.

use std::sync::Arc;

use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite, Tls12CipherSuite};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::connection::{ConnectionContext, ListenerState};
use crate::metrics::ListenerMetrics;
use crate::{StatusCode, build_empty_response};

/// Replaces the limit of 2^24 records per AES-GCM key.
const MAX_RECORD_COUNT: u64 = 8;

struct EmptyResponseHandler;

impl FastPathHandler for EmptyResponseHandler {
    const BATCH_PATH: Option<&str> = Some("/a");

    fn handle_requests(&mut self, requests: &[FastPathRequest<'_>]) -> Vec<SharedResponse> {
        vec![SharedResponse {
            request_indexes: (0..requests.len()).collect(),
            response: async { build_empty_response(StatusCode::NO_CONTENT) }.boxed(),
        }]
    }

    fn should_migrate(&self, _: &Connection) -> bool {
        false
    }

    fn take_connection(&self, _: Connection) {
        panic!("the connection left the fast path");
    }
}

fn create_tls12_endpoints() -> (TlsAcceptor, TlsConnector) {
    let SupportedCipherSuite::Tls12(suite) = cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
    else {
        panic!("expected a TLS 1.2 suite");
    };
    let common = CipherSuiteCommon {
        confidentiality_limit: MAX_RECORD_COUNT,
        ..suite.common
    };
    let suite = Box::leak(Box::new(Tls12CipherSuite { common, ..*suite }));
    let provider = CryptoProvider {
        cipher_suites: vec![SupportedCipherSuite::Tls12(suite)],
        ..default_provider()
    };
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let server_config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.into()], identity.signing_key.into())
        .unwrap();
    let client_config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    (
        Arc::new(server_config).into(),
        Arc::new(client_config).into(),
    )
}

#[tokio::test]
async fn exhausted_tls12_key_closes_the_connection_without_a_panic() {
    let (acceptor, connector) = create_tls12_endpoints();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let client_socket = TcpStream::connect(address).await.unwrap();
    let (socket, peer_address) = listener.accept().await.unwrap();

    let (limits, metrics) = (ServerLimits::default(), ListenerMetrics::default());
    let shutdown = CancellationToken::new();
    let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
    let context = ConnectionContext::new(
        ListenerState::new(limits, metrics.clone()),
        &shutdown,
        permit,
    );
    let accepted = (socket.into_std().unwrap(), peer_address);
    let (connection, stream) = tokio::join!(
        Connection::new(accepted, 0, Some(acceptor), context).complete_handshake(),
        connector.connect(address.ip().into(), client_socket)
    );
    let (sender, connections) = mpsc::unbounded_channel();
    sender.send(connection.unwrap()).unwrap();

    let client = async {
        let (mut stream, mut response) = (stream.unwrap(), [0; 256]);
        // Record 0 is the handshake's `Finished` message.
        for record_index in 1..=MAX_RECORD_COUNT {
            let request = b"POST /a HTTP/1.1\r\nhost: a\r\ncontent-length: 0\r\n\r\n";
            stream.write_all(request).await.unwrap();
            let size_bytes = stream.read(&mut response).await.unwrap();
            assert_eq!(size_bytes == 0, record_index == MAX_RECORD_COUNT);
        }
        assert_eq!(metrics.open_connections.get(), 0);
        shutdown.cancel();
    };
    let fast_path = FastPath::new(EmptyResponseHandler, limits).unwrap();
    tokio::join!(
        fast_path.serve_connections(connections, shutdown.clone()),
        client
    );
}

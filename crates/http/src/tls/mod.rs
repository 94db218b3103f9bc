//! Server-side TLS with certificate reload.

mod key_exchange;
mod key_schedule;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use asterism_credentials::{TlsFileError, read_certificate_chain, read_private_key};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::NoServerSessionStorage;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

pub(crate) use self::key_exchange::prepare_key_exchanges;
use crate::{ListenerError, TlsFiles};

type CertificateChain = Vec<CertificateDer<'static>>;

pub(crate) const HTTP2_PROTOCOL: &[u8] = b"h2";

pub(crate) struct ReloadingAcceptor {
    files: TlsFiles,
    chain: CertificateChain,
    acceptor: TlsAcceptor,
}

impl ReloadingAcceptor {
    pub fn new(files: TlsFiles) -> Result<Self, ListenerError> {
        let chain = read_certificate_chain(&files.certificate_path)?;
        let acceptor = build_acceptor(chain.clone(), &files.private_key_path)?;
        Ok(Self {
            files,
            chain,
            acceptor,
        })
    }

    pub fn prefer_http2(&mut self) {
        let mut config = ServerConfig::clone(self.acceptor.config());
        config.alpn_protocols.insert(0, HTTP2_PROTOCOL.to_vec());
        self.acceptor = Arc::new(config).into();
    }

    /// Reloads the files every `interval` until the receiver is dropped. That takes a separate
    /// thread, because a blocked read would stall every task of the accept loop's runtime.
    pub fn start_reloading(
        mut self,
        interval: Duration,
    ) -> Result<watch::Receiver<TlsAcceptor>, ListenerError> {
        let (sender, receiver) = watch::channel(self.acceptor.clone());
        let thread = std::thread::Builder::new().name("tls-reload".into());
        let result = thread.spawn(move || {
            while sender.send(self.acceptor.clone()).is_ok() {
                std::thread::sleep(interval);
                if let Err(error) = self.reload_files() {
                    tracing::warn!(%error, "TLS reload failed; the previous certificate stays in use");
                }
            }
        });
        result.map(|_| receiver).map_err(ListenerError::Thread)
    }

    fn reload_files(&mut self) -> Result<(), ListenerError> {
        if read_certificate_chain(&self.files.certificate_path)? != self.chain {
            let prefers_http2 = self.acceptor.config().alpn_protocols[0] == HTTP2_PROTOCOL;
            *self = Self::new(self.files.clone())?;
            if prefers_http2 {
                self.prefer_http2();
            }
            tracing::info!(path = %self.files.certificate_path.display(), "reloaded TLS certificate");
        }
        Ok(())
    }
}

fn build_acceptor(chain: CertificateChain, key_path: &Path) -> Result<TlsAcceptor, ListenerError> {
    let key = read_private_key(key_path)?;
    let config = build_config(chain, key).map_err(|error| TlsFileError {
        path: key_path.to_owned(),
        reason: error.to_string(),
    })?;
    Ok(Arc::new(config).into())
}

pub(crate) fn build_config(
    chain: CertificateChain,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, rustls::Error> {
    let mut provider = default_provider();
    // Common processors accelerate SHA-256, but not the SHA-384 of the default first suite.
    let first_suite = key_schedule::get_cipher_suite();
    (provider.cipher_suites).retain(|suite| suite.suite() != first_suite.suite());
    provider.cipher_suites.insert(0, first_suite);
    // rustls prefers P-384 to any other classical group, even at the cost of a HelloRetryRequest.
    // Every TLS 1.3 client supports P-256 (RFC 8446, section 9.1).
    provider.kx_groups = vec![
        &key_exchange::X25519_MLKEM768,
        &key_exchange::X25519,
        kx_group::SECP256R1,
    ];
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.ignore_client_order = true;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    // Resumption would link a browser's connections, and so its reports.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(config)
}

#[cfg(test)]
mod tests {
    use rustls::ServerConnection;

    pub fn create_session() -> ServerConnection {
        let identity = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
        let config = super::build_config(vec![identity.cert.into()], identity.signing_key.into());
        ServerConnection::new(config.unwrap().into()).unwrap()
    }
}

//! Authenticated encryption of admin requests: one Noise `NNpsk0` handshake per HTTP exchange.
//!
//! Both sides prove that they know the replica secret. The response is bound to its request, so a
//! clock reading cannot be replayed. It is also encrypted under ephemeral keys, so recorded traffic
//! and the secret file together yield no seed.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use asterism_http::read_body;
use asterism_storage::{Disk, StorageError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use super::{AdminRequest, AdminResponse};
use crate::replica::{SecretBytes, generate_secret_bytes};
use crate::setup::open_disk;
use crate::{RandomnessConfig, RandomnessError, Result, erase_stack};

pub(super) const ADMIN_PATH: &str = "/v1/admin";
pub(super) const MAX_MESSAGE_BYTES: usize = 4096;
const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";

type BoxError = Box<dyn Error + Send + Sync>;

/// The secret that all replicas and their operator share. The cluster never has it.
pub(crate) struct ReplicaSecret(SecretBytes);

impl ReplicaSecret {
    pub fn generate() -> Self {
        Self(generate_secret_bytes())
    }

    pub fn save(&self, path: &Path) -> Result<(), StorageError> {
        let convert_error = |error| StorageError::io(path, error);
        let absolute_path = std::path::absolute(path).map_err(convert_error)?;
        let (Some(directory), Some(name)) = (absolute_path.parent(), absolute_path.file_name())
        else {
            return Err(convert_error(std::io::ErrorKind::InvalidFilename.into()));
        };
        let disk = open_disk(directory)?;
        let file = disk.create_file(name.as_ref()).map_err(convert_error)?;
        file.write_at(0, Zeroizing::new(hex::encode(self.0.as_slice())).as_bytes())
            .and_then(|()| file.sync())
            .and_then(|()| disk.sync_directory(Path::new("")))
            .map_err(convert_error)
    }

    fn load(path: &Path) -> Result<Self, StorageError> {
        let text =
            Zeroizing::new(std::fs::read(path).map_err(|error| StorageError::io(path, error))?);
        let mut bytes = SecretBytes::default();
        hex::decode_to_slice(text.trim_ascii(), bytes.as_mut_slice())
            .map_err(|_| StorageError::corrupt(path, "expected 64 hexadecimal digits"))?;
        Ok(Self(bytes))
    }
}

pub(super) struct Channel {
    secret: ReplicaSecret,
    /// Makes the handshake fail between replicas that number their epochs differently.
    prologue: String,
    http_client: reqwest::Client,
}

impl Channel {
    pub fn new(config: &RandomnessConfig, timeout: Duration) -> Result<Self> {
        let mut builder = reqwest::Client::builder().no_proxy().timeout(timeout);
        if config.admin_listener.tls.is_none()
            && config.peer_urls.iter().all(|url| url.starts_with("http:"))
        {
            // Plain HTTP must work on a system without root certificates.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            secret: ReplicaSecret::load(&config.secret_path)?,
            prologue: format!(
                "asterism-v1 admin {} {}",
                config.epochs.origin_s, config.epochs.length_s
            ),
            http_client: builder
                .build()
                .map_err(|error| RandomnessError::Config(describe_error(&error)))?,
        })
    }

    /// Sends `request`, and applies `extract` to a response that is not a refusal.
    pub async fn send_request<T>(
        &self,
        url: &str,
        request: &AdminRequest,
        extract: impl FnOnce(AdminResponse) -> Option<T>,
    ) -> Result<T> {
        let result = match self.exchange_messages(url, request).await {
            Ok(AdminResponse::Refusal(reason)) => Err(reason),
            Ok(response) => extract(response).ok_or_else(|| "unexpected response type".into()),
            Err(error) => Err(describe_error(&*error)),
        };
        result.map_err(|reason| RandomnessError::Replica {
            url: url.into(),
            reason,
        })
    }

    /// Returns the request in `message`, and the handshake that encrypts its response.
    pub fn accept_request(&self, message: &[u8]) -> Result<(AdminRequest, Handshake), BoxError> {
        let mut handshake = Handshake(self.create_builder()?.build_responder()?);
        Ok((handshake.decrypt_message(message)?, handshake))
    }

    async fn exchange_messages(
        &self,
        url: &str,
        request: &AdminRequest,
    ) -> Result<AdminResponse, BoxError> {
        let mut handshake = Handshake(self.create_builder()?.build_initiator()?);
        let message = handshake.encrypt_message(request)?;
        let url = format!("{}{ADMIN_PATH}", url.trim_end_matches('/'));
        let response = self.http_client.post(url).body(message).send().await?;
        if response.status() == reqwest::StatusCode::FORBIDDEN {
            return Err(
                "authentication failed: the replica has another secret or other epochs".into(),
            );
        }
        let body = reqwest::Body::from(response.error_for_status()?);
        handshake.decrypt_message(&read_body(body, MAX_MESSAGE_BYTES).await?)
    }

    fn create_builder(&self) -> Result<Builder<'_>, snow::Error> {
        Builder::new(NOISE_PROTOCOL.parse()?)
            .psk(0, &self.secret.0)?
            .prologue(self.prologue.as_bytes())
    }
}

pub(super) struct Handshake(HandshakeState);

impl Handshake {
    pub fn encrypt_message(&mut self, payload: &impl Serialize) -> Result<Vec<u8>, BoxError> {
        let mut plaintext = Zeroizing::new(vec![0; MAX_MESSAGE_BYTES]);
        let mut message = vec![0; MAX_MESSAGE_BYTES];
        let length = self
            .0
            .write_message(postcard::to_slice(payload, &mut plaintext)?, &mut message)?;
        erase_stack();
        message.truncate(length);
        Ok(message)
    }

    fn decrypt_message<T: DeserializeOwned>(&mut self, message: &[u8]) -> Result<T, BoxError> {
        let mut plaintext = Zeroizing::new(vec![0; MAX_MESSAGE_BYTES]);
        let length = self.0.read_message(message, &mut plaintext)?;
        let payload = postcard::from_bytes(&plaintext[..length]);
        erase_stack();
        Ok(payload?)
    }
}

fn describe_error(error: &dyn Error) -> String {
    match error.source() {
        Some(source) => format!("{error}: {}", describe_error(source)),
        None => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_channel() -> Channel {
        let http_client = reqwest::Client::builder()
            .tls_certs_only([])
            .build()
            .unwrap();
        Channel {
            secret: ReplicaSecret::generate(),
            prologue: String::new(),
            http_client,
        }
    }

    fn start_handshake(channel: &Channel) -> (Handshake, Vec<u8>) {
        let mut handshake = Handshake(channel.create_builder().unwrap().build_initiator().unwrap());
        let message = handshake.encrypt_message(&AdminRequest::GetStatus).unwrap();
        (handshake, message)
    }

    #[test]
    fn every_bit_flip_and_truncation_of_a_request_is_rejected() {
        let channel = create_channel();
        let (_, message) = start_handshake(&channel);
        assert!(channel.accept_request(&message).is_ok());
        for bit in 0..message.len() * 8 {
            let mut modified = message.clone();
            modified[bit / 8] ^= 1 << (bit % 8);
            assert!(channel.accept_request(&modified).is_err(), "bit={bit}");
            assert!(
                channel.accept_request(&message[..bit / 8]).is_err(),
                "bit={bit}"
            );
        }
    }

    #[test]
    fn only_the_sender_of_a_request_can_decrypt_its_response() {
        let channel = create_channel();
        let (mut sender, request) = start_handshake(&channel);
        let (mut other_sender, _) = start_handshake(&channel);
        let response = channel
            .accept_request(&request)
            .unwrap()
            .1
            .encrypt_message(&7_u8)
            .unwrap();
        assert!(other_sender.decrypt_message::<u8>(&response).is_err());
        assert_eq!(sender.decrypt_message::<u8>(&response).unwrap(), 7);
    }
}

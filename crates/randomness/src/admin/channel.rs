//! Authenticated encryption of admin requests: one Noise `NNpsk0` handshake per HTTP exchange.
//!
//! Both sides prove that they know the replica secret. The response is bound to its request, so a
//! clock reading cannot be replayed. It is also encrypted under ephemeral keys, so recorded traffic
//! and the secret file together yield no seed.

use std::error::Error;
use std::time::Duration;

use asterism_http::read_body;
use asterism_http::upstream::{build_client, build_url, describe_root_cause};
use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use super::{AdminRequest, AdminResponse, ReplicaSecret, WatchedSecret};
use crate::{RandomnessConfig, RandomnessError, Result, erase_stack};

pub(super) const ADMIN_PATH: &str = "/v1/admin";
pub(super) const MAX_MESSAGE_BYTES: usize = 4096;
const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";

type BoxError = Box<dyn Error + Send + Sync>;

pub(super) struct Channel {
    pub secret: WatchedSecret,
    /// Makes the handshake fail between replicas that number their epochs differently.
    prologue: String,
    http_client: reqwest::Client,
}

impl Channel {
    /// Creates a channel to the admin listeners at `urls`.
    pub fn new(config: &RandomnessConfig, urls: &[String], timeout: Duration) -> Result<Self> {
        let urls: Result<Vec<_>, _> = urls.iter().map(|url| build_url(url, ADMIN_PATH)).collect();
        Ok(Self {
            secret: ReplicaSecret::watch(&config.secret_path)?,
            prologue: format!(
                "asterism-v1 admin {} {}",
                config.epochs.origin_s, config.epochs.length_s
            ),
            http_client: urls
                .and_then(|urls| build_client(&urls, None, timeout))
                .map_err(|error| RandomnessError::Config(error.to_string()))?,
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
            Err(error) => Err(describe_root_cause(&*error)),
        };
        result.map_err(|reason| RandomnessError::Replica {
            url: url.into(),
            reason,
        })
    }

    /// Returns the request in `message`, and the handshake that encrypts its response.
    pub fn accept_request(&self, message: &[u8]) -> Result<(AdminRequest, Handshake), BoxError> {
        let mut handshake = self.create_handshake(false)?;
        Ok((handshake.decrypt_message(message)?, handshake))
    }

    async fn exchange_messages(
        &self,
        url: &str,
        request: &AdminRequest,
    ) -> Result<AdminResponse, BoxError> {
        let mut handshake = self.create_handshake(true)?;
        let message = handshake.encrypt_message(request)?;
        let url = build_url(url, ADMIN_PATH)?;
        let response = self.http_client.post(url).body(message).send().await?;
        if response.status() == reqwest::StatusCode::FORBIDDEN {
            return Err(
                "authentication failed: the replica has another secret or other epochs".into(),
            );
        }
        let body = reqwest::Body::from(response.error_for_status()?);
        handshake.decrypt_message(&read_body(body, MAX_MESSAGE_BYTES).await?)
    }

    fn create_handshake(&self, is_initiator: bool) -> Result<Handshake, BoxError> {
        let secret = self.secret.borrow();
        let secret = (secret.as_ref()).ok_or("the file at secret_path is unreadable or invalid")?;
        let builder = Builder::new(NOISE_PROTOCOL.parse()?)
            .psk(0, &secret.0)?
            .prologue(self.prologue.as_bytes())?;
        Ok(Handshake(match is_initiator {
            true => builder.build_initiator()?,
            false => builder.build_responder()?,
        }))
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
        // The fields that an earlier release lacks are at the end, and decode from zeros.
        plaintext[length..].fill(0);
        let payload = postcard::from_bytes(&plaintext);
        erase_stack();
        Ok(payload?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_channel() -> Channel {
        let http_client = build_client(&[], None, Duration::ZERO).unwrap();
        Channel {
            secret: tokio::sync::watch::channel(Some(ReplicaSecret::generate())).1,
            prologue: String::new(),
            http_client,
        }
    }

    fn start_handshake(channel: &Channel) -> (Handshake, Vec<u8>) {
        let mut handshake = channel.create_handshake(true).unwrap();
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
    fn update_of_release_0_3_0_decodes_without_its_flags() {
        let channel = create_channel();
        let (mut sender, request) = start_handshake(&channel);
        let mut responder = channel.accept_request(&request).unwrap().1;
        // The variant, both times, and the number of chains.
        let response = responder.encrypt_message(&(0_u8, 5_u64, 5_u64, 0_u8));
        let response = sender.decrypt_message(&response.unwrap()).unwrap();
        assert!(matches!(response, AdminResponse::Update(_)));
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

//! The batched issuance. `voprf-ng` blinds the inputs, and verifies the issuer's proof.

use asterism_protocol::Epoch;
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use voprf_ng::{EvaluationElement, Group, Proof, Ristretto255, VoprfClient};
use zeroize::Zeroizing;

use crate::{IssuerKey, Token, TokenError, TokenInputs};

/// The largest batch. Its elements need a length prefix of at most two bytes.
pub const MAX_TOKEN_COUNT: u16 = 500;
/// The longest enrollment credential.
pub const MAX_CREDENTIAL_BYTES: usize = 8192;

const ELEMENT_SIZE_BYTES: usize = 32;

/// A nonce, its blind and its blinded element.
type BlindedToken = ([u8; 16], [[u8; ELEMENT_SIZE_BYTES]; 2]);

/// A client's secrets between its request and the response.
///
/// The issuer answers one request per enrollment and epoch, but as often as it is sent. So the client
/// stores this before the first attempt.
#[derive(Serialize, Deserialize)]
pub struct PendingBatch {
    epoch: Epoch,
    key: IssuerKey,
    entries: Zeroizing<Vec<BlindedToken>>,
}

impl PendingBatch {
    /// Draws and blinds the tokens of `epoch`.
    pub fn new(epoch: Epoch, key: IssuerKey, mut rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let inputs = TokenInputs::new(epoch, &key.public_key);
        let entries = (0..key.token_count).map(|_| {
            let nonce = rng.random();
            let result = VoprfClient::<Ristretto255>::blind(&inputs.build_input(&nonce), &mut rng);
            let state = result
                .expect("the input has a valid length")
                .state
                .serialize();
            let fields = state.as_chunks().0;
            (nonce, [fields[0], fields[1]])
        });
        Self {
            epoch,
            key,
            entries: Zeroizing::new(entries.collect()),
        }
    }

    /// The key under which it was blinded.
    pub fn key(&self) -> IssuerKey {
        self.key
    }

    /// Returns the `AmortizedBatchTokenRequest` of Privacy Pass.
    pub fn encode_request(&self) -> Vec<u8> {
        let elements = Vec::from_iter(self.entries.iter().flat_map(|(_, state)| state[1]));
        let header = TokenInputs::new(self.epoch, &self.key.public_key).build_request_header();
        [&header[..], &encode_vector(&elements)].concat()
    }

    /// Verifies an `AmortizedBatchTokenResponse`, and returns the tokens.
    pub fn finalize(&self, response: &[u8]) -> Result<Vec<Token>, TokenError> {
        let malformed = TokenError::Malformed("issuer's response");
        let size_bytes = self.entries.len() * ELEMENT_SIZE_BYTES;
        let rest = response.strip_prefix(&*encode_length(size_bytes));
        let (elements, proof) =
            (rest.and_then(|rest| rest.split_at_checked(size_bytes))).ok_or(malformed)?;
        let parse_fields = || -> voprf_ng::Result<_> {
            let elements = elements
                .chunks(ELEMENT_SIZE_BYTES)
                .map(EvaluationElement::deserialize);
            let clients = (self.entries.iter())
                .map(|(_, state)| VoprfClient::deserialize(state.as_flattened()));
            Ok((
                clients.collect::<Result<Vec<VoprfClient<Ristretto255>>, _>>()?,
                elements.collect::<Result<Vec<_>, _>>()?,
                Proof::deserialize(proof)?,
                Ristretto255::deserialize_elem(&self.key.public_key)?,
            ))
        };
        let (clients, elements, proof, public_key) = parse_fields().map_err(|_| malformed)?;
        let common = TokenInputs::new(self.epoch, &self.key.public_key);
        let inputs = Vec::from_iter(
            self.entries
                .iter()
                .map(|(nonce, _)| common.build_input(nonce)),
        );
        let outputs = VoprfClient::batch_finalize(&inputs, &clients, &elements, &proof, public_key)
            .map_err(|_| TokenError::Proof)?;
        let tokens = outputs
            .zip(self.entries.iter())
            .map(|(output, &(nonce, _))| {
                Ok(Token {
                    key_index: self.key.index,
                    nonce,
                    authenticator: *(output.map_err(|_| malformed)?.first_chunk())
                        .expect("an output has 64 bytes"),
                })
            });
        tokens.collect()
    }
}

/// The body of a request to [`ISSUANCE_PATH`](crate::ISSUANCE_PATH).
#[derive(Clone, Copy)]
pub struct IssuanceRequest<'a> {
    /// The epoch of the tokens.
    pub epoch: Epoch,
    /// What the vendor's identity service has given the client: at most [`MAX_CREDENTIAL_BYTES`].
    pub credential: &'a [u8],
    /// The result of [`PendingBatch::encode_request`].
    pub token_request: &'a [u8],
}

impl<'a> IssuanceRequest<'a> {
    /// The size of the largest request.
    pub const MAX_SIZE_BYTES: usize =
        11 + MAX_CREDENTIAL_BYTES + MAX_TOKEN_COUNT as usize * ELEMENT_SIZE_BYTES;

    /// Returns the request body.
    pub fn encode(&self) -> Vec<u8> {
        let length = (self.credential.len() as u16).to_be_bytes();
        [
            &self.epoch.number().to_be_bytes()[..],
            &length,
            self.credential,
            self.token_request,
        ]
        .concat()
    }

    /// Splits a request body.
    pub fn parse(body: &'a [u8]) -> Result<Self, TokenError> {
        let parse_fields = || {
            let (epoch, rest) = body.split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            let (credential, token_request) =
                rest.split_at_checked(u16::from_be_bytes(*length).into())?;
            Some(Self {
                epoch: Epoch::new(u32::from_be_bytes(*epoch)),
                credential,
                token_request,
            })
        };
        parse_fields().ok_or(TokenError::Malformed("request for tokens"))
    }

    /// Returns the blinded elements, if the request is for one whole batch under `key`.
    pub fn get_elements(&self, key: &IssuerKey) -> Option<&'a [u8]> {
        let size_bytes = usize::from(key.token_count) * ELEMENT_SIZE_BYTES;
        let header = TokenInputs::new(self.epoch, &key.public_key).build_request_header();
        let rest = self.token_request.strip_prefix(&header)?;
        (rest.strip_prefix(&*encode_length(size_bytes)))
            .filter(|elements| elements.len() == size_bytes)
    }
}

/// Returns the `elements` of at most [`MAX_TOKEN_COUNT`] tokens with their length prefix.
pub fn encode_vector(elements: &[u8]) -> Vec<u8> {
    [&encode_length(elements.len()), elements].concat()
}

/// The variable-length integer of RFC 9000, for a `length` below 2^14.
fn encode_length(length: usize) -> Vec<u8> {
    match length {
        0..64 => vec![length as u8],
        _ => (0x4000 | length as u16).to_be_bytes().into(),
    }
}

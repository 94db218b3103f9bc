//! Computes the X25519 part of several handshakes together, in SIMD lanes.
//!
//! rustls asks for one key exchange at a time. So the fast path first shows a batch of `ClientHello`
//! messages to [`prepare_key_exchanges`], and the groups here then use the prepared results. Each
//! has a fresh key and is used at most once, for the client's key from which it was computed. Without
//! a result, a group calls the library, so no outcome depends on the parser in this file.

use std::cell::RefCell;

use asterism_lanes::{X25519Exchange, exchange_x25519_keys};
use rustls::crypto::aws_lc_rs::kx_group;
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved, ProtocolVersion};

type PublicKey = [u8; 32];

/// `X25519MLKEM768` has the ML-KEM part first, in both shares and in the secret.
pub(super) static X25519_MLKEM768: BatchedGroup = BatchedGroup {
    library_group: kx_group::X25519MLKEM768,
    post_quantum_group: Some(kx_group::MLKEM768),
};
pub(super) static X25519: BatchedGroup = BatchedGroup {
    library_group: kx_group::X25519,
    post_quantum_group: None,
};

thread_local! {
    static EXCHANGES: RefCell<(Vec<Option<PublicKey>>, Vec<X25519Exchange>)> = RefCell::default();
}

/// Erases the unused results when it is dropped.
pub(crate) struct PreparedExchanges(());

impl Drop for PreparedExchanges {
    fn drop(&mut self) {
        EXCHANGES.take();
    }
}

/// Prepares the handshakes that this thread starts with `inputs`, each of which is the first input
/// of a connection or anything else.
pub(crate) fn prepare_key_exchanges<'a>(
    inputs: impl Iterator<Item = &'a [u8]>,
) -> PreparedExchanges {
    let client_keys = Vec::from_iter(inputs.filter_map(find_client_key));
    if let Some(exchanges) = exchange_x25519_keys(&client_keys) {
        EXCHANGES.set((client_keys.into_iter().map(Some).collect(), exchanges));
    }
    PreparedExchanges(())
}

/// Returns the first X25519 key in the `key_share` extension (RFC 8446, sections 4.1.2 and 4.2.8).
fn find_client_key(input: &[u8]) -> Option<PublicKey> {
    let [22, _, _, _, _, 1, _, _, _, message @ ..] = input else {
        return None;
    };
    // The version and the random are followed by the session ID, the suites and the compressions.
    let mut message = message.get(2 + 32..)?;
    for prefix_bytes in [1, 2, 1] {
        take_vector(&mut message, prefix_bytes)?;
    }
    let mut extension = find_entry(take_vector(&mut message, 2)?, |kind| kind == 51)?;
    let is_batched =
        |group| [NamedGroup::X25519MLKEM768, NamedGroup::X25519].contains(&NamedGroup::from(group));
    let share = find_entry(take_vector(&mut extension, 2)?, is_batched)?;
    share.last_chunk().copied()
}

/// Searches a list of vectors that each follow a 16-bit type.
fn find_entry(mut list: &[u8], is_match: impl Fn(u16) -> bool) -> Option<&[u8]> {
    loop {
        let (kind, rest) = list.split_first_chunk()?;
        list = rest;
        let value = take_vector(&mut list, 2)?;
        if is_match(u16::from_be_bytes(*kind)) {
            return Some(value);
        }
    }
}

fn take_vector<'a>(input: &mut &'a [u8], prefix_bytes: usize) -> Option<&'a [u8]> {
    let prefix = input.split_off(..prefix_bytes)?;
    let size_bytes = (prefix.iter()).fold(0, |size, &byte| size << 8 | usize::from(byte));
    input.split_off(..size_bytes)
}

#[derive(Debug)]
pub(super) struct BatchedGroup {
    library_group: &'static dyn SupportedKxGroup,
    post_quantum_group: Option<&'static dyn SupportedKxGroup>,
}

impl BatchedGroup {
    /// Returns `None` unless the client's key in `share` is prepared.
    fn complete_prepared(&self, share: &[u8]) -> Option<Result<CompletedKeyExchange, Error>> {
        let (post_quantum_share, client_key) = share.split_last_chunk()?;
        EXCHANGES.with_borrow_mut(|(client_keys, exchanges)| {
            let index = (client_keys.iter()).position(|key| *key == Some(*client_key))?;
            client_keys[index] = None;
            Some(self.combine_exchange(post_quantum_share, &exchanges[index]))
        })
    }

    fn combine_exchange(
        &self,
        post_quantum_share: &[u8],
        exchange: &X25519Exchange,
    ) -> Result<CompletedKeyExchange, Error> {
        // A point of small order gives a secret of zeros (RFC 8446, section 7.4.2).
        let is_zero = (exchange.shared_secret.iter()).fold(0, |bits, byte| bits | byte) == 0;
        if is_zero || self.post_quantum_group.is_none() && !post_quantum_share.is_empty() {
            return Err(PeerMisbehaved::InvalidKeyShare.into());
        }
        let result = (self.post_quantum_group)
            .map(|group| group.start_and_complete(post_quantum_share))
            .transpose()?;
        let (ciphertext, secret) = (result.as_ref())
            .map(|result| (&result.pub_key[..], result.secret.secret_bytes()))
            .unwrap_or_default();
        Ok(CompletedKeyExchange {
            group: self.name(),
            pub_key: [ciphertext, &exchange.public_key].concat(),
            secret: [secret, &exchange.shared_secret[..]].concat().into(),
        })
    }
}

impl SupportedKxGroup for BatchedGroup {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        self.library_group.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        (self.complete_prepared(share))
            .unwrap_or_else(|| self.library_group.start_and_complete(share))
    }

    fn name(&self) -> NamedGroup {
        self.library_group.name()
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        self.library_group.usable_for_version(version)
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::CryptoProvider;
    use rustls::crypto::aws_lc_rs::default_provider;
    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    /// Prepares a result that the library has computed, since a processor may have no lanes.
    fn prepare_with_library(client_key: PublicKey) -> PublicKey {
        let result = kx_group::X25519.start_and_complete(&client_key);
        let (public_key, secret) = result.map_or(([9; 32], [0; 32]), |result| {
            let secret = result.secret.secret_bytes().try_into().unwrap();
            (result.pub_key.try_into().unwrap(), secret)
        });
        let exchange = X25519Exchange {
            public_key,
            shared_secret: secret.into(),
        };
        EXCHANGES.set((vec![Some(client_key)], vec![exchange]));
        public_key
    }

    #[test]
    fn prepared_result_agrees_with_the_library_and_is_used_once() {
        for group in [&X25519_MLKEM768, &X25519] {
            let client = group.library_group.start().unwrap();
            let share = client.pub_key().to_vec();
            let public_key = prepare_with_library(*share.last_chunk().unwrap());
            let [first, second] = [(); 2].map(|()| group.start_and_complete(&share).unwrap());
            assert!(first.pub_key.ends_with(&public_key));
            assert!(!second.pub_key.ends_with(&public_key));
            let client_secret = client.complete(&first.pub_key).unwrap();
            assert_eq!(client_secret.secret_bytes(), first.secret.secret_bytes());
        }
    }

    #[test]
    fn share_of_small_order_or_of_another_size_is_refused() {
        for group in [&X25519_MLKEM768, &X25519] {
            let share = group.library_group.start().unwrap().pub_key().to_vec();
            let small_order_share = [&share[..share.len() - 32], &[0; 32]].concat();
            for share in [small_order_share, [&[0], &share[..]].concat()] {
                prepare_with_library(*share.last_chunk().unwrap());
                assert!(group.complete_prepared(&share).unwrap().is_err());
            }
        }
    }

    #[test]
    fn client_key_is_found_only_in_a_complete_hello() {
        for (group, has_key) in [
            (kx_group::X25519MLKEM768, true),
            (kx_group::X25519, true),
            (kx_group::SECP256R1, false),
        ] {
            let provider = CryptoProvider {
                kx_groups: vec![group],
                ..default_provider()
            };
            let config = ClientConfig::builder_with_provider(provider.into())
                .with_protocol_versions(&[&rustls::version::TLS13])
                .unwrap()
                .with_root_certificates(RootCertStore::empty())
                .with_no_client_auth();
            let client = ClientConnection::new(config.into(), "a".try_into().unwrap());
            let mut hello = Vec::new();
            client.unwrap().write_tls(&mut hello).unwrap();
            let key = find_client_key(&hello);
            assert_eq!(key.is_some(), has_key);
            assert!((0..hello.len()).all(|size| find_client_key(&hello[..size]).is_none()));
            let Some(key) = key else { continue };

            let public_key = prepare_with_library(key);
            let mut server = crate::tls::tests::create_session();
            server.read_tls(&mut &hello[..]).unwrap();
            server.process_new_packets().unwrap();
            let mut flight = Vec::new();
            server.write_tls(&mut flight).unwrap();
            assert!(flight.windows(32).any(|bytes| bytes == public_key));
        }
    }
}

//! Computes the key exchanges of several handshakes together, in SIMD lanes.
//!
//! rustls asks for one key exchange at a time. So the fast path first shows a batch of `ClientHello`
//! messages to [`prepare_key_exchanges`], and the groups here then use the prepared results. Each
//! has a fresh key and is used at most once, for the client's share from which it was computed. Without
//! a result, a group calls the library, so no outcome depends on the parser in this file.

use std::cell::RefCell;

use asterism_lanes::ml_kem::{Encapsulation, EncapsulationKey, encapsulate_secrets};
use asterism_lanes::{X25519Exchange, exchange_x25519_keys};
use rustls::crypto::aws_lc_rs::kx_group;
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved, ProtocolVersion};

const HYBRID_SHARE_BYTES: usize = size_of::<EncapsulationKey>() + 32;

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
    static EXCHANGES: RefCell<Vec<PreparedExchange>> = RefCell::default();
}

struct PreparedExchange {
    /// The client's share. It is empty once the exchange is used.
    share: Vec<u8>,
    x25519: X25519Exchange,
    /// `None` if the share has no valid ML-KEM key, or the library is faster.
    encapsulation: Option<Encapsulation>,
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
    let shares = Vec::from_iter(inputs.filter_map(find_client_share));
    let client_keys = Vec::from_iter(
        shares
            .iter()
            .filter_map(|share| share.last_chunk().copied()),
    );
    if let Some(exchanges) = exchange_x25519_keys(&client_keys) {
        let keys = Vec::from_iter(shares.iter().filter_map(|share| share.first_chunk()));
        let mut encapsulations = encapsulate_secrets(&keys).unwrap_or_default().into_iter();
        let prepare_exchange = |(share, x25519): (&[u8], &X25519Exchange)| PreparedExchange {
            share: share.into(),
            x25519: x25519.clone(),
            encapsulation: (share.len() == HYBRID_SHARE_BYTES)
                .then(|| encapsulations.next()?)
                .flatten(),
        };
        EXCHANGES.set(
            shares
                .into_iter()
                .zip(&exchanges)
                .map(prepare_exchange)
                .collect(),
        );
    }
    PreparedExchanges(())
}

/// Returns the first share with an X25519 key in the `key_share` extension (RFC 8446, sections 4.1.2
/// and 4.2.8), if it has the size of either group.
fn find_client_share(input: &[u8]) -> Option<&[u8]> {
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
    [32, HYBRID_SHARE_BYTES]
        .contains(&share.len())
        .then_some(share)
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
    /// Returns `None` unless `share` is prepared.
    fn complete_prepared(&self, share: &[u8]) -> Option<Result<CompletedKeyExchange, Error>> {
        let (post_quantum_share, _) = share.split_last_chunk::<32>()?;
        EXCHANGES.with_borrow_mut(|exchanges| {
            let prepared = (exchanges.iter_mut()).find(|prepared| prepared.share == share)?;
            prepared.share.clear();
            Some(self.combine_exchange(post_quantum_share, prepared))
        })
    }

    fn combine_exchange(
        &self,
        post_quantum_share: &[u8],
        prepared: &PreparedExchange,
    ) -> Result<CompletedKeyExchange, Error> {
        let exchange = &prepared.x25519;
        // A point of small order gives a secret of zeros (RFC 8446, section 7.4.2).
        let is_zero = (exchange.shared_secret.iter()).fold(0, |bits, byte| bits | byte) == 0;
        if is_zero || self.post_quantum_group.is_none() && !post_quantum_share.is_empty() {
            return Err(PeerMisbehaved::InvalidKeyShare.into());
        }
        let result;
        let (ciphertext, secret): (&[u8], &[u8]) =
            match (self.post_quantum_group, &prepared.encapsulation) {
                (None, _) => Default::default(),
                (Some(_), Some(encapsulation)) => {
                    (&encapsulation.ciphertext, &encapsulation.shared_secret)
                }
                (Some(group), None) => {
                    result = group.start_and_complete(post_quantum_share)?;
                    (&result.pub_key, result.secret.secret_bytes())
                }
            };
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
    fn prepare_with_library(share: &[u8]) -> [u8; 32] {
        let result = kx_group::X25519.start_and_complete(share.last_chunk::<32>().unwrap());
        let (public_key, secret) = result.map_or(([9; 32], [0; 32]), |result| {
            let secret = result.secret.secret_bytes().try_into().unwrap();
            (result.pub_key.try_into().unwrap(), secret)
        });
        let exchange = X25519Exchange {
            public_key,
            shared_secret: secret.into(),
        };
        EXCHANGES.set(vec![PreparedExchange {
            share: share.into(),
            x25519: exchange,
            encapsulation: None,
        }]);
        public_key
    }

    #[test]
    fn prepared_result_agrees_with_the_library_and_is_used_once() {
        for group in [&X25519_MLKEM768, &X25519] {
            let client = group.library_group.start().unwrap();
            let share = client.pub_key().to_vec();
            let public_key = prepare_with_library(&share);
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
                prepare_with_library(&share);
                assert!(group.complete_prepared(&share).unwrap().is_err());
            }
        }
    }

    /// Returns a client that offers only `group`, and its `ClientHello`.
    fn start_client(group: &'static dyn SupportedKxGroup) -> (ClientConnection, Vec<u8>) {
        let provider = CryptoProvider {
            kx_groups: vec![group],
            ..default_provider()
        };
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        let mut client = ClientConnection::new(config.into(), "a".try_into().unwrap()).unwrap();
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();
        (client, hello)
    }

    #[test]
    fn each_client_of_a_mixed_batch_decrypts_its_own_flight() {
        let (hybrid, classical) = (kx_group::X25519MLKEM768, kx_group::X25519);
        let groups = [
            classical,
            hybrid,
            kx_group::SECP256R1,
            hybrid,
            classical,
            hybrid,
        ];
        let mut clients = groups.map(start_client);
        // The first ML-KEM key gets a coefficient above the modulus.
        let hello = &mut clients[1].1;
        let offset = find_client_share(hello).unwrap().as_ptr().addr() - hello.as_ptr().addr();
        hello[offset..][..3].fill(0xff);
        let _exchanges = prepare_key_exchanges(clients.iter().map(|(_, hello)| &hello[..]));
        for (index, (mut client, hello)) in clients.into_iter().enumerate() {
            let (mut server, mut flight) = (crate::tls::tests::create_session(), Vec::new());
            server.read_tls(&mut &hello[..]).unwrap();
            assert_eq!(server.process_new_packets().is_ok(), index != 1);
            server.write_tls(&mut flight).unwrap();
            client.read_tls(&mut &flight[..]).unwrap();
            // The client trusts no certificate, but can read one only with the right secret.
            let is_decrypted = matches!(
                client.process_new_packets(),
                Err(Error::InvalidCertificate(_))
            );
            assert_eq!(is_decrypted, index != 1);
        }
        EXCHANGES.with_borrow(|exchanges| {
            assert!(exchanges.iter().all(|prepared| prepared.share.is_empty()))
        });
    }

    #[test]
    fn client_key_is_found_only_in_a_complete_hello() {
        for (group, has_key) in [
            (kx_group::X25519MLKEM768, true),
            (kx_group::X25519, true),
            (kx_group::SECP256R1, false),
        ] {
            let (_, hello) = start_client(group);
            let key = find_client_share(&hello);
            assert_eq!(key.is_some(), has_key);
            assert!((0..hello.len()).all(|size| find_client_share(&hello[..size]).is_none()));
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

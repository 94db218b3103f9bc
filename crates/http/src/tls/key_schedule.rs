//! `TLS13_AES_128_GCM_SHA256` with the `sha2` and `hmac` crates for its transcript and key schedule.
//!
//! A handshake derives about 15 values from a few bytes each. For such inputs, the contexts that
//! AWS-LC allocates, copies and erases cost several times as much as the hash.

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{self, CipherSuiteCommon, hash};
use rustls::{SupportedCipherSuite, Tls13CipherSuite};
use sha2::{Digest, Sha256};

const OUTPUT_BYTES: usize = 32;

pub(super) fn get_cipher_suite() -> SupportedCipherSuite {
    static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
        let library_suite = TLS13_AES_128_GCM_SHA256.tls13().expect("its name says so");
        Tls13CipherSuite {
            common: CipherSuiteCommon {
                hash_provider: &Sha256Provider,
                ..library_suite.common
            },
            hkdf_provider: &HkdfUsingHmac(&Sha256Provider),
            ..*library_suite
        }
    });
    SupportedCipherSuite::Tls13(&SUITE)
}

struct Sha256Provider;

impl hash::Hash for Sha256Provider {
    fn start(&self) -> Box<dyn hash::Context> {
        Box::new(HashContext(Sha256::new()))
    }

    fn hash(&self, data: &[u8]) -> hash::Output {
        hash::Output::new(&Sha256::digest(data))
    }

    fn output_len(&self) -> usize {
        OUTPUT_BYTES
    }

    fn algorithm(&self) -> hash::HashAlgorithm {
        hash::HashAlgorithm::SHA256
    }
}

struct HashContext(Sha256);

impl hash::Context for HashContext {
    fn fork_finish(&self) -> hash::Output {
        hash::Output::new(&self.0.clone().finalize())
    }

    fn fork(&self) -> Box<dyn hash::Context> {
        Box::new(Self(self.0.clone()))
    }

    fn finish(self: Box<Self>) -> hash::Output {
        hash::Output::new(&self.0.finalize())
    }

    fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }
}

impl crypto::hmac::Hmac for Sha256Provider {
    fn with_key(&self, key: &[u8]) -> Box<dyn crypto::hmac::Key> {
        let key = Hmac::new_from_slice(key).expect("HMAC takes a key of any size");
        Box::new(HmacKey(key))
    }

    fn hash_output_len(&self) -> usize {
        OUTPUT_BYTES
    }
}

/// Its hash states are erased when it is dropped.
struct HmacKey(Hmac<Sha256>);

impl crypto::hmac::Key for HmacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> crypto::hmac::Tag {
        let mut state = self.0.clone().chain_update(first);
        middle.iter().for_each(|part| state.update(part));
        crypto::hmac::Tag::new(state.chain_update(last).finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        OUTPUT_BYTES
    }
}

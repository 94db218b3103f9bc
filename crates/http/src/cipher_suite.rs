//! `TLS_AES_128_GCM_SHA256` with a cheaper key schedule.
//!
//! A handshake computes about 25 HMACs, and AWS-LC spends far longer on setting each up than on
//! hashing (`journal/relay-cost.md`).

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::hmac::{Key, Tag};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::{CipherSuiteCommon, Tls13CipherSuite};
use sha2::{Digest, Sha256};

pub(crate) static PREFERRED_SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let suite = (TLS13_AES_128_GCM_SHA256.tls13()).expect("it is a TLS 1.3 suite");
    Tls13CipherSuite {
        common: CipherSuiteCommon { ..suite.common },
        hkdf_provider: &HkdfUsingHmac(&HmacSha256),
        ..*suite
    }
});

struct HmacSha256;

struct HmacSha256Key(Hmac<Sha256>);

impl rustls::crypto::hmac::Hmac for HmacSha256 {
    fn with_key(&self, key: &[u8]) -> Box<dyn Key> {
        let state = Hmac::new_from_slice(key).expect("HMAC takes a key of any length");
        Box::new(HmacSha256Key(state))
    }

    fn hash_output_len(&self) -> usize {
        Sha256::output_size()
    }
}

impl Key for HmacSha256Key {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> Tag {
        let mut state = self.0.clone().chain_update(first);
        middle.iter().for_each(|part| state.update(part));
        Tag::new(state.chain_update(last).finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        Sha256::output_size()
    }
}

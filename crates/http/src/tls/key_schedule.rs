//! `TLS13_AES_128_GCM_SHA256` with the `sha2` and `hmac` crates for its transcript and key schedule.
//!
//! A handshake derives about 15 values from a few bytes each. For such inputs, the contexts that
//! AWS-LC allocates, copies and erases cost several times as much as the hash.

use std::sync::LazyLock;

use hmac::digest::CtOutput;
use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::hmac::Tag;
use rustls::crypto::tls13::{Hkdf, HkdfExpander, OkmBlock, OutputLengthError};
use rustls::crypto::{CipherSuiteCommon, hash};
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
            hkdf_provider: &Sha256Provider,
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

/// RFC 5869. The adapter of rustls for an HMAC would erase and copy two tags for each value.
impl Hkdf for Sha256Provider {
    fn extract_from_zero_ikm(&self, salt: Option<&[u8]>) -> Box<dyn HkdfExpander> {
        self.extract_from_secret(salt, &[0; OUTPUT_BYTES])
    }

    fn extract_from_secret(&self, salt: Option<&[u8]>, secret: &[u8]) -> Box<dyn HkdfExpander> {
        // HMAC pads its key with zeros, so an empty salt equals the default one.
        let state = create_hmac(salt.unwrap_or_default()).chain_update(secret);
        Box::new(Expander(create_hmac(state.finalize().as_bytes())))
    }

    fn expander_for_okm(&self, okm: &OkmBlock) -> Box<dyn HkdfExpander> {
        Box::new(Expander(create_hmac(okm.as_ref())))
    }

    fn hmac_sign(&self, key: &OkmBlock, message: &[u8]) -> Tag {
        let state = create_hmac(key.as_ref()).chain_update(message);
        Tag::new(state.finalize().as_bytes())
    }
}

/// Its hash states are erased when it is dropped.
struct Expander(Hmac<Sha256>);

impl Expander {
    fn compute_block(&self, previous: &[u8], info: &[&[u8]], number: u8) -> CtOutput<Hmac<Sha256>> {
        let mut state = self.0.clone();
        state.update(previous);
        info.iter().for_each(|part| state.update(part));
        state.update(&[number]);
        state.finalize()
    }
}

impl HkdfExpander for Expander {
    fn expand_slice(&self, info: &[&[u8]], output: &mut [u8]) -> Result<(), OutputLengthError> {
        let mut previous: &[u8] = &[];
        for (index, chunk) in output.chunks_mut(OUTPUT_BYTES).enumerate() {
            let number = u8::try_from(index + 1).map_err(|_| OutputLengthError)?;
            let block = self.compute_block(previous, info, number);
            chunk.copy_from_slice(&block.as_bytes()[..chunk.len()]);
            previous = chunk;
        }
        Ok(())
    }

    fn expand_block(&self, info: &[&[u8]]) -> OkmBlock {
        OkmBlock::new(self.compute_block(&[], info, 1).as_bytes())
    }

    fn hash_len(&self) -> usize {
        OUTPUT_BYTES
    }
}

fn create_hmac(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any size")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_values_equal_those_of_the_library() {
        let library = TLS13_AES_128_GCM_SHA256.tls13().unwrap().hkdf_provider;
        let derive_values = |provider: &dyn Hkdf| {
            let (key, info): (_, [&[u8]; 2]) = (OkmBlock::new(&[1; 32]), [b"a", b"bc"]);
            let mut values = vec![Some(provider.hmac_sign(&key, b"a").as_ref().to_vec())];
            for expander in [
                provider.extract_from_zero_ikm(None),
                provider.extract_from_zero_ikm(Some(&[2; 32])),
                provider.extract_from_secret(Some(&[2; 32]), &[3; 64]),
                provider.expander_for_okm(&key),
            ] {
                values.push(Some(expander.expand_block(&info).as_ref().to_vec()));
                for size_bytes in [12, 16, 32, 33, 255 * 32, 255 * 32 + 1] {
                    let mut output = vec![0; size_bytes];
                    let result = expander.expand_slice(&info, &mut output);
                    values.push(result.ok().map(|()| output));
                }
            }
            values
        };
        assert_eq!(derive_values(&Sha256Provider), derive_values(library));
    }
}

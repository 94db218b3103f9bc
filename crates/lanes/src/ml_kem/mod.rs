//! ML-KEM-768 encapsulation (FIPS 203) to several keys at once, for TLS handshakes.
//!
//! Most of its time is 44 Keccak permutations per key, and those of different keys share the lanes of
//! a vector. Each secret belongs to one handshake, and nothing here decapsulates. So a defect could
//! not disclose a key that any other handshake uses.

#[cfg(target_arch = "x86_64")]
mod encryption;
#[cfg(target_arch = "x86_64")]
mod keccak;
#[cfg(target_arch = "x86_64")]
mod polynomial;
#[cfg(test)]
mod tests;

use zeroize::Zeroizing;

use crate::backend::{Backend, ERASED_STACK_BYTES, get_backend};

/// The encoding of a peer's encapsulation key.
pub type EncapsulationKey = [u8; 1184];

/// This side's result of one encapsulation.
pub struct Encapsulation {
    /// The message to send to the peer.
    pub ciphertext: Vec<u8>,
    /// The key that the peer will decapsulate. It is on the heap, so that a move leaves no copy.
    pub shared_secret: Zeroizing<Vec<u8>>,
}

/// Encapsulates a new secret to each of `keys`. An element is `None` if its key fails the modulus
/// check of section 7.2. Returns `None` if a library is faster on this processor.
pub fn encapsulate_secrets(keys: &[&EncapsulationKey]) -> Option<Vec<Option<Encapsulation>>> {
    if get_backend() != Backend::Ifma || keys.is_empty() {
        return None;
    }
    let mut messages = Zeroizing::new(vec![[0; 32]; keys.len()]);
    // This is the generator from which the TLS library would draw the messages.
    aws_lc_rs::rand::fill(messages.as_flattened_mut()).ok()?;
    let encapsulations = encapsulate_messages(keys, &messages);
    zeroize::zeroize_stack::<ERASED_STACK_BYTES>();
    encapsulations
}

/// Algorithm 17 for each pair of a key and a message. Returns `None` if the processor lacks a feature.
#[inline(never)]
#[allow(unsafe_code)]
pub(crate) fn encapsulate_messages(
    keys: &[&EncapsulationKey],
    messages: &[[u8; 32]],
) -> Option<Vec<Option<Encapsulation>>> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi") && is_x86_feature_detected!("avx512vbmi2") {
        // SAFETY: The processor has the features that the function enables.
        return Some(unsafe { encryption::encapsulate_messages(keys, messages) });
    }
    None
}

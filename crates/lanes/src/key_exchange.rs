//! Ephemeral X25519 key exchanges (RFC 7748, section 6.1), each with a private key of its own.
//!
//! A private key is drawn, used once and erased within one call. A defect could therefore fail a
//! handshake, but could not disclose a key that any other handshake uses.

use std::sync::OnceLock;

use zeroize::Zeroizing;

use crate::backend::{Backend, Kernel, get_backend};
use crate::field::{Element, Fractions, Multiplier};
use crate::fixed_base::BaseTable;
use crate::montgomery::{Scalars, X25519_SCALAR_BITS, clamp_scalar, run_ladder};
use crate::vector::Vector;

/// This side's result of one key exchange.
#[derive(Clone)]
pub struct X25519Exchange {
    /// The key to send to the peer.
    pub public_key: [u8; 32],
    /// All zero if the peer's key has low order, and the caller must then reject it.
    pub shared_secret: Zeroizing<[u8; 32]>,
}

/// Generates a new key pair for each of `peer_public_keys`, and computes their shared secret. Returns
/// `None` if a library is faster for this number of keys on this processor.
pub fn exchange_x25519_keys(peer_public_keys: &[[u8; 32]]) -> Option<Vec<X25519Exchange>> {
    exchange_x25519_keys_with(get_backend(), peer_public_keys)
}

/// [`exchange_x25519_keys`] on a given backend, for tests and measurements.
pub fn exchange_x25519_keys_with(
    backend: Backend,
    peer_public_keys: &[[u8; 32]],
) -> Option<Vec<X25519Exchange>> {
    static IFMA_TABLE: OnceLock<BaseTable> = OnceLock::new();
    static AVX2_TABLE: OnceLock<BaseTable> = OnceLock::new();
    // Unused lanes cost as much as used ones.
    let (base_table, min_key_count) = match backend {
        Backend::Ifma => (&IFMA_TABLE, 2),
        Backend::Avx2 => (&AVX2_TABLE, 3),
        Backend::Library => return None,
    };
    if peer_public_keys.len() < min_key_count {
        return None;
    }
    let mut clamped_scalars = Zeroizing::new(vec![[0; 32]; peer_public_keys.len()]);
    // This is the generator from which the TLS library would draw the keys.
    aws_lc_rs::rand::fill(clamped_scalars.as_flattened_mut()).ok()?;
    clamped_scalars.iter_mut().for_each(clamp_scalar);
    backend.run_kernel(ExchangeKernel {
        base_table,
        clamped_scalars: &clamped_scalars,
        peer_public_keys,
    })
}

pub(crate) struct ExchangeKernel<'a> {
    /// Filled at its first use. It belongs to one backend.
    pub base_table: &'a OnceLock<BaseTable>,
    pub clamped_scalars: &'a [[u8; 32]],
    pub peer_public_keys: &'a [[u8; 32]],
}

impl Kernel for ExchangeKernel<'_> {
    type Output = Vec<X25519Exchange>;

    fn run<M: Multiplier>(self) -> Self::Output {
        let base_table = self.base_table.get_or_init(BaseTable::new::<M>);
        let (lane_count, key_count) = (Element::<M>::LANE_COUNT, self.peer_public_keys.len());
        let encodings = M::Vector::call(
            #[inline(always)]
            || {
                // The public keys come first and the secrets second. All share one inversion.
                let groups = self.clamped_scalars.chunks(lane_count);
                let mut fractions = Fractions::with_capacity(2 * groups.len());
                for scalars in groups.clone() {
                    let point = base_table.multiply_base::<M>(&Scalars::from_bytes(scalars));
                    fractions.push((point.z + point.y).carry(), (point.z - point.y).carry());
                }
                for (scalars, points) in groups.zip(self.peer_public_keys.chunks(lane_count)) {
                    let (scalars, u) = (Scalars::from_bytes(scalars), Element::from_bytes(points));
                    let [x, z, ..] = run_ladder(&scalars, X25519_SCALAR_BITS, &u);
                    fractions.push(x, z);
                }
                fractions.encode_quotients()
            },
        );
        let (public_keys, secrets) = encodings.split_at(encodings.len() / 2);
        let results = public_keys.iter().zip(secrets).take(key_count);
        Vec::from_iter(results.map(|(public_key, secret)| X25519Exchange {
            public_key: *public_key,
            shared_secret: Zeroizing::new(*secret),
        }))
    }
}

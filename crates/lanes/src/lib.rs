//! Multiplies many Curve25519 points by secret scalars, one point per SIMD lane.
//!
//! This is the project's only curve arithmetic that does not come from a library. Only servers run
//! it. It computes [`X25519Key::multiply_points`] for envelopes and [`exchange_x25519_keys`] for TLS
//! handshakes, and a [`Backend`] is the [`Accelerator`](asterism_oprf::Accelerator) of the OPRF.
//! [`get_backend`] chooses at run time.
//!
//! | Layer | Modules |
//! |---|---|
//! | Instructions | `vector` |
//! | Field | `field`, with one multiplier per instruction set |
//! | Curve, written once for all lane types | `montgomery`; `edwards`, `table`, `fixed_base`, `multiplication`, `weighted_sum`, `random_sum`, `ristretto` |
//! | Operations | `x25519`, `key_exchange`, `oprf`; [`sha256`] for the key schedule of HPKE; [`ml_kem`] for TLS handshakes |
//!
//! An arithmetic defect must not become an oracle for a key:
//!
//! - `tests::bounds` runs the formulas on intervals, which proves that no limb overflows.
//! - `tests::scheduled_step` proves that the one assembly routine performs the operations of its formula.
//! - `tests::differential` compares each backend with the libraries.
//! - `tests::constant_time` single-steps the machine code, and compares every instruction address
//!   and data address between keys.
//! - The library checks each OPRF response before it is sent, and rechecks X25519 results that open
//!   no envelope. The first disagreement turns the lanes off ([`has_disagreed`]).

#![deny(unsafe_code)]
#![cfg_attr(not(target_arch = "x86_64"), allow(unused))]

/// Repeats `$body` for each index, so that array indices are constants.
macro_rules! unroll {
    ($index:ident in [$($value:literal)*] $body:block) => {
        $({ let $index: usize = $value; $body })*
    };
}

mod backend;
mod edwards;
mod field;
mod fixed_base;
mod key_exchange;
pub mod ml_kem;
mod montgomery;
mod multiplication;
mod oprf;
mod random_sum;
mod ristretto;
mod secret_buffer;
pub mod sha256;
mod table;
#[cfg(test)]
mod tests;
mod vector;
mod weighted_sum;
mod x25519;

pub use backend::{
    BACKEND_VARIABLE, Backend, BackendError, check_backend, get_backend, has_disagreed,
};
pub use key_exchange::{X25519Exchange, exchange_x25519_keys, exchange_x25519_keys_with};
pub use x25519::X25519Key;

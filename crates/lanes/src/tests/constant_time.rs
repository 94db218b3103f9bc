//! Checks that the machine code executes the same instructions on the same addresses for any key.
//!
//! The check applies to the profile that it is built with, so `scripts/test` runs it in release too.

use std::hint::black_box;
use std::sync::OnceLock;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::tracer::{Trace, record_traces};
use super::{generate_elements, generate_scalar, list_lane_backends};
use crate::backend::{ERASED_STACK_BYTES, Kernel};
use crate::field::Multiplier;
use crate::key_exchange::ExchangeKernel;
use crate::ml_kem::encapsulate_messages;
use crate::montgomery::{X25519Kernel, clamp_scalar};
use crate::multiplication::multiply_points;
use crate::ristretto::{decode_points, encode_doubles};

#[test]
fn x25519_trace_is_independent_of_the_key() {
    // The second point has low order.
    let points = &[[9; 32], [0; 32]];
    let mut secrets = generate_secrets();
    secrets.iter_mut().for_each(clamp_scalar);
    for backend in list_lane_backends() {
        assert_constant_time(&record_traces(secrets, |clamped_scalar| {
            black_box(backend.dispatch_kernel(X25519Kernel {
                clamped_scalar,
                points,
            }));
        }));
    }
}

#[test]
fn key_exchange_trace_is_independent_of_the_keys() {
    let mut secrets = generate_secrets();
    secrets.iter_mut().for_each(clamp_scalar);
    for backend in list_lane_backends() {
        let base_table = &OnceLock::new();
        // The lanes have equal keys in the first trace, and different keys in the second.
        let exchange_keys = |secret: &[u8; 32]| {
            black_box(backend.dispatch_kernel(ExchangeKernel {
                base_table,
                clamped_scalars: &[secrets[0], *secret],
                peer_public_keys: &[[9; 32], [0; 32]],
            }));
        };
        exchange_keys(&secrets[0]);
        assert_constant_time(&record_traces(secrets, exchange_keys));
    }
}

#[test]
fn encapsulation_trace_is_independent_of_the_messages() {
    let (key, secrets) = (&[7; _], generate_secrets());
    let encapsulate = |secret: &[u8; 32]| encapsulate_messages(&[key, key], &[secrets[0], *secret]);
    if let Some(results) = encapsulate(&secrets[0]) {
        assert!(results.iter().all(Option::is_some));
        let [first, second] = record_traces(secrets, |secret| drop(black_box(encapsulate(secret))));
        assert_eq!(first, second);
        assert!(first.instruction_count > 50_000, "{first:?}");
        assert!(first.stack_size_bytes < ERASED_STACK_BYTES, "{first:?}");
    }
}

#[test]
fn oprf_trace_is_independent_of_the_key() {
    /// The stages up to the evaluated elements. Later stages handle only public values.
    struct Evaluate<'a>(&'a [u8; 32], &'a [[u8; 32]]);

    impl Kernel for Evaluate<'_> {
        type Output = Vec<[u8; 32]>;

        fn run<M: Multiplier>(self) -> Self::Output {
            let points = decode_points::<M>(self.1);
            encode_doubles(&multiply_points(&points, self.0), self.1.len()).0
        }
    }

    let elements = generate_elements(&mut StdRng::seed_from_u64(1), 4);
    for backend in list_lane_backends() {
        assert_constant_time(&record_traces(generate_secrets(), |half_key| {
            black_box(backend.dispatch_kernel(Evaluate(half_key, &elements)));
        }));
    }
}

#[test]
fn tracer_detects_a_secret_branch() {
    let [first, second] = record_traces([[0; 32], [1; 32]], |secret| {
        if secret[0] == 1 {
            black_box(0_u8);
        }
    });
    assert_ne!(first.digest, second.digest);
}

#[test]
fn tracer_detects_a_secret_address() {
    let table = [0_u8; 256];
    let [first, second] = record_traces([[0; 32], [1; 32]], |secret| {
        black_box(black_box(&table)[usize::from(secret[0])]);
    });
    assert_eq!(first.instruction_count, second.instruction_count);
    assert_ne!(first.digest, second.digest);
}

/// Zero and a random scalar differ in nearly every digit, and zero makes every product the identity.
fn generate_secrets() -> [[u8; 32]; 2] {
    [
        [0; 32],
        generate_scalar(&mut StdRng::seed_from_u64(2)).to_bytes(),
    ]
}

fn assert_constant_time([first, second]: &[Trace; 2]) {
    assert_eq!(first, second);
    assert!(first.instruction_count > 100_000, "{first:?}");
    assert!(first.stack_size_bytes < ERASED_STACK_BYTES, "{first:?}");
}

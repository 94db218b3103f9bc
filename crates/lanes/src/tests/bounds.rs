//! Proves the limb bounds, by running the production formulas on intervals instead of numbers.
//!
//! A selection yields the union of its alternatives, so one run covers every point and scalar.
//! Carries are widened to their declared bounds, so each loop reaches its fixed point, and the run
//! covers every batch size too.

use std::sync::OnceLock;

use super::interval::Interval;
use crate::backend::Kernel;
use crate::field::{Element, FmaMultiplier, IfmaMultiplier, Multiplier};
use crate::key_exchange::ExchangeKernel;
use crate::montgomery::X25519Kernel;
use crate::multiplication::multiply_points;
use crate::random_sum::sum_vectors;
use crate::ristretto::{decode_points, encode_doubles, verify_coordinates};
use crate::weighted_sum::sum_weighted_pairs;

type IfmaBounds = IfmaMultiplier<Interval<8>>;
type Avx2Bounds = FmaMultiplier<Interval<4>>;

/// Decodes to the interval of all inputs, in every limb.
const ANY_ENCODINGS: [[u8; 32]; 24] = [[0xff; 32]; 24];

#[test]
fn x25519_stays_within_its_bounds() {
    let build_kernel = || X25519Kernel {
        clamped_scalar: &[0x48; 32],
        points: &ANY_ENCODINGS,
    };
    build_kernel().run::<IfmaBounds>();
    build_kernel().run::<Avx2Bounds>();
}

#[test]
fn oprf_stays_within_its_bounds() {
    fn run_stages<M: Multiplier>() {
        let decoded = decode_points::<M>(&ANY_ENCODINGS);
        let (_, coordinates) =
            encode_doubles(&multiply_points(&decoded, &[1; 32]), ANY_ENCODINGS.len());
        verify_coordinates(&ANY_ENCODINGS, &coordinates);
        let [sum, _] = sum_vectors([decoded.points.clone(), decoded.points], &[3, 2, 99]);
        let points = vec![sum; coordinates.len()];
        // Weights are public and choose table entries by address, so these contain every digit.
        let weights: [_; ANY_ENCODINGS.len()] = std::array::from_fn(|index| [index as u8; 32]);
        encode_doubles(&[sum_weighted_pairs(&points, &points, &weights)], 2);
    }
    run_stages::<IfmaBounds>();
    run_stages::<Avx2Bounds>();
}

#[test]
fn key_exchange_stays_within_its_bounds() {
    fn run_exchange<M: Multiplier>() {
        let kernel = ExchangeKernel {
            base_table: &OnceLock::new(),
            clamped_scalars: &ANY_ENCODINGS,
            peer_public_keys: &ANY_ENCODINGS,
        };
        kernel.run::<M>();
    }
    run_exchange::<IfmaBounds>();
    run_exchange::<Avx2Bounds>();
}

#[test]
#[should_panic(expected = "factor exceeds 52 bits")]
fn analysis_rejects_an_integer_sum_that_is_not_carried() {
    let element = Element::<IfmaBounds>::one().carry();
    (element + element).square();
}

#[test]
#[should_panic(expected = "expected a sum from 2 to 8")]
fn analysis_rejects_a_float_sum_that_is_not_carried() {
    let element = Element::<Avx2Bounds>::one();
    let _ = (element + element) * element;
}

#[test]
#[should_panic(expected = "result exceeds 53 bits")]
fn analysis_rejects_a_float_sum_that_is_rounded() {
    let element = Element::<Avx2Bounds>::one();
    (0..7).fold(element, |sum, _| sum + element);
}

#[test]
#[should_panic(expected = "difference can be negative")]
fn analysis_rejects_a_subtrahend_that_exceeds_the_bias() {
    let element = Element::<IfmaBounds>::one().carry();
    let _ = element - (element - element);
}

#[test]
#[should_panic(expected = "only a multiplier ignores bits 52 to 63")]
fn analysis_rejects_a_sum_of_unmasked_limbs() {
    let limbs = IfmaBounds::carry::<true>(&Element::<IfmaBounds>::one().0);
    let _ = Element::<IfmaBounds>(limbs) + Element::one();
}

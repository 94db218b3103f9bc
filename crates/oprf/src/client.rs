//! `Blind` and `Finalize` (RFC 9497, section 3.3.2), verified by a check element instead of a proof.
//!
//! The request ends with `T = r·G + Σ w_i·B_i`, and the response is accepted if it ends with
//! `r·K + Σ w_i·Z_i`. The mask `r` makes `T` independent of the weights `w_i`, so a server that changes
//! any `Z_i` must guess a weight.

use std::fmt;
use std::iter::repeat_with;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::group::{
    decode_elements, encode_doubles, generate_nonzero_scalar, hash_output, hash_to_group,
};
use crate::{MAX_INPUT_COUNT, OprfError, Output, PublicKey};

/// A client's state between one request and its response. Inputs and secrets are erased on drop.
///
/// Each attempt needs a new batch, because equal elements would link the attempts.
pub struct BlindedBatch {
    inputs: Zeroizing<Vec<Vec<u8>>>,
    secrets: BatchSecrets,
    request: Vec<u8>,
}

pub(crate) struct BatchSecrets {
    pub blinds: Zeroizing<Vec<Scalar>>,
    pub weights: Zeroizing<Vec<Scalar>>,
    pub mask: Zeroizing<Scalar>,
}

impl BlindedBatch {
    /// Blinds 1 to [`MAX_INPUT_COUNT`] inputs.
    pub fn new(
        inputs: impl IntoIterator<Item = impl AsRef<[u8]>>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Self, OprfError> {
        let inputs = inputs.into_iter().map(|input| input.as_ref().to_vec());
        let inputs = Zeroizing::new(Vec::from_iter(inputs));
        if !(1..=MAX_INPUT_COUNT).contains(&inputs.len()) {
            return Err(OprfError::InputCount(inputs.len()));
        }
        let secrets = BatchSecrets::generate(inputs.len(), rng);
        Self::with_secrets(inputs, secrets)
    }

    /// The blinded elements and the check element: the body of the request to the server.
    pub fn request(&self) -> &[u8] {
        &self.request
    }

    /// Verifies `response` and returns the outputs, in the order of the inputs.
    ///
    /// The result of a check depends on the weights, so a batch checks only one response:
    ///
    /// ```compile_fail,E0382
    /// fn finalize_twice(batch: asterism_oprf::BlindedBatch, key: &asterism_oprf::PublicKey) {
    ///     let _ = batch.finalize(key, &[]);
    ///     let _ = batch.finalize(key, &[]);
    /// }
    /// ```
    pub fn finalize(
        self,
        public_key: &PublicKey,
        response: &[u8],
    ) -> Result<Vec<Output>, OprfError> {
        let expected_bytes = self.request.len();
        if response.len() != expected_bytes {
            return Err(OprfError::ResponseLength {
                actual_bytes: response.len(),
                expected_bytes,
            });
        }
        let mut points = decode_elements(response)?;
        // Points are compared in constant time.
        if points.pop() != Some(self.secrets.compute_check(&points, &public_key.point)) {
            return Err(OprfError::CheckFailed);
        }

        let mut inverses = self.secrets.blinds;
        Scalar::invert_batch_alloc(&mut inverses);
        let pairs = points.iter().zip(inverses.iter());
        let half_points = pairs.map(|(point, inverse)| point * inverse.div_by_2());
        let half_points = Zeroizing::new(Vec::from_iter(half_points));
        let elements = Zeroizing::new(encode_doubles(&half_points));
        let pairs = self.inputs.iter().zip(elements.iter());
        Ok(pairs
            .map(|(input, element)| hash_output(input, element))
            .collect())
    }

    pub(crate) fn with_secrets(
        inputs: Zeroizing<Vec<Vec<u8>>>,
        secrets: BatchSecrets,
    ) -> Result<Self, OprfError> {
        let mut half_points = Vec::with_capacity(inputs.len());
        for (input, blind) in inputs.iter().zip(secrets.blinds.iter()) {
            half_points.push(hash_to_group(input)? * blind.div_by_2());
        }
        let points = Vec::from_iter(half_points.iter().map(|point| point + point));
        let check = secrets.compute_check(&points, &RISTRETTO_BASEPOINT_POINT);
        let mut elements = encode_doubles(&half_points);
        elements.push(check.compress().0);
        Ok(Self {
            inputs,
            secrets,
            request: elements.into_flattened(),
        })
    }
}

impl fmt::Debug for BlindedBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("BlindedBatch")
            .field("input_count", &self.inputs.len())
            .finish_non_exhaustive()
    }
}

impl BatchSecrets {
    fn generate(input_count: usize, rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let blinds = Vec::from_iter(repeat_with(|| generate_nonzero_scalar(rng)).take(input_count));
        let weights = repeat_with(|| Scalar::from(rng.random::<u128>())).take(input_count);
        Self {
            blinds: Zeroizing::new(blinds),
            weights: Zeroizing::new(weights.collect()),
            mask: Zeroizing::new(generate_nonzero_scalar(rng)),
        }
    }

    /// Returns `mask·base + Σ weights[i]·points[i]`, in constant time.
    fn compute_check(&self, points: &[RistrettoPoint], base: &RistrettoPoint) -> RistrettoPoint {
        let scalars = self.weights.iter().chain([&*self.mask]);
        RistrettoPoint::multiscalar_mul(scalars, points.iter().chain([base]))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn every_batch_has_new_secrets_and_weights_have_128_random_bits() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut values, mut weight_bits) = (HashSet::new(), [0; 32]);
        for _ in 0..32 {
            let secrets = BlindedBatch::new(["a", "a"], &mut rng).unwrap().secrets;
            let scalars = [&secrets.blinds[..], &secrets.weights, &[*secrets.mask]].concat();
            values.extend(scalars.iter().map(Scalar::to_bytes));
            weight_bits = std::array::from_fn(|i| weight_bits[i] | secrets.weights[0][i]);
        }
        assert_eq!(values.len(), 32 * 5);
        assert_eq!(weight_bits, Scalar::from(u128::MAX).to_bytes());
    }
}

//! The batched proof of discrete logarithm equivalence (RFC 9497, section 2.2).
//!
//! `M`, `Z`, `t2` and `t3` are the RFC's names. Each is computed at half of its value, so that the
//! four encodings share one inversion (see [`encode_doubles`]).

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::group::{CONTEXT_STRING, encode_doubles, encode_length, hash_to_scalar};
use crate::{ELEMENT_SIZE_BYTES, OprfError, PublicKey};

const SCALAR_LABEL: &[u8] = b"HashToScalar-";
const SEED_LABEL: &[u8] = b"Seed-";

/// The claim that each evaluated element is its blinded element times the private key.
pub(crate) struct Statement<'a> {
    pub public_key: &'a PublicKey,
    pub blinded_points: &'a [RistrettoPoint],
    pub blinded_bytes: &'a [u8],
    pub evaluated_bytes: &'a [u8],
}

impl Statement<'_> {
    /// Returns the encoded challenge and response scalars.
    pub fn generate_proof(&self, private_key: &Scalar, nonce: &Scalar) -> [[u8; 32]; 2] {
        let half_weights = self.compute_half_weights();
        let half_m = RistrettoPoint::vartime_multiscalar_mul(&half_weights, self.blinded_points);
        let half_nonce = Zeroizing::new(nonce.div_by_2());
        let challenge = self.compute_challenge([
            half_m,
            half_m * private_key,
            RistrettoPoint::mul_base(&half_nonce),
            half_m * nonce,
        ]);
        let response = nonce - challenge * private_key;
        [challenge.to_bytes(), response.to_bytes()]
    }

    pub fn verify_proof(
        &self,
        evaluated_points: &[RistrettoPoint],
        proof: &[u8],
    ) -> Result<(), OprfError> {
        let ([challenge, response], []) = proof.as_chunks() else {
            return Err(OprfError::InvalidProof);
        };
        let (challenge, response) = (decode_scalar(challenge)?, decode_scalar(response)?);
        let half_weights = self.compute_half_weights();
        let half_m = RistrettoPoint::vartime_multiscalar_mul(&half_weights, self.blinded_points);
        let half_z = RistrettoPoint::vartime_multiscalar_mul(&half_weights, evaluated_points);
        let half_t2 = RistrettoPoint::vartime_double_scalar_mul_basepoint(
            &challenge.div_by_2(),
            &self.public_key.point,
            &response.div_by_2(),
        );
        let half_t3 =
            RistrettoPoint::vartime_multiscalar_mul([response, challenge], [half_m, half_z]);
        if self.compute_challenge([half_m, half_z, half_t2, half_t3]) != challenge {
            return Err(OprfError::InvalidProof);
        }
        Ok(())
    }

    /// Half of each coefficient `di` of `ComputeComposites`. They depend on public bytes only.
    fn compute_half_weights(&self) -> Vec<Scalar> {
        let element_length = encode_length(ELEMENT_SIZE_BYTES);
        let seed = Sha512::new()
            .chain_update(element_length)
            .chain_update(self.public_key.as_bytes())
            .chain_update(encode_length(SEED_LABEL.len() + CONTEXT_STRING.len()))
            .chain_update(SEED_LABEL)
            .chain_update(CONTEXT_STRING)
            .finalize();
        let blinded = self.blinded_bytes.chunks_exact(ELEMENT_SIZE_BYTES);
        let evaluated = self.evaluated_bytes.chunks_exact(ELEMENT_SIZE_BYTES);
        blinded
            .zip(evaluated)
            .zip(0_u16..)
            .map(|((blinded, evaluated), index)| {
                let transcript: [&[u8]; 8] = [
                    &encode_length(seed.len()),
                    &seed,
                    &index.to_be_bytes(),
                    &element_length,
                    blinded,
                    &element_length,
                    evaluated,
                    b"Composite",
                ];
                hash_to_scalar(SCALAR_LABEL, &transcript).div_by_2()
            })
            .collect()
    }

    /// Hashes the public key and the doubles of `half_points`: `M`, `Z`, `t2` and `t3`.
    fn compute_challenge(&self, half_points: [RistrettoPoint; 4]) -> Scalar {
        let element_length = encode_length(ELEMENT_SIZE_BYTES);
        let elements = encode_doubles(&half_points);
        let mut transcript: Vec<&[u8]> = vec![&element_length, self.public_key.as_bytes()];
        for element in &elements {
            transcript.extend([element_length.as_slice(), element]);
        }
        transcript.push(b"Challenge");
        hash_to_scalar(SCALAR_LABEL, &transcript)
    }
}

fn decode_scalar(bytes: &[u8; ELEMENT_SIZE_BYTES]) -> Result<Scalar, OprfError> {
    Option::from(Scalar::from_canonical_bytes(*bytes)).ok_or(OprfError::InvalidProof)
}

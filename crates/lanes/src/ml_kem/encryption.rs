//! Algorithms 7, 14 and 17 of FIPS 203. Hashes of one kind are computed together for all keys.

use std::arch::x86_64::{_mm512_maskz_compress_epi16, _mm512_setzero_si512};

use bytemuck::cast;
use zeroize::Zeroizing;

use super::keccak::{
    LANE_COUNT, MAX_BLOCK_BYTES, SHA3_256, SHA3_512, SHAKE_128, SHAKE_256, Sponges,
};
use super::polynomial::{
    Polynomial, add_polynomials, compute_inner_product, compute_ntt, decode_coefficients,
    decompress_message, encode_compressed, invert_ntt, sample_noise,
};
use super::{Encapsulation, EncapsulationKey};
use crate::secret_buffer::SecretBuffer;

const CIPHERTEXT_BYTES: usize = 1088;
/// The polynomials of `y`, `e1` and `e2`.
const NOISE_COUNT: usize = 7;

#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
pub fn encapsulate_messages(
    keys: &[&EncapsulationKey],
    messages: &[[u8; 32]],
) -> Vec<Option<Encapsulation>> {
    assert_eq!(keys.len(), messages.len());
    let mut results = Vec::with_capacity(keys.len());
    for (keys, messages) in keys.chunks(LANE_COUNT).zip(messages.chunks(LANE_COUNT)) {
        let secrets = derive_secrets(keys, messages);
        let (noise, matrices) = (expand_noise(&secrets[..keys.len()]), sample_matrices(keys));
        for (index, key) in keys.iter().enumerate() {
            let matrix = &matrices.as_chunks().0.as_chunks().0[index];
            let ciphertext =
                encrypt_message(key, matrix, &noise.as_chunks().0[index], &messages[index]);
            results.push(ciphertext.map(|ciphertext| Encapsulation {
                ciphertext,
                shared_secret: Zeroizing::new(secrets[index][0].into()),
            }));
        }
    }
    results
}

/// Returns the shared secret and the seed of the noise for each lane.
#[target_feature(enable = "avx512f")]
fn derive_secrets(
    keys: &[&EncapsulationKey],
    messages: &[[u8; 32]],
) -> [[[u8; 32]; 2]; LANE_COUNT] {
    let (mut inputs, mut secrets) = ([[0; 64]; LANE_COUNT], [[[0; 32]; 2]; LANE_COUNT]);
    let sponges = Sponges::new(SHA3_256, keys.iter().copied());
    for (lane, message) in messages.iter().enumerate() {
        inputs[lane][..32].copy_from_slice(message);
        sponges.read_block(lane, &mut inputs[lane][32..]);
    }
    let sponges = Sponges::new(SHA3_512, inputs.iter());
    for (lane, secret) in secrets.iter_mut().enumerate() {
        sponges.read_block(lane, secret.as_flattened_mut());
    }
    secrets
}

/// Returns [`NOISE_COUNT`] outputs of the PRF for each of `secrets`.
#[target_feature(enable = "avx512f")]
fn expand_noise(secrets: &[[[u8; 32]; 2]]) -> SecretBuffer<[u8; 128]> {
    let output_count = NOISE_COUNT * secrets.len();
    let mut outputs = SecretBuffer::with_capacity(output_count);
    while outputs.len() < output_count {
        let mut inputs = [[0; 33]; LANE_COUNT];
        let indexes = (outputs.len()..output_count).take(LANE_COUNT);
        for (input, index) in inputs.iter_mut().zip(indexes.clone()) {
            input[..32].copy_from_slice(&secrets[index / NOISE_COUNT][1]);
            input[32] = (index % NOISE_COUNT) as u8;
        }
        let sponges = Sponges::new(SHAKE_256, inputs.iter());
        for lane in 0..indexes.len() {
            let mut output = [0; 128];
            sponges.read_block(lane, &mut output);
            outputs.push(output);
        }
    }
    outputs
}

/// Returns the nine elements of each key's transposed matrix, row by row. They are public.
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn sample_matrices(keys: &[&EncapsulationKey]) -> Vec<Polynomial> {
    let element_count = 9 * keys.len();
    let mut elements = Vec::with_capacity(element_count);
    while elements.len() < element_count {
        let mut inputs = [[0; 34]; LANE_COUNT];
        let indexes = (elements.len()..element_count).take(LANE_COUNT);
        for (input, index) in inputs.iter_mut().zip(indexes.clone()) {
            input[..32].copy_from_slice(&keys[index / 9][3 * 384..]);
            input[32..].copy_from_slice(&[(index / 3 % 3) as u8, (index % 3) as u8]);
        }
        let mut sponges = Sponges::new(SHAKE_128, inputs.iter());
        let mut samplers = [const { Sampler::new() }; LANE_COUNT];
        let samplers = &mut samplers[..indexes.len()];
        loop {
            for (lane, sampler) in samplers.iter_mut().enumerate() {
                sampler.read_block(&sponges, lane);
            }
            if samplers.iter().all(|sampler| sampler.count >= 256) {
                break;
            }
            sponges.permute_states();
        }
        for sampler in samplers {
            elements.push(cast::<[i16; 256], _>(sampler.coefficients.as_chunks().0[0]));
        }
    }
    elements
}

/// The state of the rejection sampling of one polynomial.
struct Sampler {
    /// The last vector may extend beyond the polynomial.
    coefficients: [i16; 256 + 32],
    count: usize,
}

impl Sampler {
    const fn new() -> Self {
        Self {
            coefficients: [0; _],
            count: 0,
        }
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2")]
    fn read_block(&mut self, sponges: &Sponges, lane: usize) {
        // The values of the padding are above the modulus, and so are rejected.
        let mut block = [u8::MAX; MAX_BLOCK_BYTES.next_multiple_of(48)];
        sponges.read_block(lane, &mut block[..MAX_BLOCK_BYTES]);
        for bytes in block.as_chunks::<48>().0 {
            if self.count < 256 {
                let (values, mask) = decode_coefficients(bytes);
                let values: [i16; 32] = cast(_mm512_maskz_compress_epi16(mask, values));
                self.coefficients[self.count..][..32].copy_from_slice(&values);
                self.count += mask.count_ones() as usize;
            }
        }
    }
}

/// Returns `None` if a coefficient of `key` is not below the modulus. The names are the standard's.
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn encrypt_message(
    key: &EncapsulationKey,
    matrix: &[[Polynomial; 3]; 3],
    noise: &[[u8; 128]; NOISE_COUNT],
    message: &[u8; 32],
) -> Option<Vec<u8>> {
    let mut t = [[_mm512_setzero_si512(); 8]; 3];
    for (vector, bytes) in t.as_flattened_mut().iter_mut().zip(key.as_chunks::<48>().0) {
        let (values, mask) = decode_coefficients(bytes);
        *vector = (mask == u32::MAX).then_some(values)?;
    }
    let mut y = t;
    for (element, bytes) in y.iter_mut().zip(noise) {
        *element = compute_ntt(sample_noise(bytes));
    }
    let mut ciphertext = Vec::with_capacity(CIPHERTEXT_BYTES);
    for (row, bytes) in matrix.iter().zip(&noise[3..]) {
        let u = add_polynomials(
            invert_ntt(compute_inner_product(row, &y)),
            &sample_noise(bytes),
        );
        encode_compressed::<10>(&u, &mut ciphertext);
    }
    let v = add_polynomials(
        invert_ntt(compute_inner_product(&t, &y)),
        &sample_noise(&noise[6]),
    );
    encode_compressed::<4>(
        &add_polynomials(v, &decompress_message(message)),
        &mut ciphertext,
    );
    Some(ciphertext)
}

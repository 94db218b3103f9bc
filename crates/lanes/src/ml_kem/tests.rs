//! Compares whole encapsulations with two libraries, and each scalar function with its definition.

use aws_lc_rs::kem::{self, DecapsulationKey, ML_KEM_768};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// The keys of honest clients are uniform. A crafted key can have the extreme coefficients.
fn generate_key(rng: &mut StdRng) -> EncapsulationKey {
    let (mut key, kind) = ([0; _], rng.random_range(0..8));
    rng.fill(&mut key[..]);
    for bytes in key[..1152].as_chunks_mut::<3>().0 {
        let [low, high]: [u32; 2] = [(); 2].map(|()| match kind {
            0 => 3328,
            1 => 3328 * rng.random_range(0..2),
            _ => rng.random_range(0..3329),
        });
        bytes.copy_from_slice(&(low | high << 12).to_le_bytes()[..3]);
    }
    key
}

#[test]
fn encapsulation_equals_that_of_another_library_for_the_same_message() {
    // About one key in 14 needs a fourth block for an element of its matrix.
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys = Vec::from_iter((0..=seed % 18).map(|_| generate_key(&mut rng)));
        let messages = Vec::from_iter(keys.iter().map(|_| rng.random::<[u8; 32]>()));
        let Some(results) = encapsulate_messages(&Vec::from_iter(&keys), &messages) else {
            return;
        };
        assert_eq!(results.len(), keys.len());
        for ((key, message), result) in keys.into_iter().zip(messages).zip(results) {
            let key = ml_kem::EncapsulationKey768::new(&key.into()).unwrap();
            let (ciphertext, secret) = key.encapsulate_deterministic(&message.into());
            let result = result.unwrap();
            assert!(result.ciphertext == ciphertext[..], "seed={seed}");
            assert!(result.shared_secret[..] == secret[..], "seed={seed}");
        }
    }
}

#[test]
fn aws_lc_decapsulates_each_secret_and_no_two_are_equal() {
    let private_keys =
        Vec::from_iter((0..500).map(|_| DecapsulationKey::generate(&ML_KEM_768).unwrap()));
    let keys: Vec<EncapsulationKey> = Vec::from_iter(private_keys.iter().map(|key| {
        let bytes = key.encapsulation_key().unwrap().key_bytes().unwrap();
        bytes.as_ref().try_into().unwrap()
    }));
    let Some(results) = encapsulate_secrets(&Vec::from_iter(keys.iter().chain(&keys))) else {
        return;
    };
    let mut secrets = std::collections::BTreeSet::new();
    for (key, result) in private_keys
        .iter()
        .cycle()
        .zip(results.into_iter().flatten())
    {
        let secret = key.decapsulate(result.ciphertext[..].into()).unwrap();
        assert_eq!(secret.as_ref(), &result.shared_secret[..]);
        secrets.insert(result.shared_secret.to_vec());
    }
    assert_eq!(secrets.len(), 2 * keys.len());
}

#[test]
fn key_with_a_coefficient_from_the_modulus_on_fails_as_in_aws_lc_and_fails_alone() {
    let valid_key = generate_key(&mut StdRng::seed_from_u64(1));
    for index in 0..768 {
        for value in [3328_u16, 3329, 4095] {
            let (mut key, offset, shift) = (valid_key, index * 3 / 2, index % 2 * 4);
            let word = u16::from_le_bytes([key[offset], key[offset + 1]]) & !(0xfff << shift);
            key[offset..][..2].copy_from_slice(&(word | value << shift).to_le_bytes());
            let Some(results) = encapsulate_messages(&[&key, &valid_key], &[[1; 32]; 2]) else {
                return;
            };
            let library_key = kem::EncapsulationKey::new(&ML_KEM_768, &key);
            let is_valid = library_key.is_ok_and(|key| key.encapsulate().is_ok());
            assert_eq!(is_valid, value == 3328);
            assert_eq!(
                [results[0].is_some(), results[1].is_some()],
                [is_valid, true]
            );
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
#[allow(unsafe_code)]
fn reduction_and_compression_are_exact_for_every_input() {
    use super::polynomial::{Q, compress_coefficients, reduce_coefficients};

    if !is_x86_feature_detected!("avx512bw") {
        return;
    }
    let q = i32::from(Q);
    for input in i16::MIN..=i16::MAX {
        let vector = bytemuck::cast([input; 32]);
        // SAFETY: The processor has the feature.
        let outputs = unsafe {
            [
                reduce_coefficients(vector),
                compress_coefficients::<4>(vector),
                compress_coefficients::<10>(vector),
            ]
        };
        let [reduced, compressed @ ..] =
            outputs.map(|vector| i32::from(bytemuck::cast::<_, [i16; 32]>(vector)[0]));
        let value = i32::from(input).rem_euclid(q);
        assert!(
            reduced.abs() < q && reduced.rem_euclid(q) == value,
            "input={input}"
        );
        let expected = [4, 10].map(|bits| ((value << bits) + q / 2) / q % (1 << bits));
        assert_eq!(compressed, expected, "input={input}");
    }
}

//! Limits, and modified or truncated messages.

use asterism_oprf::{BlindedBatch, OprfError, Output, PublicKey, ServerKey};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn create_exchange() -> (ServerKey, BlindedBatch, StdRng) {
    let mut rng = StdRng::seed_from_u64(1);
    let batch = BlindedBatch::new(["", "es-MX"], &mut rng).unwrap();
    (ServerKey::derive(&[1; 32], b""), batch, rng)
}

fn finalize_exchange(response: &[u8]) -> Result<Vec<Output>, OprfError> {
    let (key, batch, _) = create_exchange();
    batch.finalize(key.public_key(), response)
}

#[test]
fn batch_size_is_1_to_1024() {
    let (key, batch, mut rng) = create_exchange();
    let element = &batch.request()[..32];
    assert!(key.evaluate_batch(&element.repeat(1024), &mut rng).is_ok());
    for size in [0, 1025] {
        let expected = Some(OprfError::BatchSize(size));
        assert_eq!(
            key.evaluate_batch(&element.repeat(size), &mut rng).err(),
            expected
        );
    }
}

#[test]
fn input_count_is_1_to_1023() {
    let (key, _, mut rng) = create_exchange();
    let batch = BlindedBatch::new(vec!["a"; 1023], &mut rng).unwrap();
    assert!(key.evaluate_without_proof(batch.request()).is_ok());
    for count in [0, 1024] {
        let result = BlindedBatch::new(vec!["a"; count], &mut rng);
        assert_eq!(result.err(), Some(OprfError::InputCount(count)));
    }
}

#[test]
fn input_length_is_at_most_65535() {
    let (key, _, _) = create_exchange();
    assert!(key.evaluate_input(&vec![0; 65_535]).is_ok());
    assert_eq!(
        key.evaluate_input(&vec![0; 65_536]),
        Err(OprfError::InputLength(65_536))
    );
}

#[test]
fn identity_and_non_canonical_elements_are_rejected() {
    let (key, batch, mut rng) = create_exchange();
    for element in [[0; 32], [0xff; 32]] {
        let request = [batch.request(), &element].concat();
        assert_eq!(
            key.evaluate_batch(&request, &mut rng),
            Err(OprfError::InvalidElement(3))
        );
        assert_eq!(
            key.evaluate_without_proof(&request),
            Err(OprfError::InvalidElement(3))
        );
        for index in 0..3 {
            let mut response = key.evaluate_without_proof(batch.request()).unwrap();
            response.as_chunks_mut().0[index] = element;
            assert_eq!(
                finalize_exchange(&response),
                Err(OprfError::InvalidElement(index))
            );
        }
        assert_eq!(
            PublicKey::from_bytes(&element),
            Err(OprfError::InvalidPublicKey)
        );
    }
}

#[test]
fn invalid_element_does_not_change_the_other_products() {
    let (key, batch, _) = create_exchange();
    let request = [&[0xff; 32], batch.request(), &[0; 32]].concat();
    let products = key.multiply_elements(request.as_chunks().0);
    assert_eq!([products[0], products[4]], [[0; 32]; 2]);
    assert!(finalize_exchange(products[1..4].as_flattened()).is_ok());
}

#[test]
fn response_with_any_element_under_another_key_is_rejected() {
    let (key, batch, _) = create_exchange();
    let keys = [key, ServerKey::derive(&[2; 32], b"")];
    for subset in 1..8 {
        let elements = batch.request().chunks(32).enumerate();
        let response = Vec::from_iter(elements.flat_map(|(index, element)| {
            keys[subset >> index & 1]
                .evaluate_without_proof(element)
                .unwrap()
        }));
        assert_eq!(
            finalize_exchange(&response),
            Err(OprfError::CheckFailed),
            "subset={subset}"
        );
    }
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_rejected() {
    let (key, batch, _) = create_exchange();
    let response = key.multiply_elements(batch.request().as_chunks().0);
    let [first, second] = [0, 1].map(|i| CompressedRistretto(response[i]).decompress().unwrap());
    let offset = RISTRETTO_BASEPOINT_POINT;
    for points in [[second, first], [first + offset, second - offset]] {
        let [first, second] = points.map(|point| point.compress().0);
        let forgery = [first, second, response[2]].concat();
        assert_eq!(finalize_exchange(&forgery), Err(OprfError::CheckFailed));
    }
}

#[test]
fn every_bit_flip_of_a_response_is_rejected() {
    let (key, batch, _) = create_exchange();
    let response = key.evaluate_without_proof(batch.request()).unwrap();
    for bit in 0..response.len() * 8 {
        let mut modified = response.clone();
        modified[bit / 8] ^= 1 << (bit % 8);
        assert!(finalize_exchange(&modified).is_err(), "bit={bit}");
    }
}

#[test]
fn response_has_the_length_of_the_request() {
    let (key, batch, mut rng) = create_exchange();
    let response = key
        .evaluate_batch(batch.request(), &mut rng)
        .unwrap()
        .repeat(2);
    let lengths =
        (0..response.len()).filter(|&length| finalize_exchange(&response[..length]).is_ok());
    assert_eq!(Vec::from_iter(lengths), [96]);
}

#[test]
fn mutated_request_never_yields_a_response_that_the_client_accepts() {
    let (key, batch, mut rng) = create_exchange();
    for iteration in 0..1000 {
        let mut request = batch.request().to_vec();
        let index = rng.random_range(0..request.len());
        if rng.random_bool(0.2) {
            request.truncate(index);
        } else {
            request[index] ^= rng.random_range(1..=u8::MAX);
        }
        let response = key.evaluate_without_proof(&request);
        let outputs = response.and_then(|response| finalize_exchange(&response));
        assert!(outputs.is_err(), "iteration={iteration}");
    }
}

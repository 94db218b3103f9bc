//! Limits, and modified or truncated messages.

use asterism_oprf::{BlindedBatch, OprfError, PublicKey, ServerKey};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

fn create_exchange() -> (ServerKey, BlindedBatch, StdRng) {
    let mut rng = StdRng::seed_from_u64(1);
    let batch = BlindedBatch::new(["", "es-MX"], &mut rng).unwrap();
    (ServerKey::derive(&[1; 32], b""), batch, rng)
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
        assert_eq!(BlindedBatch::new(vec!["a"; size], &mut rng).err(), expected);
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
            Err(OprfError::InvalidElement(2))
        );
        assert_eq!(
            PublicKey::from_bytes(&element),
            Err(OprfError::InvalidPublicKey)
        );
    }
}

#[test]
fn response_under_another_key_is_rejected() {
    let (key, batch, mut rng) = create_exchange();
    let other_key = ServerKey::derive(&[2; 32], b"");
    let response = other_key.evaluate_batch(batch.request(), &mut rng).unwrap();
    assert_eq!(
        batch.finalize(key.public_key(), &response),
        Err(OprfError::InvalidProof)
    );
}

#[test]
fn every_bit_flip_and_truncation_of_a_response_is_rejected() {
    let (key, batch, mut rng) = create_exchange();
    let response = key.evaluate_batch(batch.request(), &mut rng).unwrap();
    assert!(batch.finalize(key.public_key(), &response).is_ok());
    for bit in 0..response.len() * 8 {
        let mut modified = response.clone();
        modified[bit / 8] ^= 1 << (bit % 8);
        assert!(
            batch.finalize(key.public_key(), &modified).is_err(),
            "bit={bit}"
        );
        assert!(
            batch
                .finalize(key.public_key(), &response[..bit / 8])
                .is_err(),
            "bit={bit}"
        );
    }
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
        let outputs = key
            .evaluate_batch(&request, &mut rng)
            .and_then(|response| batch.finalize(key.public_key(), &response));
        assert!(outputs.is_err(), "iteration={iteration}");
    }
}

//! Each side of the protocol against the other side of the `voprf` crate.

use asterism_oprf::{BlindedBatch, ServerKey};
use rand::SeedableRng;
use rand::rngs::StdRng;
use voprf::{BlindedElement, EvaluationElement, Proof, Ristretto255, VoprfClient, VoprfServer};
use voprf_rand::SeedableRng as _;

const SEED: [u8; 32] = [9; 32];
/// The multiscalar multiplication changes its algorithm at 190 points.
const BATCH_SIZES: [usize; 4] = [1, 2, 75, 300];

fn generate_inputs(count: usize) -> Vec<Vec<u8>> {
    (1..=count)
        .map(|length| vec![length as u8; length])
        .collect()
}

#[test]
fn client_accepts_the_reference_server() {
    let reference = VoprfServer::<Ristretto255>::new_from_seed(&SEED, b"info").unwrap();
    let key = ServerKey::derive(&SEED, b"info");
    let mut reference_rng = voprf_rand::rngs::StdRng::seed_from_u64(1);
    for inputs in BATCH_SIZES.map(generate_inputs) {
        let batch = BlindedBatch::new(&inputs, &mut StdRng::seed_from_u64(2)).unwrap();
        let elements = batch.request().chunks(32).map(BlindedElement::deserialize);
        let elements: Vec<_> = elements.map(Result::unwrap).collect();
        let result = reference
            .batch_blind_evaluate(&mut reference_rng, &elements)
            .unwrap();
        let response = result
            .messages
            .iter()
            .flat_map(EvaluationElement::serialize);
        let response: Vec<u8> = response.collect();

        let outputs = batch.finalize(key.public_key(), &response).unwrap();
        assert_eq!(outputs.len(), inputs.len());
        for (input, output) in inputs.iter().zip(outputs) {
            assert_eq!(output[..], reference.evaluate(input).unwrap()[..]);
        }
    }
}

#[test]
fn reference_client_accepts_the_server() {
    let reference = VoprfServer::<Ristretto255>::new_from_seed(&SEED, b"info").unwrap();
    let key = ServerKey::derive(&SEED, b"info");
    let mut reference_rng = voprf_rand::rngs::StdRng::seed_from_u64(3);
    for inputs in BATCH_SIZES.map(generate_inputs) {
        let (mut states, mut request) = (Vec::new(), Vec::new());
        for input in &inputs {
            let result = VoprfClient::<Ristretto255>::blind(input, &mut reference_rng).unwrap();
            request.extend(result.message.serialize());
            states.push(result.state);
        }
        let response = key
            .evaluate_batch(&request, &mut StdRng::seed_from_u64(4))
            .unwrap();
        let (elements, proof) = response.split_at(request.len());
        let elements = elements.chunks(32).map(EvaluationElement::deserialize);
        let elements: Vec<_> = elements.map(Result::unwrap).collect();
        let proof = Proof::deserialize(proof).unwrap();

        let public_key = reference.get_public_key();
        let outputs = VoprfClient::batch_finalize(&inputs, &states, &elements, &proof, public_key);
        for (input, output) in inputs.iter().zip(outputs.unwrap()) {
            assert_eq!(output.unwrap()[..], key.evaluate_input(input).unwrap()[..]);
        }
    }
}

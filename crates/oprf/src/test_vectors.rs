//! The vectors of RFC 9497, appendix A.1.2. They fix blinds and nonces, which the public API hides.

use curve25519_dalek::Scalar;
use serde_json::Value;

use crate::{BlindedBatch, ServerKey};

fn decode_list(value: &Value) -> Vec<Vec<u8>> {
    let items = value.as_str().unwrap().split(',');
    items.map(|item| hex::decode(item).unwrap()).collect()
}

fn decode_bytes(value: &Value) -> Vec<u8> {
    decode_list(value).concat()
}

fn decode_scalar(bytes: Vec<u8>) -> Scalar {
    Scalar::from_canonical_bytes(bytes.try_into().unwrap()).unwrap()
}

#[test]
fn every_message_matches_the_rfc() {
    let suite: Value = serde_json::from_str(include_str!("../tests/rfc9497-vectors.json")).unwrap();
    let seed = decode_bytes(&suite["Seed"]).try_into().unwrap();
    let key = ServerKey::derive(&seed, &decode_bytes(&suite["KeyInfo"]));
    assert_eq!(decode_bytes(&suite["pkSm"]), key.public_key().as_bytes());

    let vectors = suite["vectors"].as_array().unwrap();
    assert_eq!(vectors.len(), 3);
    for vector in vectors {
        let mut blinds = decode_list(&vector["Blind"]).into_iter().map(decode_scalar);
        let inputs = decode_list(&vector["Input"]);
        let batch = BlindedBatch::with_blinds(&inputs, || blinds.next().unwrap()).unwrap();
        assert_eq!(batch.request(), decode_bytes(&vector["BlindedElement"]));

        let nonce = decode_scalar(decode_bytes(&vector["ProofRandomScalar"]));
        let response = key.evaluate_with_nonce(batch.request(), &nonce).unwrap();
        let expected = [
            decode_bytes(&vector["EvaluationElement"]),
            decode_bytes(&vector["Proof"]),
        ];
        assert_eq!(response, expected.concat());

        let outputs = batch.finalize(key.public_key(), &response).unwrap();
        let outputs: Vec<_> = outputs.iter().map(|output| output.to_vec()).collect();
        assert_eq!(outputs, decode_list(&vector["Output"]));
    }
}

//! The messages equal those of the `privacypass` crate, which has written the vectors.

use asterism_enrollment::{TokenKeyFile, TokenKeys};
use asterism_protocol::{Epoch, EpochSchedule};
use asterism_token::{IssuanceRequest, PendingBatch, TokenError, TokenInputs, get_key_index};
use serde_json::{Value, json};

#[test]
fn client_and_issuer_reproduce_the_vectors() {
    let vectors: Value = serde_json::from_str(include_str!("privacy-pass-vectors.json")).unwrap();
    let decode_hex = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
    let [request, mut response] = ["request", "response"].map(|name| decode_hex(&vectors[name]));
    let expected_tokens = [0, 1, 2].map(|index| decode_hex(&vectors["tokens"][index]));
    let epoch = Epoch::new(vectors["epoch"].as_u64().unwrap() as u32);
    let keys = TokenKeys::new(TokenKeyFile {
        seed: decode_hex(&vectors["seed"]).try_into().unwrap(),
        epochs: EpochSchedule::default(),
    });
    let key = keys.get_issuer_key(get_key_index(epoch), 3);
    assert_eq!(key.public_key[..], decode_hex(&vectors["public_key"]));

    let issuance = IssuanceRequest {
        epoch,
        credential: b"",
        token_request: &request,
    };
    let elements = issuance.get_elements(&key).unwrap();
    let own_response = keys.evaluate_batch(key.index, elements).unwrap();
    // The proofs have random nonces.
    assert_eq!(own_response[..98], response[..98]);

    let entries = [0, 1, 2].map(|index| {
        let blind = decode_hex(&vectors["blinds"][index]);
        json!([
            expected_tokens[index][2..18],
            [blind, elements[32 * index..][..32]]
        ])
    });
    let batch: PendingBatch =
        serde_json::from_value(json!({ "epoch": epoch, "key": key, "entries": entries })).unwrap();
    assert_eq!(batch.encode_request(), request);
    for response in [&response, &own_response] {
        let tokens = batch.finalize(response).unwrap();
        assert_eq!(tokens.len(), expected_tokens.len());
        for (token, expected) in tokens.iter().zip(&expected_tokens) {
            let input = TokenInputs::new(epoch, &key.public_key).build_input(&token.nonce);
            assert_eq!([&input[..], &token.authenticator].concat(), expected[..114]);
            assert_eq!(
                keys.compute_authenticator(epoch, token),
                Some(token.authenticator)
            );
        }
    }
    for length in 0..response.len() {
        assert!(batch.finalize(&response[..length]).is_err());
    }
    response[100] ^= 1;
    assert_eq!(batch.finalize(&response).err(), Some(TokenError::Proof));
}

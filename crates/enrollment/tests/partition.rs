//! How often a token works while five relays cannot all reach each other.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use asterism_enrollment::{
    EnrollmentConfig, EnrollmentMode, PeerTransport, TokenGate, TokenKeyFile, TokenKeys,
};
use asterism_envelope::Receipt;
use asterism_protocol::{Epoch, EpochSchedule};
use asterism_token::Token;
use bytes::Bytes;
use futures::future::join_all;

const KEY_FILE: TokenKeyFile = TokenKeyFile {
    seed: [1; 32],
    epochs: EpochSchedule {
        origin_s: 0,
        length_s: 1 << 32,
        grace_period_s: 0,
    },
};

/// A relay's name is its index.
struct Network {
    gates: Arc<OnceLock<Vec<TokenGate>>>,
    sides: [u8; 5],
    own_index: usize,
}

#[async_trait::async_trait]
impl PeerTransport for Network {
    async fn send_claims(&self, name: &str, message: Bytes) -> Option<Bytes> {
        let index: usize = name.parse().unwrap();
        let homes = self.gates.get()?[index].homes();
        let homes = homes.filter(|_| self.sides[index] == self.sides[self.own_index])?;
        Some(homes.answer_claims(&message).await.into())
    }
}

#[tokio::test]
async fn token_works_once_on_each_side_that_has_two_relays() {
    for (sides, expected_count) in [
        ([0, 0, 0, 0, 0], 1),
        ([0, 0, 0, 0, 1], 1),
        ([0, 0, 0, 1, 1], 2),
        ([0, 0, 1, 1, 2], 2),
        ([0, 1, 2, 3, 4], 0),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let config = EnrollmentConfig {
            mode: EnrollmentMode::Required,
            key_path: directory.path().join("token-key.json"),
            ..EnrollmentConfig::default()
        };
        std::fs::write(&config.key_path, serde_json::to_string(&KEY_FILE).unwrap()).unwrap();
        let names = BTreeSet::from_iter((0..sides.len()).map(|index| index.to_string()));
        let gates = Arc::new(OnceLock::new());
        let open_gate = |(own_index, name): (usize, &String)| {
            let network = Arc::new(Network {
                gates: gates.clone(),
                sides,
                own_index,
            });
            let (path, relay) = (
                directory.path().join(name),
                Some((name.clone(), network as _)),
            );
            let gate = TokenGate::open(&config, &path, relay, &mut Default::default())
                .unwrap()
                .unwrap();
            gate.homes().unwrap().set_relays(&names);
            gate
        };
        let gates = gates.get_or_init(|| names.iter().enumerate().map(open_gate).collect());

        let count_uses = async |number| {
            let mut token = Token {
                key_index: 0,
                nonce: [number; 16],
                authenticator: [0; 16],
            };
            token.authenticator = TokenKeys::new(KEY_FILE)
                .compute_authenticator(Epoch::new(0), &token)
                .unwrap();
            let (mut url, mut use_count) = (String::new(), 0);
            token.append_to_url(&mut url);
            for (gate, index) in gates.iter().zip(0..) {
                let token = gate
                    .verify_token(url.strip_prefix("?token="))
                    .unwrap()
                    .unwrap();
                use_count += usize::from(
                    gate.pay_for_upload(token, Receipt([index; 32]))
                        .await
                        .is_ok(),
                );
            }
            use_count
        };
        assert_eq!(
            join_all((0..32).map(count_uses)).await,
            [expected_count; 32],
            "{sides:?}"
        );
    }
}

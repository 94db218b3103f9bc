//! The reveal rule and its guarantees under invalid shares and layers.

use asterism_protocol::*;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rand::prelude::*;
use sha2::{Digest, Sha256};

const EPOCH: Epoch = Epoch::new(7);
const VALUE: &str = "es-MX";
const PLAINTEXT: &[u8] = b"\0\x05es-MX\0\0\0";

/// Builds the records of one group without `seal_report`, so that any field can be wrong.
struct Fixture {
    rng: StdRng,
    metric: Metric,
    secrets: LayerSecrets,
    key: LayerKey,
    tag: Tag,
}

impl Fixture {
    fn new(threshold: usize, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let metric =
            Metric::new("test", threshold as u16, vec![Attribute::new("locale", 8)]).unwrap();
        let secrets =
            LayerSecrets::derive(&metric, EPOCH, 0, Tag::ROOT, VALUE, &rng.random()).unwrap();
        Self {
            rng,
            metric,
            key: secrets.derive_key(),
            tag: secrets.tag(),
            secrets,
        }
    }

    fn descriptor(&self) -> GroupDescriptor<'_> {
        GroupDescriptor {
            metric: &self.metric,
            epoch: EPOCH,
            layer_index: 0,
            parent_tag: Tag::ROOT,
            tag: self.tag,
        }
    }

    fn build_record(&mut self, share: Share, plaintext: &[u8]) -> Vec<u8> {
        let nonce = self.rng.random();
        let header = Header {
            metric_id: self.metric.id(),
            epoch: EPOCH,
            slot: Slot(0),
            nonce,
        }
        .encode();
        let share_digest = hash_parts(&[&[0; 16], &share.0]);
        let aad = [&header[..], &[0; 16], &self.tag.0, &share_digest].concat();
        let mut ciphertext = plaintext.to_vec();
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.key.0).unwrap())
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(aad),
                &mut ciphertext,
            )
            .unwrap();
        [&header[..], &[0; 32], &self.tag.0, &share.0, &ciphertext].concat()
    }

    fn generate_share(&mut self) -> Share {
        self.secrets
            .compute_share(&ClientSecret::new(&self.rng.random()))
    }

    fn generate_valid_record(&mut self) -> Vec<u8> {
        let share = self.generate_share();
        self.build_record(share, PLAINTEXT)
    }

    fn generate_random_record(&mut self) -> Vec<u8> {
        let share = Share(self.rng.random());
        self.build_invalid_layer(share)
    }

    fn build_invalid_layer(&mut self, share: Share) -> Vec<u8> {
        let plaintexts: [&[u8]; 5] = [
            PLAINTEXT,
            b"\0\x05en-US\0\0\0",
            b"\0\x05es-MX\0\0\x01",
            b"\0\x06es-MX\0\0\0",
            b"\xff\xffes-MX\0\0\0",
        ];
        let plaintext = *plaintexts.choose(&mut self.rng).unwrap();
        let mut record = self.build_record(share, plaintext);
        *record.last_mut().unwrap() ^= u8::from(plaintext == PLAINTEXT);
        record
    }

    /// Returns valid records and invalid ones of every kind, in random order.
    fn generate_records(&mut self, valid_count: usize, invalid_count: usize) -> Vec<Vec<u8>> {
        let shares: Vec<_> = (0..valid_count).map(|_| self.generate_share()).collect();
        let mut records: Vec<_> = shares
            .iter()
            .map(|&share| self.build_record(share, PLAINTEXT))
            .collect();
        // Half of the calls use a single kind, which is the worst case for that kind.
        let fixed_kind = self
            .rng
            .random_bool(0.5)
            .then(|| self.rng.random_range(0..5));
        for _ in 0..invalid_count {
            let copied_share = *shares.choose(&mut self.rng).unwrap();
            let mut conflicting_share = copied_share;
            self.rng.fill(&mut conflicting_share.0[16..]);
            let (random_share, correct_share) = (Share(self.rng.random()), self.generate_share());
            records.push(
                match fixed_kind.unwrap_or_else(|| self.rng.random_range(0..5)) {
                    0 => self.generate_random_record(),
                    1 => self.build_record(random_share, PLAINTEXT),
                    2 => self.build_record(conflicting_share, PLAINTEXT),
                    3 => self.build_invalid_layer(copied_share),
                    _ => self.build_invalid_layer(correct_share),
                },
            );
        }
        records.shuffle(&mut self.rng);
        records
    }

    /// Replaces the group by one with a constant polynomial, and returns valid records of it.
    fn generate_constant_records(&mut self, value: &[u8; 5], record_count: usize) -> Vec<Vec<u8>> {
        let secret = [7; 16];
        self.key = LayerKey(hash_parts(&[b"asterism-v1 key", &secret]));
        self.tag = Tag(hash_parts(&[
            b"asterism-v1 tag",
            self.metric.digest(),
            &EPOCH.number().to_be_bytes(),
            &[0; 16],
            &secret,
            &[0, 5],
            value,
        ]));
        (0..record_count)
            .map(|_| {
                let mut share = Share(self.rng.random());
                share.0[16..].copy_from_slice(&secret);
                self.build_record(share, &[&[0, 5], &value[..], &[0; 3]].concat())
            })
            .collect()
    }

    fn run_attempt(
        &self,
        records: &[Vec<u8>],
        first_record_index: u64,
    ) -> Result<(), RecoveryRetry> {
        let group = self.descriptor();
        let mut attempt = RecoveryAttempt::new(first_record_index);
        let recovered = records[first_record_index as usize..]
            .iter()
            .find_map(|record| attempt.add_record(&group, record));
        let recovered = recovered.map_or_else(|| attempt.finish(&group), Ok)?;
        assert_eq!((&recovered.key, &*recovered.value), (&self.key, VALUE));
        let mut opened_count = 0;
        for (record_index, record) in (0..).zip(records) {
            let Some(opened) = recovered.opened_layers.get_inner_layer(record_index) else {
                continue;
            };
            let mut record = record.clone();
            let (mut context, layer) = split_record(&mut record).unwrap();
            let format = &group.metric.layer_formats()[group.layer_index];
            let inner_layer = LayerCipher::new(&self.key)
                .open_layer(&mut context, layer, VALUE.as_bytes(), format)
                .unwrap();
            assert_eq!(opened, (context, &*inner_layer));
            opened_count += 1;
        }
        if records.len() == usize::from(group.metric.threshold()) {
            assert_eq!(opened_count, records.len());
        }
        Ok(())
    }

    /// Returns the work of a failed attempt, or `None` after a reveal.
    fn repeat_attempt(&self, records: &[Vec<u8>], hint: &mut RecoveryHint) -> Option<u64> {
        let (group, mut attempt) = (self.descriptor(), RepeatedAttempt::new(*hint));
        let recovered = records[attempt.next_record_index() as usize..]
            .iter()
            .find_map(|record| attempt.add_record(&group, record))
            .or_else(|| attempt.finish(&group));
        *hint = attempt.hint();
        recovered.is_none().then(|| attempt.work_us())
    }

    fn is_revealed(&self, records: &[Vec<u8>]) -> bool {
        self.run_attempt(records, 0).is_ok()
    }
}

fn hash_parts(parts: &[&[u8]]) -> [u8; 16] {
    Sha256::digest(parts.concat())[..16].try_into().unwrap()
}

#[test]
fn reveal_needs_exactly_threshold_valid_shares_with_up_to_two_invalid() {
    for (threshold, seed_count) in [(2, 300), (3, 300), (7, 200), (50, 30)] {
        for seed in 0..seed_count {
            let mut fixture = Fixture::new(threshold, seed);
            for invalid_count in 0..=2 {
                for valid_count in threshold - 1..=threshold + 2 {
                    let records = fixture.generate_records(valid_count, invalid_count);
                    assert_eq!(
                        fixture.is_revealed(&records),
                        valid_count >= threshold,
                        "seed={seed} threshold={threshold} valid={valid_count} invalid={invalid_count}"
                    );
                }
            }
        }
    }
}

#[test]
fn valid_surplus_of_threshold_reveals_with_up_to_256_invalid() {
    for threshold in [2, 50] {
        for seed in 0..16 {
            let mut fixture = Fixture::new(threshold, seed);
            for invalid_count in [3, 4, 49, MAX_INVALID_SHARE_COUNT] {
                let records = fixture.generate_records(threshold + invalid_count, invalid_count);
                assert!(
                    fixture.is_revealed(&records),
                    "seed={seed} invalid={invalid_count}"
                );
                let records = fixture.generate_records(threshold - 1, invalid_count);
                assert!(
                    !fixture.is_revealed(&records),
                    "seed={seed} invalid={invalid_count}"
                );
            }
        }
    }
}

#[test]
fn maximum_threshold_reveals_with_invalid_shares() {
    let threshold = MAX_THRESHOLD.into();
    let mut fixture = Fixture::new(threshold, 1);
    for (valid_count, invalid_count) in [(threshold, 1), (threshold + 256, 256)] {
        let records = fixture.generate_records(valid_count, invalid_count);
        assert!(fixture.is_revealed(&records));
    }
}

#[test]
fn repeated_absent_and_out_of_range_shares_do_not_count() {
    let mut fixture = Fixture::new(50, 2);
    let mut shares: Vec<_> = (0..49).map(|_| fixture.generate_share()).collect();
    let modulus = 159_u128.wrapping_neg();
    let encode_share = |x: u128, y: u128| {
        Share(
            [x.to_be_bytes(), y.to_be_bytes()]
                .concat()
                .try_into()
                .unwrap(),
        )
    };
    assert!(encode_share(1, 0).is_present() && encode_share(modulus - 1, modulus - 1).is_present());
    for (x, y) in [(0, 0), (0, 1), (modulus, 1), (1, modulus)] {
        assert!(!encode_share(x, y).is_present());
        shares.push(encode_share(x, y));
    }
    let mut records: Vec<_> = shares
        .repeat(40)
        .into_iter()
        .map(|share| fixture.build_record(share, PLAINTEXT))
        .collect();
    // Two corrupted copies precede the last share, after the limit on repeats is reached.
    let last_share = fixture.generate_share();
    records.extend([(); 2].map(|()| fixture.build_invalid_layer(last_share)));
    assert!(!fixture.is_revealed(&records));
    records.push(fixture.build_record(last_share, PLAINTEXT));
    assert!(fixture.is_revealed(&records));
}

#[test]
fn low_degree_polynomial_still_needs_threshold_shares() {
    let mut fixture = Fixture::new(50, 3);
    let mut records = fixture.generate_constant_records(b"es-MX", 50);
    assert!(fixture.is_revealed(&records));
    records.pop();
    for _ in 0..10 {
        assert!(!fixture.is_revealed(&records));
        records.push(fixture.generate_random_record());
    }
}

#[test]
fn value_that_is_not_utf8_is_never_revealed() {
    let mut fixture = Fixture::new(50, 4);
    let records = fixture.generate_constant_records(b"es\xffMX", 60);
    assert!(!fixture.is_revealed(&records));
}

#[test]
fn tag_is_not_revealed_under_another_parent_metric_epoch_or_depth() {
    let mut fixture = Fixture::new(5, 5);
    let records = fixture.generate_records(9, 0);
    let other_metric = Metric::new("other", 5, fixture.metric.attributes().to_vec()).unwrap();
    let original = fixture.descriptor();
    for group in [
        GroupDescriptor {
            parent_tag: Tag([1; 16]),
            ..original
        },
        GroupDescriptor {
            metric: &other_metric,
            ..original
        },
        GroupDescriptor {
            epoch: Epoch::new(8),
            ..original
        },
        GroupDescriptor {
            layer_index: 1,
            ..original
        },
    ] {
        let mut attempt = RecoveryAttempt::new(0);
        assert!(
            records
                .iter()
                .all(|record| attempt.add_record(&group, record).is_none())
        );
        assert!(attempt.finish(&group).is_err());
    }
}

#[test]
fn invalid_shares_cost_linear_work_and_do_not_block_later_valid_shares() {
    let mut fixture = Fixture::new(50, 6);
    let mut records = Vec::new();
    let mut retry = RecoveryRetry::default();
    for _ in 0..10 {
        records.extend((0..4_999).map(|_| fixture.generate_random_record()));
        retry = fixture
            .run_attempt(&records, retry.first_record_index)
            .unwrap_err();
        assert!(records.len() as u64 - retry.first_record_index <= 200);
        assert!(retry.work_us < 50_000 && retry.delay_ms > 0, "{retry:?}");
    }
    for _ in 0..50 {
        retry = fixture
            .run_attempt(&records, retry.first_record_index)
            .unwrap_err();
        records.push(fixture.generate_valid_record());
    }
    assert_eq!(
        fixture.run_attempt(&records, retry.first_record_index),
        Ok(())
    );
}

#[test]
fn hints_do_not_change_the_record_at_which_a_group_is_revealed() {
    for seed in 0..600 {
        let threshold = [2, 3, 7][seed as usize % 3];
        let mut fixture = Fixture::new(threshold, seed);
        let invalid_count = fixture.rng.random_range(0..[4, 50][seed as usize % 2]);
        let mut records = fixture.generate_records(threshold, invalid_count);
        records.extend((0..invalid_count).map(|_| fixture.generate_valid_record()));
        let mut hint = RecoveryHint::default();
        let record_count = (1..=records.len()).find(|&count| {
            fixture
                .repeat_attempt(&records[..count], &mut hint)
                .is_none()
        });
        let expected = (1..=records.len()).find(|&count| fixture.is_revealed(&records[..count]));
        assert_eq!(record_count, Some(expected.unwrap()), "seed={seed}");
    }
}

#[test]
fn further_share_after_540_random_ones_is_not_decoded() {
    let mut fixture = Fixture::new(50, 9);
    let mut records: Vec<_> = (0..540).map(|_| fixture.generate_random_record()).collect();
    let mut hint = RecoveryHint::default();
    assert!(fixture.repeat_attempt(&records, &mut hint).unwrap() > 5000);
    for _ in 0..20 {
        records.push(fixture.generate_random_record());
        assert!(fixture.repeat_attempt(&records, &mut hint).unwrap() < 200);
    }
    for valid_count in 1..=50 {
        records.push(fixture.generate_valid_record());
        let is_revealed = fixture.repeat_attempt(&records, &mut hint).is_none();
        assert_eq!(is_revealed, valid_count == 50);
    }
}

#[test]
fn attempt_resumes_after_serialization() {
    let mut fixture = Fixture::new(10, 7);
    let mut records: Vec<_> = (0..5).map(|_| fixture.generate_random_record()).collect();
    records.extend(fixture.generate_records(15, 0));
    let mut attempt = RecoveryAttempt::new(0);
    for record in &records {
        assert_eq!(attempt.add_record(&fixture.descriptor(), record), None);
        attempt = postcard::from_bytes(&postcard::to_stdvec(&attempt).unwrap()).unwrap();
    }
    assert_eq!(attempt.next_record_index(), 20);
    assert_eq!(attempt.finish(&fixture.descriptor()).unwrap().value, VALUE);
}

#[test]
fn truncated_or_mutated_record_does_not_count() {
    let mut fixture = Fixture::new(3, 8);
    let mut records = fixture.generate_records(3, 0);
    let original = records[0].clone();
    for offset in 0..original.len() {
        records[0] = original[..offset].to_vec();
        assert!(!fixture.is_revealed(&records), "offset={offset}");
        records[0] = original.clone();
        records[0][offset] ^= fixture.rng.random_range(1..=u8::MAX);
        assert!(!fixture.is_revealed(&records), "offset={offset}");
    }
}

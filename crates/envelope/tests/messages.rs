//! The bytes of the private path, and both sides of each limit.

use asterism_envelope::{
    ConfigurationError, ConfigurationResponse, EnvelopeKey, EnvelopeSecret, EpochConfiguration,
    FEATURES_QUERY, FULL_LIST_QUERY, InvalidEnvelope, RelayFeatures, SUMMARY_QUERY,
    ServedDocuments, SigningKey, Upload, UploadError, UploadLayout, VerificationKey,
};
use asterism_protocol::{Epoch, EpochSchedule, MetricId, PublicKeyBytes, Schedule, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

const EPOCH: Epoch = Epoch::new(2974);
const VECTOR_PATH: &str = "tests/data/delivery-vectors.json";

fn create_secret() -> EnvelopeSecret {
    EnvelopeSecret::derive(&[3; 32])
}

fn create_configuration() -> EpochConfiguration {
    EpochConfiguration {
        retired_metric_ids: [].into(),
        schedule: EpochSchedule::default().into(),
        epoch: EPOCH,
        slot: Slot(107),
        revision: 3,
        randomness_key: PublicKeyBytes([2; 32]),
        envelope_key: create_secret().to_public_key(),
        metric_ids: [MetricId([9; 8]), MetricId([4; 8])].into(),
    }
}

fn build_upload(layout: &UploadLayout, reports: &[Vec<u8>]) -> Result<Vec<u8>, UploadError> {
    let (key, mut rng) = (create_secret().to_public_key(), StdRng::seed_from_u64(1));
    let upload = Upload {
        epoch: EPOCH,
        is_repeat: true,
        envelopes: &layout.seal_envelopes(&key, EPOCH, reports, &mut rng)?,
    };
    Ok(upload.encode())
}

fn open_reports(body: &[u8]) -> Vec<Vec<u8>> {
    let envelopes = Upload::parse(body).unwrap().split_envelopes();
    envelopes
        .map(|envelope| create_secret().open_envelope(EPOCH, envelope).unwrap())
        .filter(|report| !report.is_empty())
        .collect()
}

/// Sealing is randomized, so the vectors contain an upload to open instead of one to reproduce.
fn build_vectors(upload: &[u8]) -> Value {
    let keys = [1, 5].map(|byte| SigningKey::from_seed(&[byte; 32]));
    let configuration = create_configuration();
    json!({
        "signing_seeds": [hex::encode([1; 32]), hex::encode([5; 32])],
        "verification_keys": keys.each_ref().map(SigningKey::to_verification_key),
        "schedule": EpochSchedule::default(),
        "epoch": configuration.epoch,
        "slot": configuration.slot,
        "revision": configuration.revision,
        "randomness_key": configuration.randomness_key,
        "envelope_key": configuration.envelope_key,
        "metric_ids": Vec::from_iter(configuration.metric_ids.iter().map(|id| hex::encode(id.0))),
        "configuration": hex::encode(configuration.sign_without_summary(&keys)),
        "long_list": build_list_vectors(&keys),
        "envelope_private_key": hex::encode(create_secret().to_bytes()),
        "upload_2": hex::encode(upload),
        "reports_2": Vec::from_iter(open_reports(upload).iter().map(hex::encode)),
        "receipt_2": hex::encode(Upload::parse(upload).unwrap().compute_receipt().0),
    })
}

/// Returns a configuration with `active_count` metrics and 2 retired ones.
fn create_long_configuration(active_count: u64) -> EpochConfiguration {
    let create_id = |number: u64| MetricId(number.to_be_bytes());
    EpochConfiguration {
        metric_ids: (3..3 + active_count).map(create_id).collect(),
        retired_metric_ids: [1, 2].map(create_id).into(),
        ..create_configuration()
    }
}

fn serve_document(document: &[u8], query: &str) -> Vec<u8> {
    let features = RelayFeatures {
        forwards_evaluations: true,
    };
    ServedDocuments::new(&[document])
        .unwrap()
        .encode_response(Some(query), features)
}

fn build_list_vectors(keys: &[SigningKey]) -> Value {
    let document = create_long_configuration(30).sign(keys);
    json!({
        "description": "The same configuration with the metric IDs 3 to 32, and the retired IDs 1 and 2",
        "configuration": hex::encode(&document),
        "summary_response": hex::encode(serve_document(&document, SUMMARY_QUERY)),
        "full_response": hex::encode(serve_document(&document, FULL_LIST_QUERY)),
    })
}

#[test]
fn summary_response_has_a_fixed_size_and_the_full_one_has_the_summarized_list() {
    let keys = [SigningKey::from_seed(&[1; 32])];
    let key = keys[0].to_verification_key();
    for (active_count, expected_bytes) in [(29, 490), (30, 206), (10_200, 206)] {
        let configuration = create_long_configuration(active_count);
        let document = configuration.sign(&keys);
        assert_eq!(
            EpochConfiguration::verify(&document, &key).as_ref(),
            Ok(&configuration)
        );
        let responses = [SUMMARY_QUERY, FULL_LIST_QUERY, FEATURES_QUERY, "version=9"]
            .map(|query| serve_document(&document, query));
        assert_eq!(responses[0].len(), expected_bytes);
        let [first, others @ ..] =
            (responses.each_ref()).map(|bytes| ConfigurationResponse::parse(bytes).unwrap());
        assert!(first.features.forwards_evaluations);
        assert_eq!(first.documents[0].verify(&key).unwrap().epoch, EPOCH);
        assert_eq!(first.documents[0].get_summary().retired_count, 2);
        for other in others.map(|response| response.documents[0]) {
            assert_eq!(other.verify(&key).as_ref(), Ok(&configuration));
            assert_eq!(other.get_summary(), first.documents[0].get_summary());
        }
    }
}

#[test]
fn altered_or_truncated_summary_response_is_refused() {
    let keys = [SigningKey::from_seed(&[1; 32])];
    let response = serve_document(&create_long_configuration(30).sign(&keys), SUMMARY_QUERY);
    let is_valid = |bytes: &[u8]| {
        (ConfigurationResponse::parse(bytes))
            .and_then(|response| response.documents[0].verify(&keys[0].to_verification_key()))
            .is_ok()
    };
    assert!(is_valid(&response));
    for index in 0..response.len() {
        let mut altered = response.clone();
        altered[index] ^= 2;
        assert!(
            !is_valid(&altered) && !is_valid(&response[..index]),
            "{index}"
        );
    }
}

#[test]
fn only_the_default_schedule_has_the_metric_list() {
    let keys = [SigningKey::from_seed(&[1; 32])];
    let first = create_long_configuration(30);
    let schedule = Schedule {
        id: 2.try_into().unwrap(),
        origin_s: 0,
        length_s: Schedule::CALENDAR_MONTH,
        grace_period_s: 60,
    };
    let second = EpochConfiguration {
        schedule,
        epoch: schedule.id.get_epoch(684),
        metric_ids: Default::default(),
        retired_metric_ids: Default::default(),
        ..first.clone()
    };
    let documents = [&first, &second, &first].map(|each| each.sign(&keys));
    for query in [FULL_LIST_QUERY, SUMMARY_QUERY] {
        let response = (ServedDocuments::new(&documents[..2]).unwrap())
            .encode_response(Some(query), RelayFeatures::default());
        let served = ConfigurationResponse::parse(&response).unwrap().documents;
        let served = Vec::from_iter(
            served
                .iter()
                .map(|each| each.verify(&keys[0].to_verification_key()).unwrap()),
        );
        assert_eq!(served[0] == first, query == FULL_LIST_QUERY);
        assert_eq!(served[1..], *std::slice::from_ref(&second));
    }
    assert_eq!(
        ServedDocuments::new(&documents).err(),
        Some(ConfigurationError::Malformed)
    );
}

#[test]
fn messages_match_the_test_vectors() {
    let expected: Value = serde_json::from_slice(&std::fs::read(VECTOR_PATH).unwrap()).unwrap();
    let upload = hex::decode(expected["upload_2"].as_str().unwrap()).unwrap();
    assert_eq!(build_vectors(&upload), expected);
}

#[test]
#[ignore = "writes the test vectors"]
fn write_test_vectors() {
    let reports = [b"first report".to_vec(), vec![0xab; 78], vec![0xcd; 1000]];
    let upload = build_upload(&UploadLayout::new(reports.iter().map(Vec::len)), &reports).unwrap();
    std::fs::write(VECTOR_PATH, format!("{:#}\n", build_vectors(&upload))).unwrap();
}

#[test]
fn configuration_verifies_under_each_signing_key_and_no_other() {
    let keys = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]));
    let document = create_configuration().sign_without_summary(&keys[..2]);
    let results = keys.map(|key| EpochConfiguration::verify(&document, &key.to_verification_key()));
    let expected = Ok(create_configuration());
    assert_eq!(
        results,
        [
            expected.clone(),
            expected,
            Err(ConfigurationError::Signature)
        ]
    );
}

#[test]
fn altered_or_truncated_configuration_is_refused() {
    let keys = [SigningKey::from_seed(&[1; 32])];
    let (document, key) = (
        create_configuration().sign_without_summary(&keys),
        keys[0].to_verification_key(),
    );
    for index in 0..document.len() {
        let mut altered = document.clone();
        altered[index] ^= 1;
        assert!(
            EpochConfiguration::verify(&altered, &key).is_err(),
            "{index}"
        );
        assert!(EpochConfiguration::verify(&document[..index], &key).is_err());
    }
}

#[test]
fn verification_key_round_trips_and_refuses_the_identity() {
    let key = SigningKey::from_seed(&[1; 32]).to_verification_key();
    assert_eq!(format!(" {key}\n").to_uppercase().parse(), Ok(key));
    for text in [format!("01{}", "00".repeat(31)), "abc".to_owned()] {
        assert_eq!(
            text.parse::<VerificationKey>(),
            Err(ConfigurationError::VerificationKey)
        );
    }
}

#[test]
fn size_of_an_upload_depends_only_on_its_shape() {
    let [layout, max_layout] = &[315, 32_768].map(|size| UploadLayout::new([size]));
    for (report_count, envelope_count) in [(1, 8), (8, 8), (9, 16), (25, 26), (256, 256)] {
        let reports = Vec::from_iter((0..report_count).map(|index| vec![7; 315 - index]));
        let body = build_upload(layout, &reports).unwrap();
        assert_eq!(body.len(), 6 + envelope_count * 386);
        assert_eq!(open_reports(&body), reports);
    }
    assert!(build_upload(layout, &vec![vec![7]; 257]).is_err());
    assert!(build_upload(layout, &[vec![7; 334]]).is_ok());
    assert!(build_upload(layout, &[vec![7; 335]]).is_err());
    assert!(build_upload(max_layout, &vec![vec![7; 32_768]; 8]).is_ok());
    assert!(build_upload(max_layout, &vec![vec![7]; 9]).is_err());
}

#[test]
fn upload_pads_by_at_most_an_eighth_above_16() {
    let layout = UploadLayout::new([1]);
    for (report_count, envelope_count) in [
        (1, 8),
        (9, 16),
        (17, 18),
        (25, 26),
        (33, 36),
        (129, 144),
        (241, 256),
    ] {
        let reports = vec![vec![7]; report_count];
        let body = build_upload(&layout, &reports).unwrap();
        assert_eq!(body.len(), 6 + envelope_count * 130);
        assert_eq!(open_reports(&body), reports);
    }
}

#[test]
fn shape_does_not_show_whether_a_wide_metric_was_recorded() {
    let layout = UploadLayout::new([200, 315, 4200]);
    for wide_count in 0..=3 {
        let reports = [
            vec![vec![7; 200]; 25 - wide_count],
            vec![vec![8; 4200]; wide_count],
        ]
        .concat();
        let body = build_upload(&layout, &reports).unwrap();
        let sizes = Upload::parse(&body)
            .unwrap()
            .split_envelopes()
            .map(<[u8]>::len);
        assert_eq!(
            Vec::from_iter(sizes),
            [vec![384; 26], vec![4352; 3]].concat()
        );
        assert_eq!(open_reports(&body), reports);
    }
}

#[test]
fn every_layout_delivers_the_reports_that_it_counts_as_fitting() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let sizes =
            Vec::from_iter((0..rng.random_range(1..12)).map(|_| 32_768 >> rng.random_range(0..10)));
        let layout = UploadLayout::new(sizes.iter().copied());
        let mut reports =
            Vec::from_iter((0..300).map(|_| vec![7; sizes[rng.random_range(0..sizes.len())]]));
        let count = layout.count_fitting_reports(reports.iter().map(Vec::len));
        assert!(
            count > 0 && build_upload(&layout, &reports[..=count]).is_err(),
            "seed={seed}"
        );
        reports.truncate(count);
        let body = build_upload(&layout, &reports).unwrap();
        assert!(body.len() <= asterism_envelope::MAX_UPLOAD_SIZE_BYTES);
        let mut opened_reports = open_reports(&body);
        opened_reports.sort();
        reports.sort();
        assert!(opened_reports == reports, "seed={seed}");
    }
}

#[test]
fn upload_of_another_shape_is_refused() {
    let body = build_upload(&UploadLayout::new([1]), &vec![vec![7]; 16]).unwrap();
    let valid_lengths = (0..=body.len()).filter(|&length| Upload::parse(&body[..length]).is_ok());
    assert!(valid_lengths.eq((8..=16).map(|count| 6 + count * 130)));
    assert_eq!(
        Upload::parse(&[&[1], &body[1..]].concat()),
        Err(UploadError::Version(1))
    );
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..10_000 {
        let mut altered = body.clone();
        altered[rng.random_range(0..8)] = rng.random();
        if let Ok(upload) = Upload::parse(&altered) {
            assert_eq!(upload.encode(), altered);
        }
    }
}

#[test]
fn features_are_absent_from_a_plain_configuration() {
    let document = create_configuration().sign_without_summary(&[SigningKey::from_seed(&[1; 32])]);
    assert_eq!(
        RelayFeatures::split_response(&document),
        (None, &document[..])
    );
    for forwards_evaluations in [false, true] {
        let features = RelayFeatures {
            forwards_evaluations,
        };
        let response = features.encode_response(&document);
        assert_eq!(
            RelayFeatures::split_response(&response),
            (Some(features), &document[..])
        );
    }
}

#[test]
fn envelope_opens_only_in_its_epoch() {
    let body = build_upload(&UploadLayout::new([1]), &[vec![7]]).unwrap();
    let envelope = Upload::parse(&body)
        .unwrap()
        .split_envelopes()
        .next()
        .unwrap();
    let secret = create_secret();
    assert_eq!(secret.open_envelope(EPOCH, envelope), Ok(vec![7]));
    assert_eq!(
        secret.open_envelope(Epoch::new(2975), envelope),
        Err(InvalidEnvelope)
    );
    assert_eq!(
        secret.open_envelope(EPOCH, &envelope[..31]),
        Err(InvalidEnvelope)
    );
}

#[test]
fn low_order_envelope_key_is_refused() {
    let (layout, mut rng) = (UploadLayout::new([1]), StdRng::seed_from_u64(1));
    let result = layout.seal_envelopes(&EnvelopeKey([0; 32]), EPOCH, &[[7]], &mut rng);
    assert_eq!(result, Err(UploadError::EnvelopeKey));
}

#[test]
fn retired_metrics_follow_the_listed_ones() {
    let key = SigningKey::from_seed(&[1; 32]);
    for metric_ids in [[].into(), [MetricId([9; 8])].into()] {
        let configuration = EpochConfiguration {
            metric_ids,
            retired_metric_ids: [MetricId([4; 8])].into(),
            ..create_configuration()
        };
        let document = configuration.sign_without_summary(std::slice::from_ref(&key));
        assert!(document.ends_with(&[[0; 8], [4; 8]].concat()));
        let parsed = EpochConfiguration::verify(&document, &key.to_verification_key());
        assert_eq!(parsed, Ok(configuration));
    }
}

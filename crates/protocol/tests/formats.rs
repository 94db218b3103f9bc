//! Metric definitions, epoch arithmetic, batch framing and JSON documents.

use asterism_protocol::*;
use rand::prelude::*;

fn build_attributes(sizes: &[u16]) -> Vec<Attribute> {
    sizes
        .iter()
        .enumerate()
        .map(|(index, &size)| Attribute::new(format!("a{index}"), size))
        .collect()
}

#[test]
fn metric_limits_are_inclusive() {
    let is_valid = |name: &str, threshold, sizes: &[u16]| {
        Metric::new(name, threshold, build_attributes(sizes)).is_ok()
    };
    assert!(is_valid("a.b_9", 2, &[1]) && is_valid(&"a".repeat(128), 1024, &[8192]));
    assert!(is_valid("Vendor.Core.Tab-Count", 50, &[1]));
    for name in ["", "9a", "_a", "-a", "a b", "a/b", "añ", &"a".repeat(129)] {
        assert!(!is_valid(name, 50, &[1]), "name={name}");
    }
    assert!(!is_valid("a", 1, &[1]) && !is_valid("a", 1025, &[1]));
    assert!(!is_valid("a", 50, &[0]) && !is_valid("a", 50, &[8193]));
    assert!(is_valid("a", 50, &[1; 16]) && !is_valid("a", 50, &[1; 17]) && !is_valid("a", 50, &[]));
    let mut sizes = [4096; 8];
    sizes[7] = 3541;
    assert!(is_valid("a", 50, &sizes));
    sizes[7] += 1;
    assert_eq!(
        Metric::new("a", 50, build_attributes(&sizes)),
        Err(MetricError::ReportSize(32_769))
    );
    assert_eq!(
        Metric::new(
            "a",
            50,
            vec![Attribute::new("b", 1), Attribute::new("B", 1)]
        ),
        Err(MetricError::DuplicateAttribute("B".into()))
    );
}

#[test]
fn config_document_separates_metrics_that_release_0_1_cannot_parse() {
    let metrics = [
        (&*"a".repeat(64), "a_1.b", 4096),
        (&"a".repeat(65), "a", 1),
        ("A", "a", 1),
        ("a-b", "a", 1),
        ("a", "A", 1),
        ("a", "a", 4097),
    ]
    .map(|(name, attribute, max_bytes)| {
        Metric::new(name, 50, vec![Attribute::new(attribute, max_bytes)]).unwrap()
    });
    let document = CollectorConfigDocument {
        named_schedules: Vec::new(),
        named_current_epochs: Vec::new(),
        epoch_origin: 0,
        epoch_length_s: 1,
        grace_period_s: 1,
        current_epoch: Epoch::new(7),
        public_keys: [(Epoch::new(7), PublicKeyBytes([1; 32]))].into(),
        metrics: metrics.to_vec(),
        retired_metric_ids: [MetricId([0xab; 8])].into(),
    };
    let mut json = serde_json::to_value(&document).unwrap();
    assert_eq!(json["metrics"], serde_json::json!(metrics[..1]));
    assert_eq!(json["extended_metrics"], serde_json::json!(metrics[1..]));
    assert_eq!(json["retired_metric_ids"][0], "abababababababab");
    let later_definition = serde_json::json!({ "name": "b", "later_field": [1] });
    let extended_metrics = json["extended_metrics"].as_array_mut().unwrap();
    extended_metrics.push(later_definition);
    let parsed: CollectorConfigDocument = serde_json::from_str(&json.to_string()).unwrap();
    assert_eq!(parsed, document);
}

#[test]
fn metric_deserialization_applies_defaults_and_validates() {
    let source = "name = 'a'\nattributes = [{ name = 'a0' }]\n";
    let metric: Metric = toml::from_str(source).unwrap();
    assert_eq!(
        metric,
        Metric::new("a", 50, build_attributes(&[30])).unwrap()
    );
    assert_eq!(
        toml::from_str::<Metric>(&toml::to_string(&metric).unwrap()).unwrap(),
        metric
    );
    assert_eq!(
        postcard::from_bytes(&postcard::to_stdvec(&metric).unwrap()),
        Ok(metric)
    );
    for (line, expected) in [
        ("threshold = 1", "threshold is 1"),
        ("treshold = 9", "treshold"),
    ] {
        let error = toml::from_str::<Metric>(&format!("{source}{line}")).unwrap_err();
        assert!(error.message().contains(expected), "{error}");
    }
}

#[test]
fn oversized_value_is_refused_without_appearing_in_error() {
    let metric = Metric::new("a", 50, build_attributes(&[4])).unwrap();
    assert_eq!(metric.validate_values(&["ññ"]), Ok(()));
    let error = metric.validate_values(&["ñña"]).unwrap_err();
    assert_eq!(
        error.to_string(),
        "value of attribute \"a0\" has 5 bytes, max_bytes is 4"
    );
    assert!(metric.validate_values(&["a", "b"]).is_err());
    assert!(build_oprf_input(&metric, Epoch::new(0), &["a", "b"]).is_err());
    assert!(LayerSecrets::derive(&metric, Epoch::new(0), 0, Tag::ROOT, "ñña", &[0; 64]).is_err());
}

#[test]
fn schedule_maps_boundaries_and_saturates() {
    let schedule = EpochSchedule::default();
    let (epoch, start_ms, end_ms) = (Epoch::new(2974), 1_799_020_800_000, 1_799_625_600_000);
    assert_eq!(
        (schedule.start_ms(epoch), schedule.end_ms(epoch)),
        (start_ms, end_ms)
    );
    assert_eq!(schedule.close_ms(epoch), end_ms + 86_400_000);
    for (unix_ms, expected_epoch, expected_slot) in [
        (0, 0, 0),
        (start_ms - 1, 2973, 0),
        (start_ms, 2974, 0),
        (start_ms + 3_600_000, 2974, 1),
        (end_ms - 1, 2974, 167),
        (end_ms, 2975, 168),
        (u64::MAX, u32::MAX >> 1, u16::MAX),
    ] {
        assert_eq!(schedule.epoch_at(unix_ms), Epoch::new(expected_epoch));
        assert_eq!(schedule.slot_at(epoch, unix_ms), Slot(expected_slot));
    }
    assert_eq!(
        EpochSchedule {
            length_s: u64::MAX,
            ..schedule
        }
        .close_ms(epoch),
        u64::MAX
    );
}

#[test]
fn batch_parses_only_at_frame_boundaries() {
    let reports: [&[u8]; 3] = [b"first", b"", b"third"];
    let mut body = Vec::new();
    reports
        .iter()
        .for_each(|report| append_to_batch(&mut body, report));
    assert_eq!(parse_batch(&body).unwrap().len(), 3);
    assert!(parse_batch(&body).unwrap().eq(reports));
    let valid_sizes = (0..=body.len()).filter(|&size| parse_batch(&body[..size]).is_ok());
    assert!(valid_sizes.eq([0, 7, 9, 16]));
}

#[test]
fn statuses_round_trip() {
    let body = encode_statuses(&ReportStatus::ALL);
    assert_eq!(body[..4], [0, 204, 1, 144]);
    assert_eq!(decode_statuses(&body, 7).unwrap(), ReportStatus::ALL);
    assert!(decode_statuses(&body, 6).is_err() && decode_statuses(&body[..13], 6).is_err());
    assert_eq!(
        decode_statuses(&[0, 200], 1),
        Err(BatchError::UnknownStatus(200))
    );
}

#[test]
fn documents_have_specified_json_shape() {
    let keys = serde_json::json!({ "2974": "ab".repeat(32) });
    let json = serde_json::json!({
        "epoch_origin": 345_600, "epoch_length_s": 604_800, "grace_period_s": 86_400,
        "current_epoch": 2974, "public_keys": keys,
        "metrics": [{ "name": "a", "threshold": 50, "attributes": [{ "name": "b", "max_bytes": 3 }] }],
    });
    let config: CollectorConfigDocument = serde_json::from_str(&json.to_string()).unwrap();
    assert_eq!(config.schedule(), EpochSchedule::default());
    assert_eq!(serde_json::to_value(config).unwrap(), json);
    let document: KeysDocument = serde_json::from_str(&json.to_string()).unwrap();
    assert_eq!(
        document.public_keys[&Epoch::new(2974)],
        PublicKeyBytes([0xab; 32])
    );
}

#[test]
fn mutated_encodings_are_refused_or_round_trip() {
    let mut rng = StdRng::seed_from_u64(1);
    let metric = Metric::new("a", 50, build_attributes(&[4, 300])).unwrap();
    let samples = [
        postcard::to_stdvec(&metric).unwrap(),
        b"\0\x01a\0\0\0\x02bc".to_vec(),
        encode_statuses(&ReportStatus::ALL),
    ];
    for _ in 0..30_000 {
        let mut bytes = samples.choose(&mut rng).unwrap().clone();
        *bytes.choose_mut(&mut rng).unwrap() = rng.random();
        bytes.truncate(rng.random_range(0..2 * bytes.len()));
        if let Ok(metric) = postcard::from_bytes::<Metric>(&bytes) {
            assert_eq!(
                postcard::from_bytes(&postcard::to_stdvec(&metric).unwrap()),
                Ok(metric)
            );
        }
        if let Ok(reports) = parse_batch(&bytes) {
            let mut body = Vec::new();
            reports.for_each(|report| append_to_batch(&mut body, report));
            assert_eq!(body, bytes);
        }
        if let Ok(statuses) = decode_statuses(&bytes, bytes.len() / 2) {
            assert_eq!(encode_statuses(&statuses), bytes);
        }
    }
}

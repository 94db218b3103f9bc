//! Enumerations, explicit boundaries and the compact layout.

use std::sync::Arc;

use asterism_protocol::*;

const EPOCH: Epoch = Epoch::new(7);

fn parse_metric(fields: &str) -> Result<Metric, String> {
    toml::from_str(&format!("name = 'm'\nthreshold = 2\n{fields}"))
        .map_err(|error| error.to_string())
}

fn parse_attribute(fields: &str) -> Result<Metric, String> {
    parse_metric(&format!("attributes = [{{ name = 'a', {fields} }}]"))
}

/// Returns the record of a client's first report of `value`, and its tag.
fn seal_record(metric: &Metric, value: &str, client_index: u8) -> (Vec<u8>, Tag) {
    let secrets = LayerSecrets::derive(metric, EPOCH, 0, Tag::ROOT, value, &[1; 64]).unwrap();
    let share = secrets.compute_share(&ClientSecret::new(&[client_index; 32]));
    let header = Header {
        metric_id: metric.id(),
        epoch: EPOCH,
        slot: Slot(0),
        nonce: [client_index; 12],
    };
    let mut report = Vec::new();
    seal_report(&header, [(&secrets, share)], &mut report);
    assert_eq!(report.len(), metric.report_size_bytes());
    let (context, layer) = split_report(&mut report).unwrap();
    ([&context.0[..], layer].concat(), secrets.tag())
}

/// Returns the value that the reports of `client_indexes` reveal.
fn recover_value(metric: &Metric, value: &str, client_indexes: &[u8]) -> Option<String> {
    let mut attempt = RecoveryAttempt::new(0);
    client_indexes.iter().find_map(|&client_index| {
        let (record, tag) = seal_record(metric, value, client_index);
        let group = GroupDescriptor {
            metric,
            epoch: EPOCH,
            layer_index: 0,
            parent_tag: Tag::ROOT,
            tag,
        };
        Some(attempt.add_record(&group, &record)?.value)
    })
}

#[test]
fn each_kind_of_value_is_recovered_as_its_label_at_the_threshold() {
    let list_numbers = |count| Vec::from_iter((0..count).map(|index: u32| index.to_string()));
    for (fields, measurement, label, field_size_bytes) in [
        ("values = ['', 'b']".into(), "", "", 1),
        ("values = ['a', 'b'], fallback = 'b'".into(), "c", "b", 1),
        (format!("values = {:?}", list_numbers(256)), "255", "255", 1),
        (format!("values = {:?}", list_numbers(257)), "256", "256", 2),
        ("boundaries = [-5, 0, 7]".into(), "-0.5", "[-5,0)", 1),
        ("boundaries = [7]".into(), "7", ">=7", 1),
        (
            "buckets = { scale = 'linear', min = 0, max = 9, step = 3 }".into(),
            "4",
            "[3,6)",
            1,
        ),
        ("max_bytes = 255".into(), "text", "text", 256),
        ("max_bytes = 256".into(), "text", "text", 258),
    ] {
        let metric = parse_attribute(&fields)
            .unwrap()
            .with_compact_layout()
            .unwrap();
        assert_eq!(metric.encode_values(&[measurement]).unwrap(), [label]);
        assert_eq!(metric.report_size_bytes(), 27 + 54 + field_size_bytes);
        assert_eq!(recover_value(&metric, label, &[1, 1]), None);
        assert_eq!(recover_value(&metric, label, &[1, 2]).unwrap(), label);
    }
}

#[test]
fn index_of_another_label_or_out_of_range_is_an_invalid_layer() {
    let metric = parse_attribute("values = ['a', 'b']").unwrap();
    let secrets = LayerSecrets::derive(&metric, EPOCH, 0, Tag::ROOT, "b", &[1; 64]).unwrap();
    for (labels, is_valid) in [("'a', 'b'", true), ("'b', 'a'", false), ("'b'", false)] {
        let reader = parse_attribute(&format!("values = [{labels}]")).unwrap();
        let (mut record, _) = seal_record(&metric, "b", 1);
        let (mut context, layer) = split_record(&mut record).unwrap();
        let format = &reader.layer_formats()[0];
        let result =
            LayerCipher::new(&secrets.derive_key()).open_layer(&mut context, layer, b"b", format);
        assert_eq!(result.is_ok(), is_valid, "{labels}");
    }
}

#[test]
fn value_outside_an_enumeration_without_a_fallback_is_refused() {
    let metric = parse_attribute("values = ['a']").unwrap();
    let expected = ValueError::NotListed("a".into());
    assert_eq!(metric.encode_values(&["A"]), Err(expected.clone()));
    assert_eq!(build_oprf_input(&metric, EPOCH, &["A"]), Err(expected));
}

#[test]
fn equal_enumerations_share_their_memory_until_no_metric_has_them() {
    let parse_labels = |label: &str| {
        let metric = parse_attribute(&format!("values = ['{label}']")).unwrap();
        metric.attributes()[0].values.clone().unwrap()
    };
    let (kept, dropped) = (
        parse_labels("kept"),
        Arc::downgrade(&parse_labels("dropped")),
    );
    (0..1000).for_each(|index| drop(parse_labels(&index.to_string())));
    assert!(Arc::ptr_eq(&kept, &parse_labels("kept")));
    assert!(dropped.upgrade().is_none());
}

#[test]
fn invalid_labels_are_refused() {
    let too_many_labels = Vec::from_iter((0..=MAX_LABEL_COUNT).map(|index| index.to_string()));
    for (fields, expected) in [
        ("values = []", "has 0 labels"),
        (&format!("values = {too_many_labels:?}"), "has 4097 labels"),
        ("values = ['a', 'a']", "\"a\" occurs more than once"),
        ("values = ['abc'], max_bytes = 2", "exceeds max_bytes 2"),
        ("values = ['a'], fallback = 'b'", "fallback is \"b\""),
        ("fallback = 'b'", "fallback is \"b\""),
        ("values = ['a'], boundaries = [1]", "at most one of"),
        ("boundaries = []", "has 0 numbers"),
        (
            &format!("boundaries = {:?}", Vec::from_iter(0..202)),
            "has 202 numbers",
        ),
        ("boundaries = [1, 1]", "expected ascending order"),
    ] {
        let message = parse_attribute(fields).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn each_new_field_changes_the_digest_and_survives_both_encodings() {
    let metrics = [
        parse_attribute("max_bytes = 30"),
        parse_metric("compact = true\nattributes = [{ name = 'a' }]"),
        parse_metric("schedule = 'day'\nattributes = [{ name = 'a' }]"),
        parse_metric(
            "mode = 'single_value'\ncompact = true\n\
             attributes = [{ name = 'a', buckets = { scale = 'linear', min = 0, max = 9, step = 3 } }]",
        ),
        parse_attribute("values = ['a', 'b']"),
        parse_attribute("values = ['b', 'a']"),
        parse_attribute("values = ['a', 'b'], fallback = 'a'"),
        parse_attribute("values = ['a', 'b'], fallback = 'b'"),
        parse_attribute("boundaries = [1]"),
        parse_attribute("boundaries = [2]"),
    ]
    .map(Result::unwrap);
    for (index, metric) in metrics.iter().enumerate() {
        assert!(!metrics[..index].contains(metric), "{metric:?}");
        assert_eq!([metric.is_in_v1(), metric.is_in_v4()], [index == 0; 2]);
        let bytes = postcard::to_allocvec(&(metric, 7u8)).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok((metric.clone(), 7u8)));
        let json = serde_json::to_string(metric).unwrap();
        assert_eq!(serde_json::from_str::<Metric>(&json).unwrap(), *metric);
    }
}

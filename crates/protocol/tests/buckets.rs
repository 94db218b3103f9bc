//! Numeric attributes. The TypeScript client checks the same vectors.

use std::collections::BTreeMap;

use asterism_protocol::Metric;

#[derive(serde::Deserialize)]
struct Vector {
    metric: Metric,
    digest: String,
    labels: BTreeMap<String, Option<String>>,
}

#[test]
fn digests_and_labels_match_vectors() {
    let vectors: [Vector; 3] =
        serde_json::from_str(include_str!("data/bucket-vectors.json")).unwrap();
    for Vector {
        metric,
        digest,
        labels,
    } in vectors
    {
        assert_eq!(hex::encode(metric.digest()), digest);
        assert!(!metric.is_in_v1());
        for (number, label) in labels {
            assert_eq!(
                metric.encode_values(&[&number]).ok(),
                label.map(|label| vec![label]),
                "{number:?}"
            );
        }
        let bytes = postcard::to_allocvec(&(&metric, 7u8)).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok((metric, 7u8)));
    }
}

#[test]
fn invalid_buckets_are_refused() {
    for (scale, min, max, step, expected) in [
        ("linear", 0, 200, 1, "accepted"),
        ("linear", 0, 201, 1, "more than 200 buckets"),
        ("linear", 5, 5, 1, "expected less than max 5"),
        ("linear", 0, 1000, 100, "exceeds max_bytes 9"),
        ("exponential", 0, 9, 0, "step is 0"),
        ("exponential", -1, 9, 50, "min is -1"),
    ] {
        let buckets = format!("{{ scale = '{scale}', min = {min}, max = {max}, step = {step} }}");
        let source = format!(
            "name = 'm'\nattributes = [{{ name = 'a', max_bytes = 9, buckets = {buckets} }}]"
        );
        let result = toml::from_str::<Metric>(&source);
        let message = result.map_or_else(|error| error.to_string(), |_| "accepted".into());
        assert!(message.contains(expected), "{message}");
    }
}

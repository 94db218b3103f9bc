//! Conformance with the test vectors of protocol version 1.

use std::collections::HashSet;

use asterism_protocol::*;
use serde::Deserialize;

#[derive(Deserialize)]
struct Vectors {
    metric: Metric,
    #[serde(with = "hex")]
    metric_digest: [u8; 32],
    epoch: Epoch,
    #[serde(with = "hex")]
    client_secret: [u8; 32],
    reports: Vec<ReportVector>,
}

#[derive(Deserialize)]
struct ReportVector {
    values: Vec<String>,
    slot: Slot,
    #[serde(with = "hex")]
    nonce: [u8; 12],
    layers: Vec<LayerVector>,
    #[serde(with = "hex")]
    report: Vec<u8>,
}

#[derive(Deserialize)]
struct LayerVector {
    #[serde(with = "hex")]
    oprf_input: Vec<u8>,
    #[serde(with = "hex")]
    randomness: [u8; 64],
    #[serde(with = "hex")]
    key: [u8; 16],
    #[serde(with = "hex")]
    tag: [u8; 16],
    #[serde(with = "hex")]
    share: Vec<u8>,
}

const STANDARD_VECTORS: &str = include_str!("data/protocol-vectors.json");
const COMPACT_VECTORS: &str = include_str!("data/compact-vectors.json");

fn load_vectors() -> [Vectors; 2] {
    [STANDARD_VECTORS, COMPACT_VECTORS].map(|text| {
        let vectors: Vectors = serde_json::from_str(text).unwrap();
        assert_eq!(vectors.reports.len(), 3);
        vectors
    })
}

/// Iterates over the reports of both layouts, each with its metric.
fn iterate_reports() -> impl Iterator<Item = (Metric, ReportVector)> {
    (load_vectors().into_iter())
        .flat_map(|vectors| std::iter::repeat(vectors.metric).zip(vectors.reports))
}

#[test]
fn sealing_reproduces_vectors() {
    load_vectors().into_iter().for_each(check_sealing);
}

fn check_sealing(vectors: Vectors) {
    let Vectors {
        metric,
        metric_digest,
        epoch,
        client_secret,
        reports,
    } = vectors;
    assert_eq!(*metric.digest(), metric_digest);
    let client_secret = ClientSecret::new(&client_secret);
    let mut shared_tags = HashSet::new();
    for vector in reports {
        let mut layers = Vec::new();
        let mut parent_tag = Tag::ROOT;
        for (index, expected) in vector.layers.iter().enumerate() {
            let oprf_input = build_oprf_input(&metric, epoch, &vector.values[..=index]).unwrap();
            assert_eq!(oprf_input, expected.oprf_input);
            let secrets = LayerSecrets::derive(
                &metric,
                epoch,
                index,
                parent_tag,
                &vector.values[index],
                &expected.randomness,
            )
            .unwrap();
            assert_eq!(secrets.tag().0, expected.tag);
            assert_eq!(secrets.derive_key().0, expected.key);
            let share = if shared_tags.insert(secrets.tag()) {
                secrets.compute_share(&client_secret)
            } else {
                Share::ABSENT
            };
            assert_eq!(metric.layout().encode_share(&share), expected.share);
            parent_tag = secrets.tag();
            layers.push((secrets, share));
        }
        let header = Header {
            metric_id: metric.id(),
            epoch,
            slot: vector.slot,
            nonce: vector.nonce,
        };
        let mut output = b"prefix".to_vec();
        seal_report(
            &header,
            layers.iter().map(|(secrets, share)| (secrets, *share)),
            &mut output,
        );
        assert_eq!(output.strip_prefix(b"prefix").unwrap(), vector.report);
        assert_eq!(metric.report_size_bytes(), vector.report.len());
        assert_eq!(Header::parse(&vector.report), Ok(header));
    }
}

/// Returns the share flag of each layer of `report` that opens with the keys of `vector`.
fn open_report(metric: &Metric, vector: &ReportVector, mut report: Vec<u8>) -> Vec<bool> {
    let mut share_flags = Vec::new();
    let Some((mut context, mut layer)) = split_report(&mut report) else {
        return share_flags;
    };
    for (index, format) in metric.layer_formats().iter().enumerate() {
        let share_flag = metric.layout().has_share(layer);
        let cipher = LayerCipher::new(&LayerKey(vector.layers[index].key));
        match cipher.open_layer(&mut context, layer, vector.values[index].as_bytes(), format) {
            Ok(inner_layer) => layer = inner_layer,
            Err(InvalidLayer) => return share_flags,
        }
        assert_eq!(context.parent_tag().0, vector.layers[index].tag);
        share_flags.push(share_flag);
    }
    assert_eq!(read_tag(layer), None);
    share_flags
}

#[test]
fn every_layer_of_vectors_opens() {
    for (metric, vector) in iterate_reports() {
        let expected: Vec<_> = vector
            .layers
            .iter()
            .map(|layer| layer.share.iter().any(|&byte| byte != 0))
            .collect();
        assert_eq!(
            open_report(&metric, &vector, vector.report.clone()),
            expected
        );
    }
}

#[test]
fn every_bit_flip_and_truncation_invalidates_first_layer() {
    for (metric, vector) in iterate_reports() {
        for offset in 0..vector.report.len() {
            let truncated = vector.report[..offset].to_vec();
            assert_eq!(
                Header::parse(&truncated).is_ok(),
                offset >= HEADER_SIZE_BYTES
            );
            assert!(open_report(&metric, &vector, truncated).is_empty());
            for bit in 0..8 {
                let mut report = vector.report.clone();
                report[offset] ^= 1 << bit;
                assert_eq!(Header::parse(&report).is_ok(), offset != 0);
                assert!(
                    open_report(&metric, &vector, report).is_empty(),
                    "offset={offset}"
                );
            }
        }
    }
}

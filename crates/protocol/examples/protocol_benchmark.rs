//! Times sealing, opening and recovery at threshold 50 on one core.
//!
//! `cargo run --release -p asterism-protocol --example protocol_benchmark`

use std::hint::black_box;
use std::time::Instant;

use asterism_protocol::*;
use rand::prelude::*;

const EPOCH: Epoch = Epoch::new(1);
const VALUE: &str = "value";

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    for layer_count in [3, 8] {
        println!("{layer_count} layers: minimum, median and maximum of 9 runs");
        let attributes =
            (0..layer_count).map(|index| Attribute::new(format!("a{index}"), DEFAULT_MAX_BYTES));
        let metric = Metric::new("benchmark", DEFAULT_THRESHOLD, attributes.collect()).unwrap();
        let mut layers: Vec<LayerSecrets> = Vec::new();
        for index in 0..layer_count {
            let parent_tag = layers.last().map_or(Tag::ROOT, LayerSecrets::tag);
            layers.push(
                LayerSecrets::derive(&metric, EPOCH, index, parent_tag, VALUE, &rng.random())
                    .unwrap(),
            );
        }
        let header = Header {
            metric_id: metric.id(),
            epoch: EPOCH,
            slot: Slot(0),
            nonce: rng.random(),
        };
        measure_reports(&metric, &header, &layers);
        for (valid_count, invalid_count) in [(50, 0), (50, 2), (306, 256), (0, 100_000)] {
            let mut shares: Vec<_> = (0..valid_count)
                .map(|_| layers[0].compute_share(&ClientSecret::new(&rng.random())))
                .collect();
            shares.extend((0..invalid_count).map(|_| Share(rng.random())));
            shares.shuffle(&mut rng);
            let name = format!("recover, {valid_count} valid, {invalid_count} invalid");
            measure_recovery(&name, &metric, &header, &layers, &shares, valid_count > 0);
        }
    }
}

fn measure_reports(metric: &Metric, header: &Header, layers: &[LayerSecrets]) {
    measure_operation("derive one layer's secrets", 5_000, || {
        LayerSecrets::derive(metric, EPOCH, 0, Tag::ROOT, VALUE, black_box(&[1; 64]))
    });
    let client_secret = ClientSecret::new(&[1; 32]);
    measure_operation("compute one share", 50_000, || {
        layers[0].compute_share(black_box(&client_secret))
    });
    let key = layers[0].derive_key();
    measure_operation("expand one key", 50_000, || LayerCipher::new(&key));
    let mut report = Vec::new();
    measure_operation("seal all layers", 50_000, || {
        report.clear();
        seal_report(
            header,
            layers.iter().map(|layer| (layer, Share::ABSENT)),
            &mut report,
        );
    });
    let ciphers: Vec<_> = layers
        .iter()
        .map(|layer| LayerCipher::new(&layer.derive_key()))
        .collect();
    let mut buffer = report.clone();
    measure_operation("open all layers", 50_000, || {
        buffer.copy_from_slice(&report);
        let (mut context, mut layer) = split_report(&mut buffer).unwrap();
        for (cipher, format) in ciphers.iter().zip(metric.layer_formats()) {
            layer = cipher
                .open_layer(&mut context, layer, VALUE.as_bytes(), format)
                .unwrap();
        }
    });
}

fn measure_recovery(
    name: &str,
    metric: &Metric,
    header: &Header,
    layers: &[LayerSecrets],
    shares: &[Share],
    is_reveal_expected: bool,
) {
    let build_record = |&share: &Share| {
        let mut report = Vec::new();
        seal_report(
            header,
            layers.iter().map(|layer| (layer, share)),
            &mut report,
        );
        let (context, layer) = split_report(&mut report).unwrap();
        [&context.0[..], layer].concat()
    };
    let records: Vec<_> = shares.iter().map(build_record).collect();
    let group = GroupDescriptor {
        metric,
        epoch: EPOCH,
        layer_index: 0,
        parent_tag: Tag::ROOT,
        tag: layers[0].tag(),
    };
    measure_operation(name, 10_000_usize.div_ceil(records.len()), || {
        let mut attempt = RecoveryAttempt::new(0);
        let is_revealed = records
            .iter()
            .any(|record| attempt.add_record(&group, record).is_some())
            || attempt.finish(&group).is_ok();
        assert_eq!(is_revealed, is_reveal_expected);
    });
}

fn measure_operation<T>(name: &str, iteration_count: usize, mut operation: impl FnMut() -> T) {
    let mut durations_us = [(); 9].map(|()| {
        let start = Instant::now();
        for _ in 0..iteration_count {
            black_box(operation());
        }
        start.elapsed().as_secs_f64() * 1e6 / iteration_count as f64
    });
    durations_us.sort_by(f64::total_cmp);
    let [minimum, _, _, _, median, .., maximum] = durations_us;
    println!("  {name:<34}{minimum:>12.3}{median:>12.3}{maximum:>12.3} µs");
}

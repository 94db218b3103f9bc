//! A batch of reports. The input is XORed with a valid batch, so that it reaches key recovery.

#![no_main]

use std::collections::BTreeSet;
use std::sync::LazyLock;

use asterism_protocol::{
    Attribute, ClientSecret, Epoch, GroupDescriptor, Header, LayerSecrets, Metric,
    RANDOMNESS_SIZE_BYTES, RecoveryAttempt, SHARE_SIZE_BYTES, Slot, TAG_SIZE_BYTES, Tag,
    append_to_batch, parse_batch, seal_report, split_report,
};

const EPOCH: Epoch = Epoch::new(1);
const THRESHOLD: u8 = 3;
const VALUE: &str = "es-MX";

static METRIC: LazyLock<Metric> = LazyLock::new(|| {
    Metric::new(
        "language",
        THRESHOLD.into(),
        vec![Attribute::new("locale", 8)],
    )
    .unwrap()
});
static SECRETS: LazyLock<LayerSecrets> = LazyLock::new(|| {
    LayerSecrets::derive(
        &METRIC,
        EPOCH,
        0,
        Tag::ROOT,
        VALUE,
        &[1; RANDOMNESS_SIZE_BYTES],
    )
    .unwrap()
});
/// `THRESHOLD` clients, with two reports each.
static BATCH: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut batch = Vec::new();
    for index in 0..2 * THRESHOLD {
        let header = Header {
            metric_id: METRIC.id(),
            epoch: EPOCH,
            slot: Slot(0),
            nonce: [index; _],
        };
        let share = SECRETS.compute_share(&ClientSecret::new(&[index / 2; _]));
        let mut report = Vec::new();
        seal_report(&header, [(&*SECRETS, share)], &mut report);
        append_to_batch(&mut batch, &report);
    }
    batch
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut batch = BATCH.clone();
    batch.resize(batch.len().max(input.len()), 0);
    batch
        .iter_mut()
        .zip(input)
        .for_each(|(byte, mask)| *byte ^= mask);
    let Ok(reports) = parse_batch(&batch) else {
        return;
    };

    let group = GroupDescriptor {
        metric: &METRIC,
        epoch: EPOCH,
        layer_index: 0,
        parent_tag: Tag::ROOT,
        tag: SECRETS.tag(),
    };
    let (mut attempt, mut recovered, mut shares) = (RecoveryAttempt::new(0), None, BTreeSet::new());
    for report in reports {
        let Ok(header) = Header::parse(report) else {
            continue;
        };
        assert!(report.starts_with(&header.encode()));
        if let Some((context, layer)) = split_report(&mut report.to_vec()) {
            shares.insert(layer[TAG_SIZE_BYTES..][..SHARE_SIZE_BYTES].to_vec());
            recovered =
                recovered.or_else(|| attempt.add_record(&group, &[&context.0, &*layer].concat()));
        }
    }
    let clients = (0..THRESHOLD).map(|index| ClientSecret::new(&[index; _]));
    let mut valid_shares = clients.map(|client| SECRETS.compute_share(&client));
    match recovered.or_else(|| attempt.finish(&group).ok()) {
        Some(recovered) => {
            assert_eq!(recovered.value, VALUE);
            assert!(
                valid_shares.all(|share| shares.contains(&share.0[..])),
                "revealed below the threshold"
            );
        }
        None => assert!(!batch.starts_with(&BATCH), "the valid reports stay sealed"),
    }
});

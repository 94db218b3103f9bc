//! Compares keyed hashes on the report sizes of the two reference workloads.
//!
//! Run `cargo run --release -p asterism-shard --example report_id_benchmark`.

use std::hint::black_box;
use std::time::Instant;

use asterism_shard::ReportIdHasher;
use aws_lc_rs::aead::{AES_128_GCM, AES_128_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use sha2::{Digest, Sha256};
use siphasher::sip128::{SipHasher13, SipHasher24};

const REPORT_SIZES: [usize; 2] = [315, 795];
const RUN_COUNT: usize = 9;
const HASH_COUNT: u32 = 200_000;

fn main() {
    let hasher = ReportIdHasher::new(&[1; 32]);
    measure_hash("AEGIS-128L MAC", |report| hasher.hash_report(report));
    for (name, algorithm) in [
        ("GMAC", &AES_128_GCM),
        ("AES-GCM-SIV tag", &AES_128_GCM_SIV),
    ] {
        let key =
            LessSafeKey::new(UnboundKey::new(algorithm, &[1; 16]).expect("the key has 128 bits"));
        measure_hash(name, |report| {
            key.seal_in_place_separate_tag(
                Nonce::assume_unique_for_key([0; 12]),
                Aad::from(report),
                &mut [],
            )
        });
    }
    measure_hash("SipHash-2-4", |report| {
        SipHasher24::new_with_key(&[1; 16]).hash(report)
    });
    measure_hash("SipHash-1-3", |report| {
        SipHasher13::new_with_key(&[1; 16]).hash(report)
    });
    measure_hash("SHA-256", |report| {
        Sha256::new_with_prefix([1; 32])
            .chain_update(report)
            .finalize()
    });
}

fn measure_hash<T>(name: &str, hash_report: impl Fn(&[u8]) -> T) {
    print!("{name:<16}");
    for size_bytes in REPORT_SIZES {
        let report = vec![7; size_bytes];
        let mut durations = [(); RUN_COUNT].map(|()| {
            let start = Instant::now();
            (0..HASH_COUNT).for_each(|_| drop(black_box(hash_report(black_box(&report)))));
            start.elapsed() / HASH_COUNT
        });
        durations.sort();
        print!(
            "  {size_bytes} B: median {:>6?}, worst {:>6?}",
            durations[RUN_COUNT / 2],
            durations[RUN_COUNT - 1]
        );
    }
    println!();
}

//! CPU time of X25519, of a key exchange and of the OPRF on each backend of this processor. The products
//! are checked.
//!
//! `cargo run --release -p asterism-lanes --example curve_cost -- [BATCH_SIZE]...`
//!
//! With `ASTERISM_CURVE_BACKEND`, it times only that backend, which suits a profiler.

use std::error::Error;
use std::hint::black_box;

use asterism_lanes::{
    BACKEND_VARIABLE, Backend, X25519Exchange, X25519Key, check_backend, exchange_x25519_keys_with,
    get_backend, has_disagreed,
};
use asterism_oprf::{BlindedBatch, ServerKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use cpu_time::ThreadTime;

const DEFAULT_BATCH_SIZES: [usize; 5] = [8, 18, 40, 75, 200];
const SAMPLE_COUNT: usize = 101;

fn main() -> Result<(), Box<dyn Error>> {
    check_backend()?;
    let arguments = std::env::args().skip(1).map(|text| text.parse());
    let mut batch_sizes = arguments.collect::<Result<Vec<usize>, _>>()?;
    if batch_sizes.is_empty() {
        batch_sizes.extend(DEFAULT_BATCH_SIZES);
    }
    println!("µs of CPU time per point: median (minimum) of {SAMPLE_COUNT} batches");

    let key = X25519Key::new(&rand::random());
    for &batch_size in &batch_sizes {
        let points: Vec<[u8; 32]> = rand::random_iter().take(batch_size).collect();
        let expected = key.multiply_points_with(Backend::Library, &points);
        let multiply = |backend| key.multiply_points_with(backend, &points);
        for backend in Backend::list_supported() {
            assert_eq!(multiply(backend), expected, "backend={backend}");
        }
        print_costs("X25519", batch_size, multiply);
        let exchange = |backend| exchange_keys(backend, &points);
        print_costs("Key exchange", batch_size, exchange);
    }

    let key = ServerKey::derive(&rand::random(), b"");
    for &batch_size in &batch_sizes {
        let inputs = rand::random_iter::<[u8; 60]>().take(batch_size);
        let batch = BlindedBatch::new(inputs, &mut rand::rng())?;
        let elements = &batch.request().as_chunks().0[..batch_size];
        let multiply = |backend| key.multiply_elements_with(&backend, elements);
        for backend in Backend::list_supported() {
            assert_eq!(
                multiply(backend),
                key.multiply_elements(elements),
                "backend={backend}"
            );
        }
        print_costs("OPRF", batch_size, multiply);
        print_costs("OPRF with proof", batch_size, |backend| {
            key.evaluate_batch_with(&backend, elements.as_flattened(), &mut rand::rng())
        });
    }
    assert!(!has_disagreed(), "the lanes disagreed with the library");
    Ok(())
}

/// Returns the public key and the shared secret of an ephemeral exchange with each of `points`.
fn exchange_keys(backend: Backend, points: &[[u8; 32]]) -> Vec<([u8; 32], [u8; 32])> {
    if let Some(exchanges) = exchange_x25519_keys_with(backend, points) {
        let get_result = |exchange: &X25519Exchange| (exchange.public_key, *exchange.shared_secret);
        return exchanges.iter().map(get_result).collect();
    }
    let exchange_with_library = |point| {
        let key = PrivateKey::generate(&X25519).ok()?;
        let public_key = key.compute_public_key().ok()?.as_ref().try_into().ok()?;
        let point = UnparsedPublicKey::new(&X25519, point);
        let secret = agree(&key, point, (), |secret| secret.try_into().map_err(drop));
        Some((public_key, secret.ok()?))
    };
    let results = points.iter().map(exchange_with_library);
    results
        .map(|result| result.expect("a random point has no low order"))
        .collect()
}

/// The backends alternate, so that each sees the same load on the machine.
fn print_costs<T>(name: &str, batch_size: usize, run_batch: impl Fn(Backend) -> T) {
    let mut backends = Backend::list_supported();
    if std::env::var_os(BACKEND_VARIABLE).is_some() {
        backends = vec![get_backend()];
    }
    let mut samples_us = vec![Vec::new(); backends.len()];
    for _ in 0..SAMPLE_COUNT {
        for (backend, samples_us) in backends.iter().zip(&mut samples_us) {
            let start = ThreadTime::now();
            black_box(run_batch(*backend));
            samples_us.push(start.elapsed().as_secs_f64() * 1e6 / batch_size as f64);
        }
    }
    print!("{name:<16}{batch_size:5} per batch");
    for (backend, samples_us) in backends.iter().zip(&mut samples_us) {
        samples_us.sort_by(f64::total_cmp);
        let (median_us, min_us) = (samples_us[SAMPLE_COUNT / 2], samples_us[0]);
        print!("{backend:>10} {median_us:6.2} ({min_us:6.2})");
    }
    println!();
}

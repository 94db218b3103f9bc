//! The HTTP fast path must answer each request correctly, however its clients behave.

#![no_main]

use std::sync::LazyLock;

use rcgen::{CertifiedKey, KeyPair, generate_simple_self_signed};

static IDENTITY: LazyLock<CertifiedKey<KeyPair>> =
    LazyLock::new(|| generate_simple_self_signed(["a".to_owned()]).unwrap());

libfuzzer_sys::fuzz_target!(init: ignore_broken_pipes(), |script: &[u8]| {
    let private_key = IDENTITY.signing_key.serialized_der();
    asterism_http::run_connection_script(script, IDENTITY.cert.der(), private_key);
});

/// Rust's own `main` does this, but libFuzzer's does not.
fn ignore_broken_pipes() {
    // SAFETY: It installs no handler.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
}

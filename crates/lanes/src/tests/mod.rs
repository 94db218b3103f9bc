//! The evidence for the lane arithmetic. Each test runs every backend that the processor supports.

mod bounds;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod constant_time;
mod defects;
mod differential;
mod interval;
#[cfg(target_arch = "x86_64")]
mod scheduled_step;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[allow(unsafe_code)]
mod tracer;

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::Backend;

fn list_lane_backends() -> Vec<Backend> {
    let mut backends = Backend::list_supported();
    backends.retain(|backend| *backend != Backend::Library);
    backends
}

fn generate_scalar(rng: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

fn generate_elements(rng: &mut StdRng, element_count: usize) -> Vec<[u8; 32]> {
    let generate_element = |_| RistrettoPoint::mul_base(&generate_scalar(rng)).compress().0;
    (0..element_count).map(generate_element).collect()
}

#[test]
fn backend_is_selected_by_name_or_else_by_speed() {
    let supported = Backend::list_supported();
    assert_eq!(Backend::select("").unwrap(), supported[0]);
    for backend in supported {
        assert_eq!(Backend::select(backend.name()).unwrap(), backend);
    }
    let message = Backend::select("neon").unwrap_err().to_string();
    assert!(
        message.starts_with("ASTERISM_CURVE_BACKEND is \"neon\""),
        "{message}"
    );
    assert!(message.ends_with("library"), "{message}");
}

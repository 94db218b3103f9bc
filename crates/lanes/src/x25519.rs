//! X25519 (RFC 7748) of many points with one private key.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use zeroize::Zeroizing;

use crate::backend::{Backend, get_backend, report_disagreement};
use crate::montgomery::{X25519Kernel, clamp_scalar};

/// An X25519 private key. Erased on drop.
pub struct X25519Key {
    // Boxed so that moving an `X25519Key` leaves no copy of the scalar behind.
    clamped_scalar: Box<Zeroizing<[u8; 32]>>,
    library_key: PrivateKey,
}

impl X25519Key {
    /// Clamps `private_key` as RFC 7748 specifies.
    pub fn new(private_key: &[u8; 32]) -> Self {
        let library_key = PrivateKey::from_private_key(&X25519, private_key)
            .expect("any 32 bytes are an X25519 private key");
        let mut clamped_scalar = Box::new(Zeroizing::new([0; 32]));
        clamped_scalar.copy_from_slice(private_key);
        clamp_scalar(&mut clamped_scalar);
        Self {
            clamped_scalar,
            library_key,
        }
    }

    /// The product of the key and the base point.
    pub fn public_key(&self) -> [u8; 32] {
        let mut base_point = [0; 32];
        base_point[0] = 9;
        multiply_with_library(&self.library_key, &base_point)
    }

    /// Returns the shared secret of each of `points`. That of a low-order point is all zero, and
    /// the caller must reject it.
    ///
    /// A secret must be authenticated before anything that depends on it is sent, and passed to
    /// [`correct_product`](Self::correct_product) if it is rejected.
    pub fn multiply_points(&self, points: &[[u8; 32]]) -> Zeroizing<Vec<[u8; 32]>> {
        self.multiply_points_with(get_backend(), points)
    }

    /// [`multiply_points`](Self::multiply_points) on a given backend, for tests and measurements.
    pub fn multiply_points_with(
        &self,
        backend: Backend,
        points: &[[u8; 32]],
    ) -> Zeroizing<Vec<[u8; 32]>> {
        let kernel = X25519Kernel {
            clamped_scalar: &self.clamped_scalar,
            points,
        };
        // A whole vector costs about as much as two points in the library.
        if points.len() > 1
            && let Some(products) = backend.run_kernel(kernel)
        {
            return products;
        }
        let multiply = |point| multiply_with_library(&self.library_key, point);
        Zeroizing::new(points.iter().map(multiply).collect())
    }

    /// Returns the library's result for `point` if it differs from `product`, which was zero or did
    /// not open its message, and then turns the lanes off. Without this, a defect would lose
    /// messages, and which ones open would disclose bits of the key.
    pub fn correct_product(
        &self,
        point: &[u8; 32],
        product: &[u8; 32],
    ) -> Option<Zeroizing<[u8; 32]>> {
        let expected = Zeroizing::new(multiply_with_library(&self.library_key, point));
        verify_slices_are_equal(&*expected, product).err()?;
        report_disagreement("an X25519 multiplication");
        Some(expected)
    }
}

pub(crate) fn multiply_with_library(key: &PrivateKey, point: &[u8; 32]) -> [u8; 32] {
    let point = UnparsedPublicKey::new(&X25519, point);
    // The library returns an error instead of an all-zero secret.
    agree(key, point, (), |secret| secret.try_into().map_err(drop)).unwrap_or_default()
}

//! Shamir shares, and the client secret that fixes their `x`.

use std::fmt;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::field::{FieldElement, MODULUS, reduce_once};
use crate::mode::SAMPLING_LIMIT;
use crate::report::copy_prefix;
use crate::{Layout, Metric, SHARE_SIZE_BYTES, Tag};

const COORDINATE_SIZE_BYTES: usize = SHARE_SIZE_BYTES / 2;

/// `u128(x) || u128(y)`. A layer's share field omits the bytes of `x` that its [`Layout`] keeps zero.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(pub [u8; SHARE_SIZE_BYTES]);

impl Share {
    /// The share field of a client that has already sent its share for the layer's tag.
    pub const ABSENT: Self = Self([0; SHARE_SIZE_BYTES]);

    /// Returns whether `0 < x < p` and `y < p`. Any other content is equivalent to [`Self::ABSENT`].
    #[inline]
    pub fn is_present(&self) -> bool {
        (1..MODULUS).contains(&self.read_coordinate(0)) && self.read_coordinate(1) < MODULUS
    }

    pub(crate) fn x(&self) -> FieldElement {
        FieldElement::from_integer(self.read_coordinate(0))
    }

    pub(crate) fn y(&self) -> FieldElement {
        FieldElement::from_integer(self.read_coordinate(1))
    }

    pub(crate) fn from_point(x: FieldElement, y: FieldElement) -> Self {
        Self(copy_prefix([x.to_bytes(), y.to_bytes()].as_flattened()))
    }

    #[inline]
    fn read_coordinate(&self, index: usize) -> u128 {
        u128::from_be_bytes(copy_prefix(&self.0[index * COORDINATE_SIZE_BYTES..]))
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Share(..)")
    }
}

/// A client's secret for one epoch, with its HMAC state precomputed. It is zeroized on drop.
#[derive(Clone)]
pub struct ClientSecret(Hmac<Sha256>);

impl ClientSecret {
    /// Wraps 32 random bytes, which the client must persist until the epoch closes.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Hmac::new_from_slice(secret).expect("HMAC accepts a key of any length"))
    }

    /// Returns whether the client is in this epoch's sample of `metric`. The secret fixes the draw, so
    /// that no retry, restart or further measurement gives a second chance.
    pub fn is_sampled(&self, metric: &Metric) -> bool {
        let mut mac = self.0.clone();
        mac.update(b"asterism-v1 sample");
        mac.update(metric.digest());
        u32::from_be_bytes(copy_prefix(mac.finalize().as_bytes())) < SAMPLING_LIMIT
    }

    pub(crate) fn derive_x(&self, tag: Tag, layout: Layout) -> FieldElement {
        let mut mac = self.0.clone();
        mac.update(b"asterism-v1 x");
        mac.update(&tag.0);
        let integer = u128::from_be_bytes(copy_prefix(mac.finalize().as_bytes()));
        let omitted_bits = 8 * (COORDINATE_SIZE_BYTES - layout.x_size_bytes());
        let max_x = (u128::MAX >> omitted_bits).min(MODULUS - 1);
        FieldElement::ONE + FieldElement::from_integer(reduce_once(integer >> omitted_bits, max_x))
    }
}

impl fmt::Debug for ClientSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClientSecret(..)")
    }
}

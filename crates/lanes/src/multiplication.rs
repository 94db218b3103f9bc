//! Multiplication of edwards25519 points by one secret scalar, with the Montgomery ladder.
//!
//! The point (x, y) is (u, u/x) with u = (1 + y) / (1 - y) on the curve -(A + 2)v² = u³ + Au² + u. A
//! decoded element is also represented by (-x, -y), whose u is the square of its encoding.

use crate::edwards::Point;
use crate::field::{Element, Multiplier};
use crate::montgomery::{Scalars, run_ladder};
use crate::ristretto::DecodedPoints;
use crate::secret_buffer::SecretBuffer;
use crate::vector::Vector;

const A: u64 = 486_662;
const SCALAR_BITS: usize = 253;

/// Multiplies every lane of `inputs` by `scalar`, in constant time. A product of the identity may
/// have only zero coordinates. `scalar` must not be -1 modulo the group's order.
#[inline(always)]
pub(crate) fn multiply_points<M: Multiplier>(
    inputs: &DecodedPoints<M>,
    scalar: &[u8; 32],
) -> SecretBuffer<Point<M>> {
    let mut products = SecretBuffer::with_capacity(inputs.points.len());
    for (point, u) in inputs.points.iter().zip(&inputs.squared_encodings) {
        let multiples = run_ladder(&Scalars::splat(scalar), SCALAR_BITS, u);
        products.push(recover_point(&point.x, u, &multiples));
    }
    products
}

/// Returns kP, given the projective u of kP and of (k + 1)P, where P has the coordinates `-x` and `u`.
#[inline(always)]
fn recover_point<M: Multiplier>(
    x: &Element<M>,
    u: &Element<M>,
    multiples: &[Element<M>; 4],
) -> Point<M> {
    M::Vector::call(
        #[inline(always)]
        || {
            // The addition law for kP + P, solved for the v of kP.
            let [u_1, z_1, u_2, z_2] = *multiples;
            let (uz, az) = (*u * z_1, z_1 * Element::splat(&[2 * A, 0, 0, 0]));
            let sum = (u_1 + uz + az).carry() * (*u * u_1 + z_1).carry() - az * z_1;
            let v_numerator = sum.carry() * z_2 - (u_1 - uz).carry().square() * u_2;

            let x_numerator = uz * (u_1 * z_2);
            let x_numerator = x_numerator * Element::splat(&[2 * (A + 2), 0, 0, 0]);
            let x_denominator = *x * v_numerator.carry();
            let (y_numerator, y_denominator) = ((u_1 - z_1).carry(), (u_1 + z_1).carry());
            Point {
                x: x_numerator * y_denominator,
                y: y_numerator * x_denominator,
                z: x_denominator * y_denominator,
                t: x_numerator * y_numerator,
            }
        },
    )
}

//! The ristretto255 encoding (RFC 9496, section 4.3), on one point per lane.

use crate::edwards::Point;
use crate::field::{Element, Multiplier, compute_inverse_square_roots, invert_batch};
use crate::secret_buffer::SecretBuffer;
use crate::vector::{MAX_LANE_COUNT, Vector};

const D: [u64; 4] = [
    0x75eb_4dca_1359_78a3,
    0x0070_0a4d_4141_d8ab,
    0x8cc7_4079_7779_e898,
    0x5203_6cee_2b6f_fe73,
];
const INVSQRT_A_MINUS_D: [u64; 4] = [
    0x99c8_fdaa_805d_40ea,
    0x9d2f_1617_5a41_72be,
    0x16c2_7b91_fe01_d840,
    0x786c_8905_cfaf_fca2,
];

/// Invalid encodings and unused lanes are the identity here.
pub(crate) struct DecodedPoints<M: Multiplier> {
    pub points: Vec<Point<M>>,
    pub squared_encodings: Vec<Element<M>>,
    pub are_valid: bool,
}

/// Decodes public `encodings`. The names are the RFC's.
#[inline(always)]
pub(crate) fn decode_points<M: Multiplier>(encodings: &[[u8; 32]]) -> DecodedPoints<M> {
    M::Vector::call(
        #[inline(always)]
        || {
            let groups = encodings.chunks(Element::<M>::LANE_COUNT);
            let mut partial_results = Vec::with_capacity(groups.len());
            let mut radicands = Vec::with_capacity(groups.len());
            for group in groups {
                let (s, is_canonical) = parse_encodings::<M>(group);
                let ss = s.square();
                let (u1, u2) = ((Element::one() - ss).carry(), (Element::one() + ss).carry());
                let u2_squared = u2.square();
                let v = (-(u1.square() * Element::splat(&D)) - u2_squared).carry();
                radicands.push(v * u2_squared);
                partial_results.push(([s, ss, u1, u2, v], is_canonical));
            }
            let roots = compute_inverse_square_roots(&radicands);
            let mut decoded = DecodedPoints {
                points: Vec::with_capacity(roots.len()),
                squared_encodings: Vec::with_capacity(roots.len()),
                are_valid: true,
            };
            for (index, (root, was_square)) in roots.into_iter().enumerate() {
                let ([s, ss, u1, u2, v], is_canonical) = partial_results[index];
                let den_x = root * u2;
                let den_y = root * den_x * v;
                let x = ((s + s).carry() * den_x).to_absolute();
                let y = u1 * den_y;
                let t = x * y;
                let is_rejected = t.mask_negative().or(y.mask_zero());
                let is_valid =
                    is_rejected.select(M::Vector::splat(0), was_square.and(is_canonical));
                decoded.are_valid &= is_set_in_all_lanes(is_valid);
                let (zero, one) = (Element::zero(), Element::one());
                decoded
                    .squared_encodings
                    .push(Element::select(is_valid, &ss, &zero));
                decoded.points.push(Point {
                    x: Element::select(is_valid, &x, &zero),
                    y: Element::select(is_valid, &y, &one),
                    z: one,
                    t: Element::select(is_valid, &t, &zero),
                });
            }
            decoded
        },
    )
}

/// Decodes public `encodings` without a square root, by verifying the `coordinates` that
/// [`encode_doubles`] claims for them. Returns `None` if any is wrong.
#[inline(always)]
pub(crate) fn verify_coordinates<M: Multiplier>(
    encodings: &[[u8; 32]],
    coordinates: &[[Element<M>; 2]],
) -> Option<Vec<Point<M>>> {
    M::Vector::call(
        #[inline(always)]
        || {
            let mut points = Vec::with_capacity(coordinates.len());
            for (index, group) in encodings.chunks(Element::<M>::LANE_COUNT).enumerate() {
                let (s, is_canonical) = parse_encodings::<M>(group);
                let ([x, y], z, ss) = (coordinates[index], Element::one(), s.square());
                let t = x * y;
                let dtt = t.square() * Element::splat(&D);
                // The encoding determines y, the curve determines x up to its sign.
                let is_valid = is_canonical
                    .and((y * (z + ss).carry() + ss - z).mask_zero())
                    .and((y.square() - x.square() - dtt - z).mask_zero());
                let is_rejected = x.mask_negative().or(t.mask_negative()).or(y.mask_zero());
                if !is_set_in_all_lanes(is_rejected.select(M::Vector::splat(0), is_valid)) {
                    return None;
                }
                points.push(Point { x, y, z, t });
            }
            Some(points)
        },
    )
}

/// Encodes twice each of the first `point_count` lanes of `points`, in constant time. Also returns the
/// x and y to which the encodings decode.
///
/// The double of a point is (e/f, g/h) below. Its encoding needs no square root, only the inverse
/// of efgh, and the whole batch shares one inversion.
#[inline(always)]
pub(crate) fn encode_doubles<M: Multiplier>(
    points: &[Point<M>],
    point_count: usize,
) -> (Vec<[u8; 32]>, Vec<[Element<M>; 2]>) {
    M::Vector::call(
        #[inline(always)]
        || {
            let mut partial_results = SecretBuffer::with_capacity(points.len());
            let mut inverses = SecretBuffer::with_capacity(points.len());
            for point in points {
                let (x, y) = (point.x, point.y);
                let zz = point.z.square();
                let dtt = point.t.square() * Element::splat(&D);
                let e = x * (y + y).carry();
                let (f, h) = ((zz + dtt).carry(), (zz - dtt).carry());
                let g = (y.square() + x.square()).carry();
                let (eg, fh) = (e * g, f * h);
                inverses.push(eg * fh);
                partial_results.push([e, f, g, h, eg, fh]);
            }
            invert_batch(&mut inverses);

            let mut encodings = vec![[0; 32]; point_count];
            let mut coordinates = Vec::with_capacity(points.len());
            for (index, group) in encodings.chunks_mut(Element::<M>::LANE_COUNT).enumerate() {
                let [e, f, g, h, eg, fh] = partial_results[index];
                let z_inverse = eg * inverses[index];
                let t_inverse = fh * inverses[index];
                // Of the four points that represent the element, choose the one whose xy and x are
                // not negative.
                let rotate = (eg * z_inverse).mask_negative();
                let i = Element::sqrt_minus_one();
                let h_inverse = Element::select(rotate, &(-(h * i)).carry(), &f) * z_inverse;
                let (e, g, h) = (
                    Element::select(rotate, &g, &e),
                    Element::select(rotate, &(-e).carry(), &g),
                    Element::select(rotate, &(f * i), &h),
                );
                let x = h * e * z_inverse;
                let is_negative = x.mask_negative();
                let g = g.negate_lanes(is_negative);
                // The inverses are zero for the identity.
                let y = Element::select(x.mask_zero(), &Element::one(), &(g * h_inverse));
                coordinates.push([x.negate_lanes(is_negative), y]);
                let scale = Element::select(rotate, &i, &Element::splat(&INVSQRT_A_MINUS_D));
                let factor = scale * (g * t_inverse);
                ((h - g).carry() * factor).to_absolute().write_bytes(group);
            }
            (encodings, coordinates)
        },
    )
}

/// Returns `s`, and the mask of the lanes in which it is canonical and not negative.
#[inline(always)]
fn parse_encodings<M: Multiplier>(group: &[[u8; 32]]) -> (Element<M>, M::Vector) {
    let s = Element::from_bytes(group);
    let canonical = &mut [[0; 32]; MAX_LANE_COUNT][..group.len()];
    s.write_bytes(canonical);
    let mut mask = [u64::MAX; MAX_LANE_COUNT];
    for (lane, encoding) in group.iter().enumerate() {
        if *encoding != canonical[lane] || encoding[0] & 1 == 1 {
            mask[lane] = 0;
        }
    }
    (s, M::Vector::from_words(&mask))
}

#[inline(always)]
fn is_set_in_all_lanes<V: Vector>(mask: V) -> bool {
    !mask.to_words()[..V::LANE_COUNT].contains(&0)
}

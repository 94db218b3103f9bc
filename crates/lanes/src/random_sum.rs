//! Two sums of edwards25519 points with the same random weights, for the check of a batch.
//!
//! A point's weight is a factor of its vector times a factor of its lane, so nearly all additions are
//! of whole vectors. The sum of the errors is then a polynomial of degree 2 in the factors, which is
//! zero with a probability of at most 2^-39. That suffices, because the factors are drawn after the
//! results are fixed, and the first failure turns the lanes off.

use std::collections::BinaryHeap;

use crate::edwards::Point;
use crate::field::Multiplier;
use crate::vector::Vector;
use crate::weighted_sum::sum_weighted_pairs;

const FACTOR_BITS: u32 = 40;

/// Returns a weighted sum of `left` in lane 0 and that of `right` in lane 1.
#[inline(always)]
pub(crate) fn sum_random_pairs<M: Multiplier>(
    left: Vec<Point<M>>,
    right: Vec<Point<M>>,
) -> Point<M> {
    let generate_factor = || rand::random_range(1..=1_u64 << FACTOR_BITS);
    let vector_factors = Vec::from_iter(left.iter().map(|_| generate_factor()));
    let mut lane_factors = vec![[0; 32]; M::Vector::LANE_COUNT];
    for factor in &mut lane_factors {
        factor[..8].copy_from_slice(&generate_factor().to_le_bytes());
    }
    let [left, right] = sum_vectors([left, right], &vector_factors);
    sum_weighted_pairs(&[left], &[right], &lane_factors)
}

/// Returns the weighted sum of each of `lists`. It reduces the largest of the nonzero `factors` until
/// none is left, using aP + bQ = (a - b)P + b(P + Q).
#[inline(always)]
pub(crate) fn sum_vectors<M: Multiplier>(
    mut lists: [Vec<Point<M>>; 2],
    factors: &[u64],
) -> [Point<M>; 2] {
    M::Vector::call(
        #[inline(always)]
        || {
            let mut terms = BinaryHeap::from_iter(factors.iter().copied().zip(0_usize..));
            let mut sums = [Point::identity(); 2];
            while let Some((mut factor, index)) = terms.pop() {
                match terms.peek() {
                    Some(&(next_factor, next_index)) if factor / 4 < next_factor => {
                        for points in &mut lists {
                            let [next_point, point] = (points
                                .get_disjoint_mut([next_index, index]))
                            .expect("each term has its own point");
                            next_point.add_point(point);
                        }
                        factor -= next_factor;
                    }
                    _ => {
                        for (sum, points) in sums.iter_mut().zip(&mut lists) {
                            if factor % 2 == 1 {
                                sum.add_point(&points[index]);
                            }
                            points[index].double();
                        }
                        factor /= 2;
                    }
                }
                if factor > 0 {
                    terms.push((factor, index));
                }
            }
            sums
        },
    )
}

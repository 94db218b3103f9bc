//! Inverses and inverse square roots, by exponentiation.

use zeroize::Zeroizing;

use super::lazy::Factor;
use super::{Element, Multiplier};
use crate::secret_buffer::SecretBuffer;
use crate::vector::Vector;

/// Secret quotients whose divisions share one inversion.
pub(crate) struct Fractions<M: Multiplier> {
    numerators: SecretBuffer<Element<M>>,
    denominators: SecretBuffer<Element<M>>,
}

impl<M: Multiplier> Fractions<M> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            numerators: SecretBuffer::with_capacity(capacity),
            denominators: SecretBuffer::with_capacity(capacity),
        }
    }

    /// The arguments must be carried.
    #[inline(always)]
    pub fn push(&mut self, numerator: Element<M>, denominator: Element<M>) {
        self.numerators.push(numerator);
        self.denominators.push(denominator);
    }

    /// Returns the encoding of every lane's quotient, which is zero if its denominator is.
    #[inline(always)]
    pub fn encode_quotients(mut self) -> Zeroizing<Vec<[u8; 32]>> {
        invert_batch(&mut self.denominators);
        let lane_count = Element::<M>::LANE_COUNT;
        let mut encodings = Zeroizing::new(vec![[0; 32]; self.numerators.len() * lane_count]);
        for (index, group) in encodings.chunks_mut(lane_count).enumerate() {
            (self.numerators[index] * self.denominators[index]).write_bytes(group);
        }
        encodings
    }
}

/// Inverts every lane of `elements` with one exponentiation. Zero stays zero. Inputs and results
/// are carried.
#[inline(always)]
pub(crate) fn invert_batch<M: Multiplier>(elements: &mut [Element<M>]) {
    M::Vector::call(
        #[inline(always)]
        || {
            // Montgomery's trick. One takes the place of zero, which would erase the other inverses.
            let mut prefixes = SecretBuffer::with_capacity(elements.len());
            let mut product = Element::one();
            for element in elements.iter_mut() {
                let is_zero = element.mask_zero();
                prefixes.push(Element::select(is_zero, &Element::zero(), &product));
                *element = Element::select(is_zero, &Element::one(), element);
                product = product * *element;
            }
            // p - 2 = 8 * (p - 5) / 8 + 3
            let mut inverse = raise_to_p58(&[product]);
            square_and_multiply(&mut inverse, 2, &[product]);
            square_and_multiply(&mut inverse, 1, &[product]);
            let mut inverse = inverse[0];
            for (element, prefix) in elements.iter_mut().zip(prefixes.iter()).rev() {
                let next_inverse = inverse * *element;
                *element = inverse * *prefix;
                inverse = next_inverse;
            }
        },
    )
}

/// Returns a root of `1 / element`, of either sign, and the mask of the lanes that have one. Inputs
/// and results are carried.
#[inline(always)]
pub(crate) fn compute_inverse_square_roots<M: Multiplier>(
    elements: &[Element<M>],
) -> Vec<(Element<M>, M::Vector)> {
    let mut roots = Vec::with_capacity(elements.len());
    for (element, candidate) in elements.iter().zip(raise_to_p58(elements).iter()) {
        // This is element^((p - 1) / 4), which is 1 or -1 exactly if the element is a square.
        let check = candidate.square() * *element;
        let is_root = (check - Element::one()).mask_zero();
        let is_rotated_root = (check + Element::one()).mask_zero();
        let rotated = *candidate * Element::sqrt_minus_one();
        let root = Element::select(is_root, candidate, &rotated);
        roots.push((root, is_root.or(is_rotated_root)));
    }
    roots
}

impl<M: Multiplier> Element<M> {
    /// `SQRT_M1` of RFC 9496.
    #[inline(always)]
    pub fn sqrt_minus_one() -> Self {
        Self::splat(&[
            0xc4ee_1b27_4a0e_a0b0,
            0x2f43_1806_ad2f_e478,
            0x2b4d_0099_3dfb_d7a7,
            0x2b83_2480_4fc1_df0b,
        ])
    }
}

/// Raises each of `bases` to (p - 5) / 8 = 2^252 - 3. `ones_n` has the exponent 2^n - 1.
fn raise_to_p58<M: Multiplier>(bases: &[Element<M>]) -> SecretBuffer<Element<M>> {
    let extend = |powers: &[Element<M>], squaring_count, factors: &[Element<M>]| {
        let mut result = SecretBuffer::from_slice(powers);
        square_and_multiply(&mut result, squaring_count, factors);
        result
    };
    let ones_2 = extend(bases, 1, bases);
    let ones_4 = extend(&ones_2, 2, &ones_2);
    let ones_5 = extend(&ones_4, 1, bases);
    let ones_10 = extend(&ones_5, 5, &ones_5);
    let ones_20 = extend(&ones_10, 10, &ones_10);
    let ones_40 = extend(&ones_20, 20, &ones_20);
    let ones_50 = extend(&ones_40, 10, &ones_10);
    let ones_100 = extend(&ones_50, 50, &ones_50);
    let ones_200 = extend(&ones_100, 100, &ones_100);
    let ones_250 = extend(&ones_200, 50, &ones_50);
    extend(&ones_250, 2, bases)
}

/// Squares each of `powers` `squaring_count` times, and then multiplies it by its factor.
fn square_and_multiply<M: Multiplier>(
    powers: &mut [Element<M>],
    squaring_count: usize,
    factors: &[Element<M>],
) {
    M::Vector::call(
        #[inline(always)]
        || {
            // Each squaring waits for the previous one, so the inner loop is over independent ones.
            for _ in 0..squaring_count {
                for power in powers.iter_mut() {
                    *power = Factor::new(power).square::<false>().to_element();
                }
            }
            for (power, factor) in powers.iter_mut().zip(factors) {
                *power = *power * *factor;
            }
        },
    )
}

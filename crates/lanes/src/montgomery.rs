//! The Montgomery ladder of RFC 7748, section 5, on one point per lane.

use zeroize::Zeroizing;

use crate::backend::Kernel;
use crate::field::lazy::{Factor, Product};
use crate::field::{Element, Fractions, Multiplier};
use crate::vector::{MAX_LANE_COUNT, Vector, Words};

const A24: u32 = 121_665;
pub(crate) const X25519_SCALAR_BITS: usize = 255;

/// X25519 of each of `points`.
pub(crate) struct X25519Kernel<'a> {
    pub clamped_scalar: &'a [u8; 32],
    pub points: &'a [[u8; 32]],
}

impl Kernel for X25519Kernel<'_> {
    type Output = Zeroizing<Vec<[u8; 32]>>;

    fn run<M: Multiplier>(self) -> Self::Output {
        M::Vector::call(
            #[inline(always)]
            || {
                let groups = self.points.chunks(Element::<M>::LANE_COUNT);
                let mut fractions = Fractions::<M>::with_capacity(groups.len());
                let scalars = Scalars::splat(self.clamped_scalar);
                for group in groups {
                    let u = Element::from_bytes(group);
                    let [x, z, ..] = run_ladder(&scalars, X25519_SCALAR_BITS, &u);
                    fractions.push(x, z);
                }
                let mut products = fractions.encode_quotients();
                products.truncate(self.points.len());
                products
            },
        )
    }
}

/// `decodeScalar25519` of the RFC.
pub(crate) fn clamp_scalar(scalar: &mut [u8; 32]) {
    scalar[0] &= 0xf8;
    scalar[31] = scalar[31] & 0x7f | 0x40;
}

/// One secret integer of 256 bits per lane.
pub(crate) struct Scalars<V>([V; 4]);

impl<V: Vector> Scalars<V> {
    #[inline(always)]
    pub fn splat(scalar: &[u8; 32]) -> Self {
        Self::from_bytes(&[*scalar; MAX_LANE_COUNT])
    }

    /// Lanes beyond `scalars` are zero.
    #[inline(always)]
    pub fn from_bytes(scalars: &[[u8; 32]]) -> Self {
        let mut vectors = [V::splat(0); 4];
        for (index, vector) in vectors.iter_mut().enumerate() {
            let mut words = Words::default();
            for (word, scalar) in words.iter_mut().zip(scalars) {
                *word = u64::from_le_bytes(scalar.as_chunks().0[index]);
            }
            *vector = V::from_words(&words);
        }
        Self(vectors)
    }

    /// Returns `bit_count` bits from bit `index` on, which must be in one word.
    #[inline(always)]
    pub fn get_bits(&self, index: usize, bit_count: u32) -> V {
        let word = self.0[index / 64].shift_right(index as u32 % 64);
        word.and(V::splat((1 << bit_count) - 1))
    }
}

/// Machine code that performs exactly the operations of [`LadderPoints::run_step`], in a faster order.
pub(crate) type ScheduledStep<M> =
    fn(&mut LadderPoints<M>, &<M as Multiplier>::FixedFactor, &<M as Multiplier>::Vector);

/// The two multiples of the input point. The names are the RFC's.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct LadderPoints<M: Multiplier> {
    pub x_2: Product<M, true>,
    pub z_2: Product<M, false>,
    pub x_3: Product<M, true>,
    pub z_3: Product<M, false>,
}

impl<M: Multiplier> LadderPoints<M> {
    #[inline(always)]
    pub fn run_step(&mut self, x_1: &M::FixedFactor, swap: M::Vector) {
        let (a, b) = (self.x_2.add(&self.z_2), self.x_2.subtract(&self.z_2));
        let (c, d) = (self.x_3.add(&self.z_3), self.x_3.subtract(&self.z_3));
        // The addition is symmetric in its two points, so only the doubling needs the swap.
        let aa = Factor::select(swap, &c, &a).square::<true>();
        let bb = Factor::select(swap, &d, &b).square();
        let da = d.multiply::<true>(&a);
        let e = aa.subtract(&bb);
        let cb = c.multiply(&b);
        let f = aa.add_multiple(&e, A24);
        let (aa, bb) = (aa.to_factor(), bb.to_factor());
        let (sum, difference) = (da.add(&cb), da.subtract(&cb));
        self.x_2 = aa.multiply(&bb);
        let difference_squared = difference.square::<false>();
        self.z_2 = e.multiply(&f);
        let difference_squared = difference_squared.to_factor();
        self.x_3 = sum.square();
        self.z_3 = difference_squared.multiply_fixed(x_1);
    }
}

/// Returns X and Z of the product, and then those of the product plus the point, all carried.
#[inline(always)]
pub(crate) fn run_ladder<M: Multiplier>(
    scalars: &Scalars<M::Vector>,
    bit_count: usize,
    x_1: &Element<M>,
) -> [Element<M>; 4] {
    M::Vector::call(
        #[inline(always)]
        || {
            let mut points = LadderPoints::<M> {
                x_2: Product::new(&Element::one()),
                z_2: Product::new(&Element::zero()),
                x_3: Product::new(x_1),
                z_3: Product::new(&Element::one()),
            };
            let x_1 = M::prepare_factor(&x_1.0);
            let mut previous_bit = M::Vector::splat(0);
            for index in (0..bit_count).rev() {
                let bit = scalars.get_bits(index, 1);
                let swap = bit.add(previous_bit).mask_equal(1);
                previous_bit = bit;
                match M::SCHEDULED_LADDER_STEP {
                    Some(run_step) => run_step(&mut points, &x_1, &swap),
                    None => points.run_step(&x_1, swap),
                }
            }
            let LadderPoints { x_2, z_2, x_3, z_3 } = points;
            let swap = previous_bit.mask_equal(1);
            let (x_2, z_2) = (x_2.to_element(), z_2.to_element());
            let (x_3, z_3) = (x_3.to_element(), z_3.to_element());
            [
                Element::select(swap, &x_3, &x_2),
                Element::select(swap, &z_3, &z_2),
                Element::select(swap, &x_2, &x_3),
                Element::select(swap, &z_2, &z_3),
            ]
        },
    )
}

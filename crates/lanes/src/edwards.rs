//! Points of edwards25519, one per lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited",
//! for a = -1. They are complete, so the identity and equal points need no special case.

use crate::field::lazy::{Factor, Product};
use crate::field::{Element, Multiplier};
use crate::vector::{MAX_LANE_COUNT, Vector};

/// Twice the curve's constant d.
const D_2: [u64; 4] = [
    0xebd6_9b94_26b2_f159,
    0x00e0_149a_8283_b156,
    0x198e_80f2_eef3_d130,
    0x2406_d9dc_56df_fce7,
];

/// Extended coordinates: x = X/Z, y = Y/Z and xy = T/Z. Each is carried.
#[derive(Clone, Copy)]
pub(crate) struct Point<M: Multiplier> {
    pub x: Element<M>,
    pub y: Element<M>,
    pub z: Element<M>,
    pub t: Element<M>,
}

impl<M: Multiplier> Point<M> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self {
            x: Element::zero(),
            y: Element::one(),
            z: Element::one(),
            t: Element::zero(),
        }
    }

    /// This does not read T.
    #[inline(always)]
    pub fn double(&mut self) {
        M::Vector::call(
            #[inline(always)]
            || {
                let sum = (self.x + self.y).carry();
                let xx = self.x.square();
                let yy = self.y.square();
                let zz = self.z.square();
                let sum_squared = sum.square();
                let (g, h) = ((yy - xx).carry(), (yy + xx).carry());
                let f = (zz + zz + xx - yy).carry();
                let e = (sum_squared - xx - yy).carry();
                self.y = h * g;
                self.x = f * e;
                self.z = f * g;
                self.t = h * e;
            },
        )
    }

    /// Adds `addend`, or subtracts it in the lanes of `is_negative`. Unless `updates_t`, the next
    /// operation must be a doubling.
    #[inline(always)]
    pub fn add_signed(&mut self, addend: &Addend<M>, is_negative: M::Vector, updates_t: bool) {
        M::Vector::call(
            #[inline(always)]
            || {
                self.add_factors(
                    &addend.0.each_ref().map(Factor::new),
                    is_negative,
                    updates_t,
                )
            },
        )
    }

    /// Adds a point that is added only once, and so need not be stored as an [`Addend`].
    #[inline(always)]
    pub fn add_point(&mut self, other: &Self) {
        M::Vector::call(
            #[inline(always)]
            || {
                let (x, z) = (Product::new(&other.x), Product::<M, false>::new(&other.z));
                let t_2d =
                    Factor::new(&other.t).multiply::<false>(&Factor::new(&Element::splat(&D_2)));
                let y = Product::new(&other.y);
                let factors = [y.add(&x), y.subtract(&x), z.add(&z), t_2d.to_factor()];
                self.add_factors(&factors, M::Vector::splat(0), true);
            },
        )
    }

    /// `factors` are those of an [`Addend`].
    #[inline(always)]
    fn add_factors(&mut self, factors: &[Factor<M>; 4], is_negative: M::Vector, updates_t: bool) {
        // Negating a point swaps Y + X with Y - X, and changes the sign of `c`.
        let [sum, difference, z_2, t_2d] = factors;
        let (y, x) = (Product::new(&self.y), Product::new(&self.x));
        let a = (y.subtract(&x)).multiply(&Factor::select(is_negative, sum, difference));
        let b = (y.add(&x)).multiply(&Factor::select(is_negative, difference, sum));
        let (e, h) = (b.subtract(&a), b.add(&a));
        let c = Factor::new(&self.t).multiply(t_2d);
        let d = Factor::new(&self.z).multiply(z_2);
        let (f, g) = (d.subtract(&c), d.add(&c));
        self.x = e.multiply_and_carry(&Factor::select(is_negative, &g, &f));
        self.y = h.multiply_and_carry(&Factor::select(is_negative, &f, &g));
        self.z = f.multiply_and_carry(&g);
        if updates_t {
            self.t = e.multiply_and_carry(&h);
        }
    }

    #[inline(always)]
    pub fn add(&mut self, addend: &Addend<M>) {
        self.add_signed(addend, M::Vector::splat(0), true);
    }

    #[inline(always)]
    pub fn to_addend(self) -> Addend<M> {
        Addend([
            (self.y + self.x).carry(),
            (self.y - self.x).carry(),
            (self.z + self.z).carry(),
            self.t * Element::splat(&D_2),
        ])
    }

    /// See [`Element::shuffle`].
    #[inline(always)]
    pub fn shuffle(&self, other: &Self, sources: &[usize; MAX_LANE_COUNT]) -> Self {
        Self {
            x: self.x.shuffle(&other.x, sources),
            y: self.y.shuffle(&other.y, sources),
            z: self.z.shuffle(&other.z, sources),
            t: self.t.shuffle(&other.t, sources),
        }
    }
}

/// A point prepared for addition: Y + X, Y - X, 2Z and 2dT, all carried.
#[derive(Clone, Copy)]
pub(crate) struct Addend<M: Multiplier>(pub [Element<M>; 4]);

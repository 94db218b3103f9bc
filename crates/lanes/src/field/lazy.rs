//! Field operations that postpone carries and biases. The types state what each value allows.

use super::{Element, Limbs, Multiplier};

/// A value that can only be multiplied.
#[derive(Clone, Copy)]
pub(crate) struct Factor<M: Multiplier>(Limbs<M>);

/// A product that may not be carried. With `HAS_BIAS`, another product can be subtracted from it.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Product<M: Multiplier, const HAS_BIAS: bool>(Limbs<M>);

impl<M: Multiplier> Factor<M> {
    /// `element` must be carried.
    #[inline(always)]
    pub fn new(element: &Element<M>) -> Self {
        Self(element.0)
    }

    #[inline(always)]
    pub fn select(mask: M::Vector, if_set: &Self, if_clear: &Self) -> Self {
        Self(Element::<M>::select(mask, &Element(if_set.0), &Element(if_clear.0)).0)
    }

    #[inline(always)]
    pub fn multiply<const HAS_BIAS: bool>(&self, other: &Self) -> Product<M, HAS_BIAS> {
        Product(M::multiply::<HAS_BIAS>(&self.0, &other.0))
    }

    #[inline(always)]
    pub fn multiply_and_carry(&self, other: &Self) -> Element<M> {
        self.multiply::<false>(other).to_element()
    }

    #[inline(always)]
    pub fn multiply_fixed(&self, other: &M::FixedFactor) -> Product<M, false> {
        Product(M::multiply_fixed(&self.0, other))
    }

    #[inline(always)]
    pub fn square<const HAS_BIAS: bool>(&self) -> Product<M, HAS_BIAS> {
        Product(M::square::<HAS_BIAS>(&self.0))
    }
}

impl<M: Multiplier, const HAS_BIAS: bool> Product<M, HAS_BIAS> {
    /// `element` must be carried.
    #[inline(always)]
    pub fn new(element: &Element<M>) -> Self {
        match HAS_BIAS {
            true => Self(M::add_bias(&element.0)),
            false => Self(element.0),
        }
    }

    #[inline(always)]
    pub fn to_element(self) -> Element<M> {
        Element::from_product(&self.0)
    }

    #[inline(always)]
    pub fn to_factor(self) -> Factor<M> {
        match M::IS_PRODUCT_CARRIED {
            true => Factor(self.0),
            false => Factor(M::carry::<true>(&self.0)),
        }
    }

    #[inline(always)]
    pub fn add(&self, other: &Product<M, false>) -> Factor<M> {
        let sum = Element::<M>(self.0) + Element(other.0);
        Factor(M::carry::<true>(&sum.0))
    }

    /// Returns `self + value * factor`, for a `factor` below 2^17.
    #[inline(always)]
    pub fn add_multiple(&self, value: &Factor<M>, factor: u32) -> Factor<M> {
        Self(M::add_multiple(&self.0, &value.0, factor)).to_factor()
    }
}

impl<M: Multiplier> Product<M, true> {
    #[inline(always)]
    pub fn subtract(&self, other: &Product<M, false>) -> Factor<M> {
        let mut difference = self.0;
        for (limb, subtrahend) in difference.iter_mut().zip(other.0) {
            *limb = M::subtract(*limb, subtrahend);
        }
        Factor(M::carry::<true>(&difference))
    }
}

//! Injects arithmetic defects into an OPRF evaluation, to show that none reaches a response.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::Range;

use asterism_oprf::{Accelerator, BatchEvaluation, BatchTask, ServerKey};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{generate_elements, list_lane_backends};
use crate::Backend;
use crate::backend::Kernel;
use crate::field::{Element, Limbs, Multiplier};
use crate::vector::Vector;

thread_local! {
    static MULTIPLICATION_COUNT: Cell<usize> = const { Cell::new(0) };
    static DEFECT: Cell<Defect> = const { Cell::new(Defect::None) };
}

#[derive(Clone, Copy, Debug)]
enum Defect {
    None,
    /// The multiplication with this index has one carry too many, in lane 1 only.
    ExtraCarry(usize),
    /// The multiplications from this index on return zero.
    ZeroProducts(usize),
}

#[test]
fn a_wrong_carry_anywhere_leaves_the_response_correct() {
    for case in list_cases() {
        let indices = count_multiplications(case);
        let (mut detected_count, mut defect_count) = (0, 0);
        // The ends are short stages of decoding and encoding, so they are covered more densely.
        let ends = (0..60).chain(indices.end - 60..indices.end);
        for index in indices.step_by(41).chain(ends) {
            detected_count += usize::from(evaluate_with_defect(case, Defect::ExtraCarry(index)));
            // With random weights, a run can end before `index`.
            defect_count += usize::from(index < MULTIPLICATION_COUNT.get());
        }
        // The other defects hit a value that is not used, such as an unselected table entry.
        assert!(
            detected_count * 4 > defect_count * 3,
            "{case:?}: {detected_count} of {defect_count}"
        );
    }
}

#[test]
fn sums_that_collapse_to_zero_do_not_pass_the_check() {
    for case in list_cases() {
        for index in count_multiplications(case).step_by(199) {
            // With random weights, a run can end before `index`.
            assert!(
                evaluate_with_defect(case, Defect::ZeroProducts(index))
                    || MULTIPLICATION_COUNT.get() <= index,
                "{case:?} {index}"
            );
        }
    }
}

/// A backend, and whether the response has a proof.
type Case = (Backend, bool);

fn list_cases() -> impl Iterator<Item = Case> {
    (list_lane_backends().into_iter()).flat_map(|backend| [(backend, true), (backend, false)])
}

fn count_multiplications(case: Case) -> Range<usize> {
    assert!(!evaluate_with_defect(case, Defect::None));
    0..MULTIPLICATION_COUNT.get()
}

/// Checks that the response equals the library's, and returns whether a disagreement was reported.
fn evaluate_with_defect((backend, has_proof): Case, defect: Defect) -> bool {
    let request = generate_elements(&mut StdRng::seed_from_u64(1), 4).into_flattened();
    let key = ServerKey::derive(&[1; 32], b"");
    let accelerator = DefectiveAccelerator {
        backend,
        has_disagreed: Cell::new(false),
    };
    MULTIPLICATION_COUNT.set(0);
    DEFECT.set(defect);
    let expected = key
        .evaluate_batch(&request, &mut StdRng::seed_from_u64(2))
        .unwrap();
    let (response, expected) = if has_proof {
        let rng = &mut StdRng::seed_from_u64(2);
        (
            key.evaluate_batch_with(&accelerator, &request, rng)
                .unwrap(),
            &expected[..],
        )
    } else {
        let products = key.multiply_elements_with(&accelerator, request.as_chunks().0);
        (products.into_flattened(), &expected[..request.len()])
    };
    assert_eq!(response, expected, "backend={backend} defect={defect:?}");
    accelerator.has_disagreed.get()
}

struct DefectiveAccelerator {
    backend: Backend,
    has_disagreed: Cell<bool>,
}

impl Accelerator for DefectiveAccelerator {
    fn accepts_batch(&self, _element_count: usize) -> bool {
        true
    }

    fn evaluate_batch(&self, task: BatchTask<'_>) -> Option<BatchEvaluation> {
        self.backend.run_kernel(DefectiveKernel(task)).unwrap()
    }

    fn report_disagreement(&self) {
        self.has_disagreed.set(true);
    }
}

struct DefectiveKernel<K>(K);

impl<K: Kernel> Kernel for DefectiveKernel<K> {
    type Output = K::Output;

    fn run<M: Multiplier>(self) -> K::Output {
        self.0.run::<DefectiveMultiplier<M>>()
    }
}

macro_rules! delegate_methods {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[inline(always)]
        fn $name($($parameter: $type),*) -> $output {
            M::$name($($parameter),*)
        }
    )*};
}

#[derive(Clone, Copy)]
struct DefectiveMultiplier<M>(PhantomData<M>);

impl<M: Multiplier> Multiplier for DefectiveMultiplier<M> {
    type Vector = M::Vector;
    /// Not prepared, so that defects reach these multiplications too.
    type FixedFactor = Limbs<M>;

    const IS_PRODUCT_CARRIED: bool = M::IS_PRODUCT_CARRIED;

    fn multiply<const HAS_BIAS: bool>(left: &Limbs<M>, right: &Limbs<M>) -> Limbs<M> {
        let mut product = M::Vector::call(
            #[inline(always)]
            || M::multiply::<HAS_BIAS>(left, right),
        );
        let index = MULTIPLICATION_COUNT.replace(MULTIPLICATION_COUNT.get() + 1);
        let zero = [M::Vector::splat(0); 5];
        match DEFECT.get() {
            Defect::ExtraCarry(defect_index) if index == defect_index => {
                let mut error = zero;
                error[3] = M::Vector::from_words(&[0, 1, 0, 0, 0, 0, 0, 0]);
                product = (Element::<M>(product) + Element(M::from_integers(&error))).0;
            }
            Defect::ZeroProducts(defect_index) if index >= defect_index => {
                product = if HAS_BIAS { M::add_bias(&zero) } else { zero };
            }
            _ => {}
        }
        product
    }

    fn prepare_factor(limbs: &Limbs<M>) -> Limbs<M> {
        *limbs
    }

    fn multiply_fixed(left: &Limbs<M>, right: &Limbs<M>) -> Limbs<M> {
        Self::multiply::<false>(left, right)
    }

    #[inline(always)]
    fn square<const HAS_BIAS: bool>(limbs: &Limbs<M>) -> Limbs<M> {
        M::square::<HAS_BIAS>(limbs)
    }

    #[inline(always)]
    fn carry<const IS_FACTOR_ONLY: bool>(limbs: &Limbs<M>) -> Limbs<M> {
        M::carry::<IS_FACTOR_ONLY>(limbs)
    }

    delegate_methods! {
        fn from_integers(integers: &Limbs<M>) -> Limbs<M>;
        fn to_integers(limbs: &Limbs<M>) -> Limbs<M>;
        fn add(left: M::Vector, right: M::Vector) -> M::Vector;
        fn subtract(minuend: M::Vector, subtrahend: M::Vector) -> M::Vector;
        fn add_bias(limbs: &Limbs<M>) -> Limbs<M>;
        fn add_multiple(addend: &Limbs<M>, limbs: &Limbs<M>, factor: u32) -> Limbs<M>;
    }
}

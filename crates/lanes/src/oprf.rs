//! The per-element work of an OPRF evaluation. `asterism-oprf` checks the result.

use asterism_oprf::{Accelerator, BatchEvaluation, BatchTask};

use crate::backend::{Backend, Kernel, report_disagreement};
use crate::field::Multiplier;
use crate::multiplication::multiply_points;
use crate::random_sum::sum_random_pairs;
use crate::ristretto::{decode_points, encode_doubles, verify_coordinates};
use crate::weighted_sum::sum_weighted_pairs;

impl Accelerator for Backend {
    fn accepts_batch(&self, element_count: usize) -> bool {
        // For fewer elements the library is faster, since unused lanes cost as much as used ones.
        let min_element_count = match self {
            Self::Ifma => 4,
            Self::Avx2 => 7,
            Self::Library => return false,
        };
        element_count >= min_element_count && self.is_supported()
    }

    fn evaluate_batch(&self, task: BatchTask<'_>) -> Option<BatchEvaluation> {
        self.run_kernel(task).flatten()
    }

    fn report_disagreement(&self) {
        report_disagreement("an OPRF evaluation");
    }
}

impl Kernel for BatchTask<'_> {
    type Output = Option<BatchEvaluation>;

    fn run<M: Multiplier>(self) -> Self::Output {
        let blinded = decode_points::<M>(self.blinded_elements);
        if !blinded.are_valid && self.compute_half_weights.is_some() {
            return None;
        }
        let half_products = multiply_points(&blinded, self.half_key);
        let (evaluated_elements, coordinates) =
            encode_doubles(&half_products, self.blinded_elements.len());
        // The sum is over the bytes that will be sent, so that the check covers the encoding too.
        let evaluated_points = verify_coordinates(&evaluated_elements, &coordinates)?;
        let half_sums = match self.compute_half_weights {
            Some(compute) => sum_weighted_pairs(
                &blinded.points,
                &evaluated_points,
                &compute(&evaluated_elements),
            ),
            None => sum_random_pairs(blinded.points, evaluated_points),
        };
        let (sums, _) = encode_doubles(&[half_sums], 2);
        Some(BatchEvaluation {
            evaluated_elements,
            blinded_sum: sums[0],
            evaluated_sum: sums[1],
        })
    }
}

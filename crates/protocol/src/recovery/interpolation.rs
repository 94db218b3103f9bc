//! Interpolation at zero, subset search and Reed-Solomon decoding.
//!
//! All three derive from the *moments* of `n` shares with distinct `x`: moment `m` is the value at
//! zero of the polynomial through the points `(x, x^m * y)`.
//!
//! - Moment 0 is the secret if every share is correct.
//! - Without the share at `x`, moment `m` becomes `moment[m] - moment[m + 1] / x`, so each subset
//!   costs one multiplication instead of an interpolation.
//! - Moments `1..=n - threshold` are zero for correct shares, so they are Reed-Solomon syndromes.

use zeroize::Zeroizing;

use crate::Share;
use crate::field::{FieldElement, evaluate_polynomial, invert_all};

/// Maximum number of shares that [`search_subsets`] excludes.
pub(super) const MAX_EXCLUDED_COUNT: usize = 2;

/// The syndromes that [`decode_reed_solomon`] uses. Both variants decode the same inputs.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Decoding {
    Plain,
    /// Also those of `y^2`, which lies on a polynomial of twice the degree and is wrong at no other
    /// `x`. For `n` random shares they prove `2n/3 - threshold` errors instead of `(n - threshold)/2`.
    WithSquares,
}

/// Calls `visit` with the secret and the excluded indices of each subset of `threshold` shares,
/// until it returns a result. `shares` has `threshold` to `threshold + MAX_EXCLUDED_COUNT` elements.
pub(super) fn search_subsets<T>(
    shares: &[Share],
    threshold: usize,
    mut visit: impl FnMut(FieldElement, &[usize]) -> Option<T>,
) -> Option<T> {
    let moments = compute_moments(shares, compute_terms(shares), threshold);
    if shares.len() == threshold {
        return visit(moments[0], &[]);
    }
    let mut inverses: Vec<_> = shares.iter().map(Share::x).collect();
    invert_all(&mut inverses);
    (0..shares.len()).find_map(|first| {
        let secret = moments[0] - moments[1] * inverses[first];
        if shares.len() == threshold + 1 {
            return visit(secret, &[first]);
        }
        let syndrome = moments[1] - moments[2] * inverses[first];
        (0..first).find_map(|second| visit(secret - syndrome * inverses[second], &[first, second]))
    })
}

/// Returns the secret of each run of `threshold` consecutive `shares`, by Neville's algorithm. That of
/// a run with a repeated `x` is arbitrary.
pub(super) fn compute_run_secrets(
    shares: &[Share],
    threshold: usize,
) -> Zeroizing<Vec<FieldElement>> {
    let xs = Vec::from_iter(shares.iter().map(Share::x));
    let mut secrets = Zeroizing::new(Vec::from_iter(shares.iter().map(Share::y)));
    for distance in 1..threshold.min(shares.len()) {
        let differences =
            (xs.iter().zip(&xs[distance..])).map(|(&first, &last)| match first == last {
                true => FieldElement::ONE,
                false => last - first,
            });
        let mut inverses = Vec::from_iter(differences);
        invert_all(&mut inverses);
        for (index, inverse) in inverses.into_iter().enumerate() {
            let (first, last) = (xs[index], xs[index + distance]);
            secrets[index] = (last * secrets[index] - first * secrets[index + 1]) * inverse;
        }
        secrets.pop();
    }
    secrets
}

/// The secrets of the subsets of `threshold` shares, for any number of excluded ones.
pub(super) struct SubsetSecrets {
    moments: Zeroizing<Vec<FieldElement>>,
    inverses: Vec<FieldElement>,
    buffer: Zeroizing<Vec<FieldElement>>,
}

impl SubsetSecrets {
    pub fn new(shares: &[Share], threshold: usize) -> Self {
        let moments = compute_moments(shares, compute_terms(shares), threshold);
        let mut inverses: Vec<_> = shares.iter().map(Share::x).collect();
        invert_all(&mut inverses);
        Self {
            buffer: moments.clone(),
            moments,
            inverses,
        }
    }

    /// `excluded` has an index for each share above the threshold.
    pub fn compute_secret(&mut self, excluded: &[usize]) -> FieldElement {
        self.buffer.copy_from_slice(&self.moments);
        for (removed_count, &share_index) in excluded.iter().enumerate() {
            for index in 0..excluded.len() - removed_count {
                self.buffer[index] =
                    self.buffer[index] - self.buffer[index + 1] * self.inverses[share_index];
            }
        }
        self.buffer[0]
    }
}

/// Finds the polynomial of degree below `threshold` that misses at most
/// `(shares.len() - threshold) / 2` shares. Returns its secret and the indices of the shares on it.
///
/// The error is a lower bound on the number of shares that any such polynomial misses.
pub(super) fn decode_reed_solomon(
    shares: &[Share],
    threshold: usize,
    decoding: Decoding,
) -> Result<(Zeroizing<FieldElement>, Vec<usize>), usize> {
    let max_error_count = shares.len().checked_sub(threshold).ok_or(0_usize)? / 2;
    let terms = compute_terms(shares);
    let mut square_moments = Zeroizing::new(vec![FieldElement::ZERO]);
    if decoding == Decoding::WithSquares && shares.len() > 3 * threshold {
        let square_terms = terms
            .iter()
            .zip(shares)
            .map(|(&term, share)| term * share.y());
        square_moments = compute_moments(
            shares,
            Zeroizing::new(square_terms.collect()),
            2 * threshold - 1,
        );
    }
    let moments = compute_moments(shares, terms, threshold);
    let locator = find_error_locator([&moments[1..], &square_moments[1..]]);
    let error_count = locator.len() - 1;
    if error_count > max_error_count {
        return Err(error_count);
    }
    let correct_indices: Vec<_> = (0..shares.len())
        .filter(|&index| evaluate_polynomial(&locator, shares[index].x()) != FieldElement::ZERO)
        .collect();
    if correct_indices.len() + error_count != shares.len() {
        return Err(max_error_count + 1);
    }
    let secret = sum_products(&locator, moments.iter()) * locator[0].invert();
    Ok((Zeroizing::new(secret), correct_indices))
}

/// Returns each share's term of moment 0.
fn compute_terms(shares: &[Share]) -> Zeroizing<Vec<FieldElement>> {
    // The Lagrange weight of share k at zero is product(x) / (x_k * product(x_l - x_k, l != k)).
    let xs: Vec<_> = shares.iter().map(Share::x).collect();
    let numerator = xs.iter().fold(FieldElement::ONE, |product, &x| product * x);
    let mut denominators = xs.clone();
    match xs
        .iter()
        .map(|x| x.to_small_integer())
        .collect::<Option<Vec<_>>>()
    {
        Some(integers) => multiply_small_differences(&integers, &mut denominators),
        None => multiply_differences(&xs, &mut denominators),
    }
    invert_all(&mut denominators);
    let terms = shares
        .iter()
        .zip(denominators)
        .map(|(share, inverse)| share.y() * numerator * inverse);
    Zeroizing::new(terms.collect())
}

/// Multiplies each `products[k]` by `xs[l] - xs[k]`, for every other index `l`.
fn multiply_differences(xs: &[FieldElement], products: &mut [FieldElement]) {
    // With l in the outer loop, consecutive multiplications are independent.
    for (outer_index, &outer_x) in xs.iter().enumerate() {
        let own_product = products[outer_index];
        for (product, &x) in products.iter_mut().zip(xs) {
            *product *= outer_x - x;
        }
        products[outer_index] = own_product;
    }
}

/// Like [`multiply_differences`], for the short and distinct `x` of the compact layout. Two
/// differences share a multiplication in the field, because their product fits in an element.
fn multiply_small_differences(xs: &[i64], products: &mut [FieldElement]) {
    for pair in xs.chunks(2) {
        for (product, &x) in products.iter_mut().zip(xs) {
            let [first, second] = [0, 1].map(|index| match pair.get(index) {
                Some(&outer_x) if outer_x != x => outer_x - x,
                _ => 1,
            });
            *product *= FieldElement::from_signed(i128::from(first) * i128::from(second));
        }
    }
}

/// Returns moments `0..=shares.len() - threshold`, given the `terms` of moment 0.
fn compute_moments(
    shares: &[Share],
    mut terms: Zeroizing<Vec<FieldElement>>,
    threshold: usize,
) -> Zeroizing<Vec<FieldElement>> {
    let xs: Vec<_> = shares.iter().map(Share::x).collect();
    let moments = (threshold..=shares.len()).map(|_| {
        let mut moment = FieldElement::ZERO;
        for (term, &x) in terms.iter_mut().zip(&xs) {
            moment += *term;
            *term *= x;
        }
        moment
    });
    Zeroizing::new(moments.collect())
}

/// Berlekamp-Massey without inversions, for two sequences of syndromes, the longer one first. Returns
/// the coefficients, constant term first, of the shortest recurrence that generates both. Its roots
/// are the `x` of the wrong shares, provided that they are few enough.
fn find_error_locator(sequences: [&[FieldElement]; 2]) -> Vec<FieldElement> {
    let mut current = vec![FieldElement::ONE];
    // By sequence: the recurrence that it last lengthened, its discrepancy, and the steps since.
    let mut states = sequences.map(|_| (vec![FieldElement::ZERO], FieldElement::ONE, 0));
    // The result is the shortest only if the sequences are aligned at their ends.
    for remaining_count in (1..=sequences[0].len()).rev() {
        for (syndromes, state) in sequences.iter().zip(&mut states) {
            let Some(index) = syndromes.len().checked_sub(remaining_count) else {
                continue;
            };
            let (previous, previous_discrepancy, shift) = state;
            *shift += 1;
            let discrepancy = sum_products(&current, syndromes[..=index].iter().rev());
            if index + 1 < current.len() || discrepancy == FieldElement::ZERO {
                continue;
            }
            let mut next: Vec<_> = current
                .iter()
                .map(|&term| term * *previous_discrepancy)
                .collect();
            next.resize(
                current.len().max(previous.len() + *shift),
                FieldElement::ZERO,
            );
            for (term, &previous_term) in next[*shift..].iter_mut().zip(&*previous) {
                *term = *term - discrepancy * previous_term;
            }
            if next.len() > current.len() {
                *state = (current, discrepancy, 0);
            }
            current = next;
        }
    }
    current.reverse();
    current
}

fn sum_products<'a>(
    left: &[FieldElement],
    right: impl Iterator<Item = &'a FieldElement>,
) -> FieldElement {
    left.iter()
        .zip(right)
        .fold(FieldElement::ZERO, |sum, (&left, &right)| {
            sum + left * right
        })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn small_differences_have_the_same_products() {
        let mut rng = StdRng::seed_from_u64(1);
        for count in 1..60 {
            let random_xs =
                (0..count).map(|_| rng.random_range(2..i64::MAX) >> rng.random_range(0..16));
            let integers = Vec::from_iter(random_xs.chain([1, i64::MAX]));
            let xs = Vec::from_iter(
                integers
                    .iter()
                    .map(|&x| FieldElement::from_integer(x as u128)),
            );
            let (mut actual, mut expected) = (xs.clone(), xs.clone());
            multiply_small_differences(&integers, &mut actual);
            multiply_differences(&xs, &mut expected);
            assert!(actual == expected, "count={count}");
        }
    }

    /// A locator that is too long would postpone a decoding that can succeed.
    #[test]
    fn locator_is_the_shortest_recurrence_that_gaussian_elimination_finds() {
        let mut rng = StdRng::seed_from_u64(1);
        for case in 0..20_000 {
            let first_length = rng.random_range(0..12);
            let density = rng.random_range(0.05..0.95);
            let sequences = [first_length, rng.random_range(0..=first_length)].map(|length| {
                let bits = (0..length).map(|_| rng.random_bool(density).into());
                Vec::from_iter(bits.map(FieldElement::from_integer))
            });
            let locator = find_error_locator([&sequences[0], &sequences[1]]);
            let list_windows = |size| sequences.iter().flat_map(move |terms| terms.windows(size));
            let is_root =
                |window: &[_]| sum_products(&locator, window.iter()) == FieldElement::ZERO;
            assert!(list_windows(locator.len()).all(is_root), "case={case}");
            let expected =
                (1..).find(|&size| is_solvable(list_windows(size).map(Vec::from).collect()));
            assert_eq!(Some(locator.len()), expected, "case={case}");
        }
    }

    /// The last element of each of `equations` is its constant.
    fn is_solvable(mut equations: Vec<Vec<FieldElement>>) -> bool {
        while let Some(pivot) = equations.pop() {
            let Some(column) = pivot.iter().position(|&term| term != FieldElement::ZERO) else {
                continue;
            };
            if column == pivot.len() - 1 {
                return false;
            }
            for equation in &mut equations {
                let factor = equation[column];
                for (term, &pivot_term) in equation.iter_mut().zip(&pivot) {
                    *term = *term * pivot[column] - pivot_term * factor;
                }
            }
        }
        true
    }
}

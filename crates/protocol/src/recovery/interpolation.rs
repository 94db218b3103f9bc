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

/// Calls `visit` with the secret and the excluded indices of each subset of `threshold` shares,
/// until it returns a result. `shares` has `threshold` to `threshold + MAX_EXCLUDED_COUNT` elements.
pub(super) fn search_subsets<T>(
    shares: &[Share],
    threshold: usize,
    mut visit: impl FnMut(FieldElement, &[usize]) -> Option<T>,
) -> Option<T> {
    let moments = compute_moments(shares, threshold);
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

/// Finds the polynomial of degree below `threshold` that misses at most
/// `(shares.len() - threshold) / 2` shares. Returns its secret and the indices of the shares on it.
pub(super) fn decode_reed_solomon(
    shares: &[Share],
    threshold: usize,
) -> Option<(Zeroizing<FieldElement>, Vec<usize>)> {
    let max_error_count = shares.len().checked_sub(threshold)? / 2;
    let moments = compute_moments(shares, threshold);
    let locator = find_error_locator(&moments[1..]);
    let error_count = locator.len() - 1;
    if error_count > max_error_count {
        return None;
    }
    let correct_indices: Vec<_> = (0..shares.len())
        .filter(|&index| evaluate_polynomial(&locator, shares[index].x()) != FieldElement::ZERO)
        .collect();
    if correct_indices.len() + error_count != shares.len() {
        return None;
    }
    let secret = sum_products(&locator, moments.iter()) * locator[0].invert();
    Some((Zeroizing::new(secret), correct_indices))
}

/// Returns moments `0..=shares.len() - threshold`.
fn compute_moments(shares: &[Share], threshold: usize) -> Zeroizing<Vec<FieldElement>> {
    // The Lagrange weight of share k at zero is product(x) / (x_k * product(x_l - x_k, l != k)).
    // With l in the outer loop, consecutive multiplications are independent.
    let xs: Vec<_> = shares.iter().map(Share::x).collect();
    let mut denominators = xs.clone();
    let mut numerator = FieldElement::ONE;
    for (outer_index, &outer_x) in xs.iter().enumerate() {
        numerator *= outer_x;
        let own_denominator = denominators[outer_index];
        for (denominator, &x) in denominators.iter_mut().zip(&xs) {
            *denominator *= outer_x - x;
        }
        denominators[outer_index] = own_denominator;
    }
    invert_all(&mut denominators);
    let terms = shares
        .iter()
        .zip(denominators)
        .map(|(share, inverse)| share.y() * numerator * inverse);
    let mut terms = Zeroizing::new(terms.collect::<Vec<_>>());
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

/// Berlekamp-Massey without inversions. Returns the coefficients, constant term first, of the
/// polynomial whose roots are the `x` of the wrong shares, provided that they are few enough.
fn find_error_locator(syndromes: &[FieldElement]) -> Vec<FieldElement> {
    let mut current = vec![FieldElement::ONE];
    let mut previous = current.clone();
    let mut previous_discrepancy = FieldElement::ONE;
    let mut shift = 0;
    for index in 0..syndromes.len() {
        shift += 1;
        let discrepancy = sum_products(&current, syndromes[..=index].iter().rev());
        if discrepancy == FieldElement::ZERO {
            continue;
        }
        let mut next: Vec<_> = current
            .iter()
            .map(|&term| term * previous_discrepancy)
            .collect();
        next.resize(
            current.len().max(previous.len() + shift),
            FieldElement::ZERO,
        );
        for (term, &previous_term) in next[shift..].iter_mut().zip(&previous) {
            *term = *term - discrepancy * previous_term;
        }
        if next.len() > current.len() {
            (previous, previous_discrepancy, shift) = (current, discrepancy, 0);
        }
        current = next;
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

//! Compares the lanes with `aws-lc-rs`, `curve25519-dalek` and arbitrary-precision integers.

use std::collections::HashSet;
use std::sync::OnceLock;

use asterism_oprf::{BatchTask, MAX_BATCH_SIZE, OprfError, ServerKey};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};
use num_bigint::{BigInt, BigUint};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{generate_elements, generate_scalar, list_lane_backends};
use crate::backend::Kernel;
use crate::field::{Element, MAX_FLOAT_LIMB, MAX_TOP_LIMB, Multiplier, invert_batch};
use crate::key_exchange::ExchangeKernel;
use crate::montgomery::clamp_scalar;
use crate::random_sum::sum_random_pairs;
use crate::ristretto::{decode_points, encode_doubles, verify_coordinates};
use crate::vector::{LIMB_UNIT, MAX_LANE_COUNT, Vector, Words};
use crate::{Backend, X25519Key, exchange_x25519_keys_with, has_disagreed};

#[test]
fn field_matches_integers_on_extreme_limbs() {
    struct FieldCheck(u64, Backend);

    impl Kernel for FieldCheck {
        type Output = ();

        fn run<M: Multiplier>(self) {
            let (mut rng, p) = (StdRng::seed_from_u64(self.0), &get_modulus());
            let operands = [(); 4].map(|()| generate_extreme_element::<M>(self.1, &mut rng));
            let [a, b, c, d] = [0, 1, 2, 3].map(|index| operands[index].0);
            let mut inverses = [a, b];
            invert_batch(&mut inverses);
            // The largest factors and the largest sum of products that the formulas contain.
            let (left, right) = ((a + a + b - c).carry(), (c - d).carry());
            let results = [
                a,
                left * right,
                right.square(),
                Element(M::add_multiple(&a.0, &b.0, 121_665)),
                a * b,
                a.square(),
                Element(M::multiply_fixed(&a.0, &M::prepare_factor(&b.0))),
                a * b - c * d - a.square(),
                inverses[0] * a,
                (inverses[1] * b).to_absolute(),
                a.to_absolute(),
            ];
            for lane in 0..Element::<M>::LANE_COUNT {
                let [a, b, c, d] = operands.each_ref().map(|(_, values)| &values[lane]);
                let (left, right) = (a + a + b + p - c, c + p - d);
                let is_nonzero = |value: &BigUint| BigUint::from(*value != BigUint::ZERO);
                let expected = [
                    a.clone(),
                    left * &right,
                    &right * &right,
                    a + b * 121_665_u32,
                    a * b,
                    a * a,
                    a * b,
                    a * b + c * (p - d) + a * (p - a),
                    is_nonzero(a),
                    is_nonzero(b) * (p - 1_u8),
                    if a.bit(0) { p - a } else { a.clone() },
                ];
                for (index, (result, expected)) in results.iter().zip(expected).enumerate() {
                    let mut encodings = [[0; 32]; MAX_LANE_COUNT];
                    result.write_bytes(&mut encodings[..=lane]);
                    let expected = encode_integer(&(expected % p));
                    assert_eq!(encodings[lane], expected, "seed={} index={index}", self.0);
                }
            }
        }
    }

    for backend in list_lane_backends() {
        for seed in 0..500 {
            backend.run_kernel(FieldCheck(seed, backend)).unwrap();
        }
    }
}

#[test]
fn x25519_matches_the_iterated_vector_of_rfc_7748() {
    for backend in Backend::list_supported() {
        let mut scalar = encode_integer(&BigUint::from(9_u8));
        let mut point = scalar;
        for iteration in 0..1000 {
            let products = X25519Key::new(&scalar).multiply_points_with(backend, &[point; 4]);
            (point, scalar) = (scalar, products[iteration % 4]);
        }
        let expected = "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51";
        assert_eq!(hex::encode(scalar), expected, "backend={backend}");
    }
}

#[test]
fn x25519_matches_the_library_on_special_and_random_points() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut points = list_special_encodings(&mut rng);
    points.extend((0..100).map(|_| rng.random::<[u8; 32]>()));
    for private_key in [[0; 32], [0xff; 32], [0x55; 32], rng.random(), rng.random()] {
        let key = X25519Key::new(&private_key);
        // A low-order point must not affect the others in its lane, vector or inversion.
        points.shuffle(&mut rng);
        let expected = key.multiply_points_with(Backend::Library, &points);
        let zero_count = expected.iter().filter(|secret| **secret == [0; 32]).count();
        assert!(zero_count >= 14, "zero_count={zero_count}");
        for backend in list_lane_backends() {
            for point_count in (0..=17).chain([points.len()]) {
                let products = key.multiply_points_with(backend, &points[..point_count]);
                assert_eq!(*products, expected[..point_count], "backend={backend}");
            }
        }
    }
}

#[test]
fn key_exchanges_match_the_library_on_extreme_keys_and_points() {
    let mut rng = StdRng::seed_from_u64(7);
    let mut points = list_special_encodings(&mut rng);
    points.extend((0..100).map(|_| rng.random::<[u8; 32]>()));
    points.shuffle(&mut rng);
    // Repeated bytes put every digit in every row, with and without a carry.
    let mut scalars = Vec::from_iter((0..=255).map(|byte| [byte; 32]));
    scalars.resize_with(points.len(), || rng.random());
    scalars.shuffle(&mut rng);
    let expected = Vec::from_iter(scalars.iter().zip(&points).map(|(scalar, point)| {
        let key = X25519Key::new(scalar);
        (
            key.public_key(),
            key.multiply_points_with(Backend::Library, &[*point])[0],
        )
    }));
    scalars.iter_mut().for_each(clamp_scalar);
    for backend in list_lane_backends() {
        let base_table = &OnceLock::new();
        for key_count in (0..=17).chain([points.len()]) {
            let exchanges = backend.run_kernel(ExchangeKernel {
                base_table,
                clamped_scalars: &scalars[..key_count],
                peer_public_keys: &points[..key_count],
            });
            let results = exchanges.unwrap().into_iter();
            let results = results.map(|exchange| (exchange.public_key, *exchange.shared_secret));
            assert_eq!(
                Vec::from_iter(results),
                expected[..key_count],
                "backend={backend}"
            );
        }
    }
}

#[test]
fn every_key_exchange_has_a_new_key_and_agrees_with_its_peer() {
    let (peer_key, mut public_keys) = (X25519Key::new(&[1; 32]), HashSet::new());
    for backend in list_lane_backends().repeat(2) {
        let exchanges = exchange_x25519_keys_with(backend, &[peer_key.public_key(); 11]).unwrap();
        assert_eq!(exchanges.len(), 11);
        for exchange in exchanges {
            let secrets = peer_key.multiply_points_with(Backend::Library, &[exchange.public_key]);
            assert_eq!(*exchange.shared_secret, secrets[0], "backend={backend}");
            assert!(public_keys.insert(exchange.public_key), "backend={backend}");
        }
    }
}

#[test]
fn decoding_accepts_exactly_what_the_library_accepts() {
    struct Decode<'a>(&'a [[u8; 32]]);

    impl Kernel for Decode<'_> {
        type Output = bool;

        fn run<M: Multiplier>(self) -> bool {
            decode_points::<M>(self.0).are_valid
        }
    }

    let mut rng = StdRng::seed_from_u64(2);
    let valid_elements = generate_elements(&mut rng, 11);
    let mut candidates = list_special_encodings(&mut rng);
    candidates.extend((0..500).map(|_| rng.random::<[u8; 32]>()));
    for element in &valid_elements {
        let value = BigUint::from_bytes_le(element);
        // The negative and the non-canonical forms of a valid encoding.
        candidates.push(encode_integer(&(get_modulus() - &value)));
        candidates.push(encode_integer(&(value + (BigUint::from(1_u8) << 255))));
    }
    for (index, candidate) in candidates.into_iter().enumerate() {
        let mut elements = valid_elements.clone();
        elements[index % valid_elements.len()] = candidate;
        let expected = CompressedRistretto(candidate).decompress().is_some();
        for backend in list_lane_backends() {
            let is_valid = backend.run_kernel(Decode(&elements)).unwrap();
            assert_eq!(is_valid, expected, "{backend} {}", hex::encode(candidate));
        }
    }
}

#[test]
fn products_and_sums_match_the_library_on_extreme_scalars_and_points() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut elements = list_special_encodings(&mut rng);
    elements.retain(|element| CompressedRistretto(*element).decompress().is_some());
    // Equal and opposite points meet in the sums.
    let repeated = RistrettoPoint::mul_base(&generate_scalar(&mut rng));
    elements.extend([repeated, repeated, -repeated, -repeated].map(|point| point.compress().0));
    let decode = |element: &[u8; 32]| CompressedRistretto(*element).decompress().unwrap();

    let mut scalars = vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE, -Scalar::from(2_u8)];
    for byte in [0x77, 0x88, 0x99, 0xff, 0x10, 0x84] {
        let mut bytes = [byte; 32];
        bytes[31] &= 0x0f;
        scalars.push(Scalar::from_bytes_mod_order(bytes));
    }
    scalars.push(generate_scalar(&mut rng));
    for half_key in scalars.iter().filter(|scalar| **scalar != -Scalar::ONE) {
        let weights = Vec::from_iter(elements.iter().map(|_| *scalars.choose(&mut rng).unwrap()));
        let key = half_key + half_key;
        let products = elements
            .iter()
            .map(|element| (decode(element) * key).compress().0);
        let products = Vec::from_iter(products);
        let terms = elements.iter().zip(&weights);
        let sum: RistrettoPoint = terms
            .map(|(element, half)| decode(element) * (half + half))
            .sum();
        let task = BatchTask {
            half_key: half_key.as_bytes(),
            blinded_elements: &elements,
            compute_half_weights: Some(&|_| weights.iter().map(Scalar::to_bytes).collect()),
        };
        for backend in list_lane_backends() {
            let evaluation = backend.run_kernel(task).unwrap().unwrap();
            assert_eq!(evaluation.evaluated_elements, products, "backend={backend}");
            assert_eq!(
                evaluation.blinded_sum,
                sum.compress().0,
                "backend={backend}"
            );
            assert_eq!(
                evaluation.evaluated_sum,
                (sum * key).compress().0,
                "backend={backend}"
            );
        }
    }
}

#[test]
fn oprf_responses_and_errors_equal_those_of_the_library() {
    let mut rng = StdRng::seed_from_u64(4);
    let elements = generate_elements(&mut rng, MAX_BATCH_SIZE);
    for element_count in (1..=33).chain([75, 200, MAX_BATCH_SIZE]) {
        let key = ServerKey::derive(&rng.random(), b"");
        let evaluate = |backend, elements: &[[u8; 32]]| {
            key.evaluate_batch_with(
                &backend,
                elements.as_flattened(),
                &mut StdRng::seed_from_u64(0),
            )
        };
        let mut elements = elements[..element_count].to_vec();
        let expected = evaluate(Backend::Library, &elements).unwrap();
        for backend in list_lane_backends() {
            assert_eq!(
                evaluate(backend, &elements).unwrap(),
                expected,
                "backend={backend}"
            );
        }
        let index = rng.random_range(..element_count);
        for invalid_element in [[0; 32], [0xff; 32], [1; 32]] {
            elements[index] = invalid_element;
            let mut products = expected.as_chunks().0[..element_count].to_vec();
            products[index] = [0; 32];
            for backend in list_lane_backends() {
                assert_eq!(key.multiply_elements_with(&backend, &elements), products);
                assert_eq!(
                    evaluate(backend, &elements),
                    Err(OprfError::InvalidElement(index))
                );
            }
        }
    }
    // Otherwise the library computed the responses that were compared.
    assert!(!has_disagreed());
}

#[test]
fn random_sums_are_new_each_time_and_detect_any_exchange_of_two_elements() {
    struct Sum<'a>(&'a [[u8; 32]], &'a [[u8; 32]]);

    impl Kernel for Sum<'_> {
        type Output = Vec<[u8; 32]>;

        fn run<M: Multiplier>(self) -> Self::Output {
            let [left, right] =
                [self.0, self.1].map(|elements| decode_points::<M>(elements).points);
            encode_doubles(&[sum_random_pairs(left, right)], 2).0
        }
    }

    let elements = generate_elements(&mut StdRng::seed_from_u64(5), 20);
    for backend in list_lane_backends() {
        let mut left_sums = HashSet::new();
        for (first, second) in
            (0..20).flat_map(|first| (first..20).map(move |second| (first, second)))
        {
            let mut exchanged = elements.clone();
            exchanged.swap(first, second);
            let sums = backend.run_kernel(Sum(&elements, &exchanged)).unwrap();
            assert_eq!(
                sums[0] == sums[1],
                first == second,
                "{backend} {first} {second}"
            );
            assert!(left_sums.insert(sums[0]));
        }
    }
}

#[test]
fn coordinates_verify_only_with_their_own_encoding() {
    struct Verify;

    impl Kernel for Verify {
        type Output = ();

        fn run<M: Multiplier>(self) {
            for element in generate_elements(&mut StdRng::seed_from_u64(6), 16) {
                let (encodings, coordinates) =
                    encode_doubles(&decode_points::<M>(&[element]).points, 1);
                let (encoding, [x, y]) = (encodings[0], coordinates[0]);
                let verify = |encoding, x| verify_coordinates(&[encoding], &[[x, y]]).is_some();
                assert!(verify(encoding, x));
                assert!(!verify(encoding, (-x).carry()) && !verify(encoding, (x + x).carry()));
                let negative = get_modulus() - BigUint::from_bytes_le(&encoding);
                assert!(!verify(encode_integer(&negative), x));
                for bit in 0..256 {
                    let mut modified = encoding;
                    modified[bit / 8] ^= 1 << (bit % 8);
                    assert!(!verify(modified, x), "bit={bit}");
                }
            }
        }
    }

    for backend in list_lane_backends() {
        backend.run_kernel(Verify).unwrap();
    }
}

fn get_modulus() -> BigUint {
    (BigUint::from(1_u8) << 255) - 19_u8
}

fn encode_integer(value: &BigUint) -> [u8; 32] {
    let mut bytes = value.to_bytes_le();
    assert!(bytes.len() <= 32);
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

/// Low-order points, values around 0 and p, and values whose limbs or half limbs are all zeros or
/// all ones. Each also appears with bit 255 set.
fn list_special_encodings(rng: &mut StdRng) -> Vec<[u8; 32]> {
    let mut encodings = Vec::from_iter(EIGHT_TORSION.map(|point| point.to_montgomery().0));
    for offset in 0..38_u8 {
        encodings.push(encode_integer(&offset.into()));
        encodings.push(encode_integer(&(get_modulus() - 19_u8 + offset)));
    }
    for limb_count in [5, 10].repeat(40) {
        let is_limb_set: [bool; 10] = rng.random();
        let mut value = BigUint::ZERO;
        for bit in 1..255 {
            value.set_bit(bit as u64, is_limb_set[bit * limb_count / 255]);
        }
        encodings.push(encode_integer(&value));
    }
    for mut encoding in encodings.clone() {
        encoding[31] |= 0x80;
        encodings.push(encoding);
    }
    encodings
}

/// An element whose limbs are at the edges of what a carry leaves, or make a float round to even. Also
/// returns the value of each lane.
fn generate_extreme_element<M: Multiplier>(
    backend: Backend,
    rng: &mut StdRng,
) -> (Element<M>, Vec<BigUint>) {
    let (has_floats, p) = (backend != Backend::Ifma, BigInt::from(get_modulus()));
    // Within a lane the choice rarely changes, so that carries run through many limbs.
    let mut choices = [0; MAX_LANE_COUNT];
    let mut values = vec![BigInt::ZERO; MAX_LANE_COUNT];
    let mut element = Element::<M>::zero();
    for (index, limb) in element.0.iter_mut().enumerate() {
        let limbs = if has_floats {
            let (half, max) = (1 << 50, (MAX_FLOAT_LIMB / LIMB_UNIT) as i64);
            let modulus = if index == 0 { -19 } else { 0 };
            [
                modulus,
                1,
                half,
                -half,
                half - 1,
                max,
                -max,
                max - 1,
                1 - max,
            ]
        } else {
            let mask = (1 << [52, 52, 52, 52, 47][index]) - 1;
            let modulus = if index == 0 { mask - 18 } else { mask };
            let max = if index == 4 {
                MAX_TOP_LIMB as i64
            } else {
                mask
            };
            [
                0,
                1,
                mask / 2,
                mask / 2 + 1,
                modulus,
                mask - 1,
                mask,
                max.min(mask + 1),
                max,
            ]
        };
        let words: Words = std::array::from_fn(|lane| {
            if index == 0 || rng.random_ratio(1, 4) {
                choices[lane] = rng.random_range(..limbs.len() + 2);
            }
            let (min, max) = (*limbs.iter().min().unwrap(), *limbs.iter().max().unwrap());
            let limb = match choices[lane].checked_sub(limbs.len()) {
                None => limbs[choices[lane]],
                Some(0) => rng.random_range(min..=max),
                // Large limbs with random low bits give the largest sums and any rounding errors.
                Some(_) => max - rng.random_range(0..1 << 30),
            };
            values[lane] += BigInt::from(limb) << (index * if has_floats { 51 } else { 52 });
            if has_floats {
                (limb as f64 * LIMB_UNIT).to_bits()
            } else {
                limb as u64
            }
        });
        *limb = M::Vector::from_words(&words);
    }
    let reduce = |value| BigUint::try_from((value + &p) % &p).unwrap();
    (element, values.into_iter().map(reduce).collect())
}

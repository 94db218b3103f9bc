//! Decapsulation and the key schedule (RFC 9180, sections 4.1 and 5.1).

use asterism_lanes::X25519Key;
use asterism_lanes::sha256::LANE_COUNT;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::hmac_group::{HmacKeys, Template, Values};
use crate::kdf::{expand_key, extract_key, label_info, label_input};
use crate::{Aead, AeadKey, EncapsulatedKey, KDF_ID, KEM_ID, TAG_SIZE_BYTES};

const KEM_SUITE_ID: &[u8] = &[b'K', b'E', b'M', 0, KEM_ID as u8];
const BASE_MODE: u8 = 0;
/// These exceed the stack that a key derivation and a decryption use.
const DERIVATION_STACK_BYTES: usize = 64 << 10;
const DECRYPTION_STACK_BYTES: usize = 4 << 10;

/// A key pair, and the part of the key schedule that all messages with one `info` share.
pub struct Receiver {
    private_key: X25519Key,
    aead: Aead,
    suite_id: Vec<u8>,
    /// `key_schedule_context` in RFC 9180.
    schedule_context: Vec<u8>,
    empty_salt: HmacKeys,
    /// The HMAC input of each value of RFC 9180, with the offset of its variable part.
    eae_prk: (Template<1>, usize),
    shared_secret: (Template<2>, usize),
    secret: Template<1>,
    key: Template<2>,
    base_nonce: Template<2>,
}

/// The secrets of one message.
#[derive(ZeroizeOnDrop)]
pub struct Context {
    #[zeroize(skip)]
    encapsulated_key: EncapsulatedKey,
    /// The Diffie-Hellman secret.
    product: [u8; 32],
    secret: [u8; 32],
    key: AeadKey,
}

impl Receiver {
    /// Takes the key pair from `DeriveKeyPair` of RFC 9180.
    pub fn derive(key_material: &[u8], aead: Aead, info: &[u8]) -> Self {
        let private_key = run_and_erase_stack::<DERIVATION_STACK_BYTES, _>(|| {
            let mut scalar = Zeroizing::new([0; 32]);
            let key = extract_key(KEM_SUITE_ID, b"dkp_prk", key_material);
            expand_key(&key, KEM_SUITE_ID, b"sk", b"", &mut *scalar);
            X25519Key::new(&scalar)
        });
        let algorithm_ids = [KEM_ID, KDF_ID, aead as u16].map(u16::to_be_bytes);
        let suite_id = [b"HPKE", algorithm_ids.as_flattened()].concat();
        let mut schedule_context = vec![BASE_MODE];
        schedule_context.extend(*extract_key(&suite_id, b"psk_id_hash", b""));
        schedule_context.extend(*extract_key(&suite_id, b"info_hash", info));
        let product_prefix = label_input(KEM_SUITE_ID, b"eae_prk");
        let point_prefix = label_info(KEM_SUITE_ID, b"shared_secret", b"", 32);
        // The input of an expansion ends with the number of its only block.
        let kem_input = [&point_prefix[..], &[0; 32], &private_key.public_key(), &[1]].concat();
        let create_template = |label: &[u8], size_bytes| {
            let info = label_info(&suite_id, label, &schedule_context, size_bytes);
            Template::new(&[info, vec![1]].concat())
        };
        Self {
            empty_salt: HmacKeys::new(&Values::new(&[[0; 32]; LANE_COUNT])),
            eae_prk: (
                Template::new(&[&product_prefix[..], &[0; 32]].concat()),
                product_prefix.len(),
            ),
            shared_secret: (Template::new(&kem_input), point_prefix.len()),
            // The input key material is the pre-shared key, which is empty in base mode.
            secret: Template::new(&label_input(&suite_id, b"secret")),
            key: create_template(b"key", aead.key_size_bytes()),
            base_nonce: create_template(b"base_nonce", 12),
            private_key,
            aead,
            suite_id,
            schedule_context,
        }
    }

    /// Computes the X25519 public key.
    pub fn to_public_key(&self) -> [u8; 32] {
        self.private_key.public_key()
    }

    /// The algorithm.
    pub fn aead(&self) -> Aead {
        self.aead
    }

    /// Returns the context of each of `encapsulated_keys`. It costs least per key from 32 keys.
    pub fn decapsulate_keys(&self, encapsulated_keys: &[EncapsulatedKey]) -> Vec<Context> {
        run_and_erase_stack::<DERIVATION_STACK_BYTES, _>(|| {
            let products = self.private_key.multiply_points(encapsulated_keys);
            self.derive_contexts(encapsulated_keys, &products)
        })
    }

    /// Appends the plaintext of the first message of `context` to `output`, which a failure leaves
    /// unchanged. It fails only once a library has repeated the multiplication.
    pub fn open_message<'a>(
        &'a self,
        context: &'a Context,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Exporter<'a>, OpenError> {
        if ciphertext.len() < TAG_SIZE_BYTES {
            return Err(OpenError::CiphertextLength(ciphertext.len()));
        }
        let mut corrections = Vec::new();
        if let Err(error) = context.open_message(associated_data, ciphertext, output) {
            corrections = run_and_erase_stack::<DERIVATION_STACK_BYTES, _>(|| {
                let point = context.encapsulated_key;
                let product = self.private_key.correct_product(&point, &context.product);
                Ok(self.derive_contexts(&[point], &[*product.ok_or(error)?]))
            })?;
            corrections[0].open_message(associated_data, ciphertext, output)?;
        }
        Ok(Exporter {
            receiver: self,
            context,
            corrections,
        })
    }

    fn derive_contexts(&self, points: &[EncapsulatedKey], products: &[[u8; 32]]) -> Vec<Context> {
        let mut contexts = Vec::with_capacity(points.len());
        for (points, products) in points.chunks(LANE_COUNT).zip(products.chunks(LANE_COUNT)) {
            let (template, offset) = self.eae_prk.clone();
            let inputs = template.insert_values(offset, &Values::new(products));
            let eae_prks = (self.empty_salt.copy_first_lanes(points.len())).compute_tags(&inputs);
            let (template, offset) = self.shared_secret.clone();
            let inputs = template.insert_values(offset, &Values::new(points));
            let shared_secrets = HmacKeys::new(&eae_prks).compute_tags(&inputs);
            let secrets = HmacKeys::new(&shared_secrets).compute_tags(&self.secret);
            let secret_keys = HmacKeys::new(&secrets);
            let keys = secret_keys.compute_tags(&self.key);
            let nonces = secret_keys.compute_tags(&self.base_nonce);
            contexts.extend((0..points.len()).map(|index| Context {
                encapsulated_key: points[index],
                product: products[index],
                secret: secrets.get_value(index),
                key: AeadKey::new(self.aead, |key, nonce| {
                    key.copy_from_slice(&keys.get_value(index)[..key.len()]);
                    nonce.copy_from_slice(&nonces.get_value(index)[..nonce.len()]);
                }),
            }));
        }
        contexts
    }
}

impl Context {
    /// `ciphertext` has at least a tag.
    fn open_message(
        &self,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), OpenError> {
        let offset = output.len();
        output.extend_from_slice(ciphertext);
        let result = run_and_erase_stack::<DECRYPTION_STACK_BYTES, _>(|| {
            (self.key).open_message(associated_data, &mut output[offset..])
        });
        // The fold reads every byte, so its time shows nothing of the product.
        let result = match self.product.iter().fold(0, |sum, byte| sum | byte) {
            0 => Err(OpenError::LowOrderPoint),
            _ => result.or(Err(OpenError::Authentication)),
        };
        output.truncate(result.map_or(offset, |()| output.len() - TAG_SIZE_BYTES));
        result
    }
}

/// Overwrites the copies of secrets that `function` leaves in `STACK_BYTES` below the caller's frame.
/// A secret in its result must be on the heap.
fn run_and_erase_stack<const STACK_BYTES: usize, T>(function: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn run_in_own_frame<T>(function: impl FnOnce() -> T) -> T {
        function()
    }
    let result = run_in_own_frame(function);
    zeroize::zeroize_stack::<STACK_BYTES>();
    result
}

/// The secret of a message that has opened.
pub struct Exporter<'a> {
    receiver: &'a Receiver,
    context: &'a Context,
    /// The replacement of `context`, if its product was wrong.
    corrections: Vec<Context>,
}

impl Exporter<'_> {
    /// `Context.Export` of RFC 9180.
    ///
    /// # Panics
    ///
    /// If `output` has more than 8,160 bytes.
    pub fn export_secret(&self, exporter_context: &[u8], output: &mut [u8]) {
        let receiver = self.receiver;
        let secret = &self.corrections.first().unwrap_or(self.context).secret;
        let (suite_id, mut key) = (&receiver.suite_id, Zeroizing::new([0; 32]));
        expand_key(
            secret,
            suite_id,
            b"exp",
            &receiver.schedule_context,
            &mut *key,
        );
        expand_key(&key, suite_id, b"sec", exporter_context, output);
    }
}

/// Why a message does not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The ciphertext has no tag.
    #[error("ciphertext length is {0} bytes, expected at least 16")]
    CiphertextLength(usize),
    /// The Diffie-Hellman secret is zero, so anyone knows it.
    #[error("the encapsulated key is a point of low order")]
    LowOrderPoint,
    /// The message was modified, or is for another key or `info`.
    #[error("the ciphertext does not authenticate")]
    Authentication,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seal_message(receiver: &Receiver, point: EncapsulatedKey) -> Vec<u8> {
        let mut contexts = receiver.decapsulate_keys(&[point]);
        let key = std::mem::replace(&mut contexts[0].key, AeadKey::new(receiver.aead, |_, _| {}));
        let mut message = *b"message";
        let tag = key.seal_message(&mut message);
        [&message[..], &tag].concat()
    }

    #[test]
    fn wrong_product_loses_no_message() {
        let receiver = Receiver::derive(&[1; 32], Aead::Aes128Gcm, b"info");
        let (ciphertext, mut output) = (seal_message(&receiver, [9; 32]), Vec::new());
        for context in receiver.derive_contexts(&[[9; 32]; 2], &[[0; 32], [5; 32]]) {
            assert!(
                receiver
                    .open_message(&context, b"", &ciphertext, &mut output)
                    .is_ok()
            );
        }
        assert_eq!(output, b"messagemessage");
        assert!(asterism_lanes::has_disagreed());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn decapsulation_and_decryption_leave_no_secret_on_the_stack() {
        use std::hint::black_box;
        use std::os::unix::fs::FileExt;

        /// The padding keeps the caller's next calls from overwriting the frames of `function`.
        #[inline(never)]
        fn run_below_padding(function: &mut dyn FnMut()) -> usize {
            let padding = [0_u8; 8192];
            black_box(function)();
            black_box(&padding).as_ptr().addr()
        }
        let memory = std::fs::File::open("/proc/self/mem").unwrap();
        let read_stack_after = |function: &mut dyn FnMut()| {
            let mut stack = vec![0; 2 * DERIVATION_STACK_BYTES];
            let address = run_below_padding(function) - stack.len();
            memory.read_exact_at(&mut stack, address as u64).unwrap();
            stack
        };
        let receiver = Receiver::derive(&[1; 32], Aead::Aes128Gcm, b"info");
        let (ciphertext, mut contexts) = (seal_message(&receiver, [9; 32]), Vec::new());
        zeroize::zeroize_stack::<{ 4 * DERIVATION_STACK_BYTES }>();
        let mut stacks =
            read_stack_after(&mut || contexts = receiver.decapsulate_keys(&[[9; 32]; 17]));
        stacks.extend(read_stack_after(&mut || {
            let result = receiver.open_message(&contexts[0], b"", &ciphertext, &mut Vec::new());
            assert!(result.is_ok());
        }));
        let Context {
            product, secret, ..
        } = contexts[0];
        let keys = HmacKeys::new(&Values::new(&[secret])).compute_tags(&receiver.key);
        for (name, value) in [
            ("product", product),
            ("secret", secret),
            ("key", keys.get_value(0)),
        ] {
            // The second pattern is the first word in two adjacent lanes.
            let word = u32::from_be_bytes(*value.first_chunk().unwrap());
            for pattern in [&value[..8], &word.to_ne_bytes().repeat(2)] {
                assert!(!stacks.windows(8).any(|bytes| bytes == pattern), "{name}");
            }
        }
    }

    /// No library seals under such a point, so the test takes the key from the receiver.
    #[test]
    fn authentic_ciphertext_under_a_low_order_point_is_refused() {
        let receiver = Receiver::derive(&[1; 32], Aead::Aes128Gcm, b"info");
        let zeros = "00".repeat(31);
        let ones = "ff".repeat(30);
        let points = [
            format!("00{zeros}"),
            format!("01{zeros}"),
            "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800".to_owned(),
            "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157".to_owned(),
            format!("ec{ones}7f"),
            format!("ed{ones}7f"),
            format!("ee{ones}7f"),
            // The base point shows that the ciphertexts of this test are authentic.
            format!("09{zeros}"),
        ];
        let mut points = points.map(|point| hex::FromHex::from_hex(point).unwrap());
        for _ in 0..2 {
            for (index, context) in receiver.decapsulate_keys(&points).into_iter().enumerate() {
                let (ciphertext, mut output) = (seal_message(&receiver, points[index]), Vec::new());
                let result = receiver.open_message(&context, b"", &ciphertext, &mut output);
                let expected = match index {
                    7 => (None, &b"message"[..]),
                    _ => (Some(OpenError::LowOrderPoint), &[][..]),
                };
                assert_eq!((result.err(), &output[..]), expected, "point {index}");
            }
            // X25519 ignores the highest bit.
            points.iter_mut().for_each(|point| point[31] |= 0x80);
        }
    }
}

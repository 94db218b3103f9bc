//! The two AEAD algorithms behind one type.

use aws_lc_rs::aead::{AES_128_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::error::Unspecified;
use hkdf::Hkdf;
use sha2::Sha256;
use zeroize::ZeroizeOnDrop;

/// The size of the authentication tag with which a ciphertext ends.
pub const TAG_SIZE_BYTES: usize = 16;

/// An AEAD algorithm. Its discriminant is its identifier in RFC 9180.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Aead {
    /// AES-128-GCM.
    Aes128Gcm = 1,
    /// ChaCha20-Poly1305.
    ChaCha20Poly1305 = 3,
}

impl Aead {
    /// `Nk` in RFC 9180.
    pub fn key_size_bytes(self) -> usize {
        match self {
            Self::Aes128Gcm => 16,
            Self::ChaCha20Poly1305 => 32,
        }
    }
}

/// The key and the nonce of one message.
#[derive(ZeroizeOnDrop)]
pub struct AeadKey {
    #[zeroize(skip)]
    aead: Aead,
    key: [u8; 32],
    nonce: [u8; 12],
}

impl AeadKey {
    /// `fill_buffers` writes the key and the nonce.
    pub(crate) fn new(aead: Aead, fill_buffers: impl FnOnce(&mut [u8], &mut [u8])) -> Self {
        let mut key = Self {
            aead,
            key: [0; 32],
            nonce: [0; 12],
        };
        fill_buffers(&mut key.key[..aead.key_size_bytes()], &mut key.nonce);
        key
    }

    /// Derives the key of a response, with the labels of RFC 9458, section 4.4.
    pub fn derive_response_key(aead: Aead, salt: &[u8], secret: &[u8]) -> Self {
        let pseudorandom_key = Hkdf::<Sha256>::new(Some(salt), secret);
        Self::new(aead, |key, nonce| {
            for (label, output) in [(&b"key"[..], key), (b"nonce", nonce)] {
                let result = pseudorandom_key.expand(label, output);
                result.expect("output has one block");
            }
        })
    }

    /// Encrypts `message` in place, without associated data, and returns its tag.
    pub fn seal_message(self, message: &mut [u8]) -> [u8; TAG_SIZE_BYTES] {
        let (cipher, nonce) = self.create_cipher();
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::empty(), message);
        let tag = tag.expect("message is below the AEAD's limit of 64 GiB");
        (tag.as_ref().try_into()).expect("both algorithms have tags of TAG_SIZE_BYTES")
    }

    /// Decrypts `ciphertext` in place, except for the tag at its end.
    pub(crate) fn open_message(
        &self,
        associated_data: &[u8],
        ciphertext: &mut [u8],
    ) -> Result<(), Unspecified> {
        let (cipher, nonce) = self.create_cipher();
        (cipher.open_in_place(nonce, Aad::from(associated_data), ciphertext)).map(drop)
    }

    fn create_cipher(&self) -> (LessSafeKey, Nonce) {
        let algorithm = match self.aead {
            Aead::Aes128Gcm => &AES_128_GCM,
            Aead::ChaCha20Poly1305 => &CHACHA20_POLY1305,
        };
        let key = UnboundKey::new(algorithm, &self.key[..self.aead.key_size_bytes()]);
        let cipher = LessSafeKey::new(key.expect("the key has the size of self.aead"));
        (cipher, Nonce::assume_unique_for_key(self.nonce))
    }
}

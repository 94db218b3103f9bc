//! A vendor's identity service, which signs the enrollment credentials.

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};

use super::{TestDirectory, read_unix_ms};

pub struct IdentityService(EncodingKey);

impl IdentityService {
    pub fn generate() -> Self {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        Self(EncodingKey::from_ec_der(&key.serialize_der()))
    }

    /// Writes the `jwks.json` of a new service.
    pub fn create(directory: &TestDirectory) -> Self {
        let service = Self::generate();
        let key = Jwk::from_encoding_key(&service.0, Algorithm::ES256).unwrap();
        directory.write_file("jwks.json", &json!({ "keys": [key] }).to_string());
        service
    }

    pub fn create_credential(&self, subject: &str) -> String {
        let expiry_s = read_unix_ms() / 1000 + 3600;
        self.sign_claims(
            &json!({ "iss": "vendor", "sub": subject, "aud": "asterism", "exp": expiry_s }),
        )
    }

    pub fn sign_claims(&self, claims: &Value) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::ES256), claims, &self.0).unwrap()
    }
}

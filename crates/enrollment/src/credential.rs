//! The hook by which the vendor decides who is enrolled: a JWT (RFC 7519) from its identity service.

use std::path::Path;

use jsonwebtoken::jwk::JwkSet;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation};
use serde::Deserialize;

use crate::EnrollmentError;

/// Accepts the JWTs that one of the vendor's keys has signed for one audience.
pub struct CredentialVerifier {
    keys: Vec<VendorKey>,
}

struct VendorKey {
    id: Option<String>,
    key: DecodingKey,
    validation: Validation,
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
}

impl CredentialVerifier {
    /// Reads the JSON Web Key Set (RFC 7517) at `path`, and skips the keys of unsupported types.
    /// A credential must have `audience` as its `aud`, and any `issuer` as its `iss`.
    pub fn load(
        path: &Path,
        audience: &str,
        issuer: Option<&str>,
    ) -> Result<Self, EnrollmentError> {
        let set: JwkSet = crate::read_json_file(path)?;
        let keys = Vec::from_iter(set.keys.iter().filter_map(|jwk| {
            // Whoever can read a shared secret could enroll.
            let key = (DecodingKey::from_jwk(jwk).ok())
                .filter(|key| key.family() != AlgorithmFamily::Hmac)?;
            let mut validation = Validation::new_for_family(key.family());
            validation.set_required_spec_claims(&["aud", "exp", "sub"]);
            validation.set_audience(&[audience]);
            if let Some(issuer) = issuer {
                validation.set_issuer(&[issuer]);
                validation.required_spec_claims.insert("iss".into());
            }
            validation.validate_nbf = true;
            let id = jwk.common.key_id.clone();
            Some(VendorKey {
                id,
                key,
                validation,
            })
        }));
        if keys.is_empty() {
            let cause =
                "the key set has no usable key, expected a public RSA, P-256, P-384 or Ed25519 key";
            return Err(EnrollmentError::File(path.into(), cause.into()));
        }
        Ok(Self { keys })
    }

    /// Returns the subject of `credential`, which names its enrollment, or why it is refused.
    pub fn verify_credential(&self, credential: &[u8]) -> Result<String, String> {
        let header = jsonwebtoken::decode_header(credential).map_err(|_| "it is not a JWT")?;
        let mut cause = "no key of the vendor has its kid and its algorithm".to_owned();
        for VendorKey {
            id,
            key,
            validation,
        } in &self.keys
        {
            let is_other_key =
                (id.as_ref().zip(header.kid.as_ref())).is_some_and(|(id, kid)| id != kid);
            if is_other_key || !validation.algorithms.contains(&header.alg) {
                continue;
            }
            match jsonwebtoken::decode::<Claims>(credential, key, validation) {
                Ok(data) => return Ok(data.claims.sub),
                Err(error) => cause = error.to_string(),
            }
        }
        Err(cause)
    }
}

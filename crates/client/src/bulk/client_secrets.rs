//! The secret of each client ID. Two notations of one integer must not count as two clients.

use std::borrow::Cow;

use asterism_client_core::sealing::{SecretBytes, hash_parts};

/// What determines the secrets of one epoch.
pub struct ClientSecrets {
    pub root_secret: SecretBytes,
    /// False in an epoch that an earlier release has begun, whose clients must keep their secrets.
    pub ignores_leading_zeros: bool,
}

impl ClientSecrets {
    /// Returns `7` for `007`, and `-7.0` for `-007.0`.
    pub fn normalize_id<'a>(&self, client_id: &'a str) -> Cow<'a, str> {
        let (sign, magnitude) = client_id.split_at(client_id.starts_with('-').into());
        let digits = magnitude.strip_suffix(".0").unwrap_or(magnitude);
        let is_integer = digits.bytes().all(|byte| byte.is_ascii_digit());
        let zero_count = digits.len() - digits.trim_start_matches('0').len();
        match zero_count.min(digits.len().saturating_sub(1)) {
            count @ 1.. if self.ignores_leading_zeros && is_integer => {
                [sign, &magnitude[count..]].concat().into()
            }
            _ => client_id.into(),
        }
    }

    pub fn derive_secret(&self, client_id: &str) -> SecretBytes {
        hash_parts(&[
            b"asterism-v1 bulk client",
            self.root_secret.as_slice(),
            self.normalize_id(client_id).as_bytes(),
        ])
        .into()
    }

    /// Returns the secret of `7.0` for the `client_id` `7`, and the reverse.
    pub fn derive_alias_secret(&self, client_id: &str) -> Option<SecretBytes> {
        let (integer, suffix) =
            (client_id.strip_suffix(".0")).map_or((client_id, ".0"), |id| (id, ""));
        integer.parse::<i64>().ok()?;
        Some(self.derive_secret(&[integer, suffix].concat()))
    }
}

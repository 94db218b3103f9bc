//! The secret of each client ID. Two notations of one integer must not count as two clients.

use asterism_client_core::sealing::{SecretBytes, hash_parts};

/// What determines the secrets of one epoch.
pub struct ClientSecrets {
    pub root_secret: SecretBytes,
    /// False in an epoch that an earlier release has begun, whose clients must keep their secrets.
    pub ignores_leading_zeros: bool,
}

impl ClientSecrets {
    /// Returns `7` for `007`, and `7.0` for `007.0`.
    pub fn normalize_id<'a>(&self, client_id: &'a str) -> &'a str {
        let digits = client_id.strip_suffix(".0").unwrap_or(client_id);
        if !self.ignores_leading_zeros || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return client_id;
        }
        let zero_count = digits.len() - digits.trim_start_matches('0').len();
        &client_id[zero_count.min(digits.len().saturating_sub(1))..]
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

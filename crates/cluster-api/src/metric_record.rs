//! What the cluster stores about a metric besides its definition. None of it is in the digest.

use std::time::UNIX_EPOCH;

use asterism_protocol::Epoch;
use serde::{Deserialize, Serialize};

const MAX_DESCRIPTION_BYTES: usize = 1024;
const MAX_OWNER_BYTES: usize = 256;
/// The end of the year 9999.
const MAX_EXPIRES_MS: u64 = 253_402_300_799_999;

/// The cluster's data about one registered metric.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricRecord {
    /// The epoch of the registration. 0 if it is unknown, as for a registration before release 0.3.
    pub first_epoch: Epoch,
    /// The fields that an operator can update.
    pub annotations: MetricAnnotations,
}

/// The fields of a metric that can change after its registration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MetricAnnotations {
    /// What the metric measures, as plain text.
    pub description: String,
    /// Who is responsible for the metric, as plain text.
    pub owner: String,
    /// The Unix time at which the cluster retires the metric.
    pub expires_ms: Option<u64>,
}

impl MetricAnnotations {
    /// Returns whether no field is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether `expires_ms` is at or before `unix_ms`.
    pub fn is_expired_at(&self, unix_ms: u64) -> bool {
        self.expires_ms
            .is_some_and(|expires_ms| expires_ms <= unix_ms)
    }

    /// Checks the limit of each field.
    pub fn validate_fields(&self) -> Result<(), String> {
        for (field, text, max_bytes) in [
            ("description", &self.description, MAX_DESCRIPTION_BYTES),
            ("owner", &self.owner, MAX_OWNER_BYTES),
        ] {
            let size_bytes = text.len();
            if size_bytes > max_bytes {
                return Err(format!(
                    "{field} has {size_bytes} bytes, expected at most {max_bytes}"
                ));
            }
        }
        match self.expires_ms {
            Some(expires_ms) if expires_ms > MAX_EXPIRES_MS => Err(format!(
                "expires_ms is {expires_ms}, expected at most {MAX_EXPIRES_MS}"
            )),
            _ => Ok(()),
        }
    }

    /// Refuses a new expiry that has passed, because a mistyped date would retire the metric for good.
    pub fn validate_new_expiry(&self, metric_name: &str) -> Result<(), String> {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if self.is_expired_at(now_ms) {
            return Err(format!(
                "metric {metric_name:?}: expires is in the past; correct it, or remove it and run \
                 `asterism metrics retire`"
            ));
        }
        Ok(())
    }
}

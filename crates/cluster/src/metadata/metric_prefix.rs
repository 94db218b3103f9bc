//! Lets a read of the metadata omit the definitions that its caller has. They are most of its size,
//! and the list only grows, except in a recovery.

use std::sync::Arc;

use aws_lc_rs::digest;
use serde::{Deserialize, Serialize};

use super::{Digest, Metadata};

/// Identifies the first `count` definitions of [`Metadata::metrics`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MetricPrefix {
    count: usize,
    digest: Digest,
}

/// The metadata without the definitions of `prefix`.
#[derive(Serialize, Deserialize)]
pub(crate) struct MetadataSuffix {
    prefix: MetricPrefix,
    rest: Metadata,
}

impl Metadata {
    /// Returns the prefix that is the whole list.
    pub fn compute_metric_prefix(&self) -> MetricPrefix {
        self.digest_metrics(self.metrics.len())
    }

    /// Returns `None` if the list does not start with `prefix`.
    pub fn omit_metrics(&self, prefix: MetricPrefix) -> Option<MetadataSuffix> {
        (self.digest_metrics(prefix.count) == prefix).then(|| {
            let mut rest = self.clone();
            rest.metrics.drain(..prefix.count);
            MetadataSuffix { prefix, rest }
        })
    }

    fn digest_metrics(&self, max_count: usize) -> MetricPrefix {
        let metrics = &self.metrics[..max_count.min(self.metrics.len())];
        let mut context = digest::Context::new(&digest::SHA256);
        for metric in metrics {
            context.update(metric.digest());
        }
        MetricPrefix {
            count: metrics.len(),
            digest: (context.finish().as_ref().try_into()).expect("SHA-256 has 32 bytes"),
        }
    }
}

impl MetadataSuffix {
    /// Returns the whole metadata, or `None` if `known` lacks the omitted definitions.
    pub fn restore_metrics(mut self, known: &Metadata) -> Option<Arc<Metadata>> {
        (known.digest_metrics(self.prefix.count) == self.prefix).then(|| {
            let omitted = known.metrics[..self.prefix.count].iter().cloned();
            self.rest.metrics.splice(..0, omitted);
            Arc::new(self.rest)
        })
    }
}

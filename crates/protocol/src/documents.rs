//! JSON documents of the public HTTP interface. Readers ignore unknown top-level fields.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochSchedule, Metric, MetricId, NamedSchedule, Schedules};

/// RFC 9497 encoding of an epoch's public key. It is a hexadecimal string in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PublicKeyBytes(#[serde(with = "hex")] pub [u8; 32]);

/// Response of the randomness service to `GET /v1/keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysDocument {
    /// The current epoch according to the service's clock.
    pub current_epoch: Epoch,
    /// The keys before this epoch are destroyed. If it is omitted, it equals `current_epoch`.
    pub oldest_key_epoch: Option<Epoch>,
    /// Public keys of the current and future epochs.
    pub public_keys: BTreeMap<Epoch, PublicKeyBytes>,
    /// The replica's time, which one wrong clock does not change. A service of version 0.1 omits it.
    pub unix_time_s: Option<u64>,
    /// It grows with each reseed that the replica knows. A service of version 0.1 omits it.
    pub seed_generation: Option<u32>,
    /// The same members for each named schedule that the replica can serve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_schedules: Vec<KeysDocument>,
}

/// Response of a collector to `GET /v1/config`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorConfigDocument {
    /// Unix time in seconds at which epoch 0 starts.
    pub epoch_origin: u64,
    /// Length of each epoch.
    pub epoch_length_s: u64,
    /// Time after the end of an epoch during which its reports are still accepted.
    pub grace_period_s: u64,
    /// The current epoch according to the collector's clock.
    pub current_epoch: Epoch,
    /// The schedules besides the default one, which the members above describe.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_schedules: Vec<NamedSchedule>,
    /// The current epoch of each of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub named_current_epochs: Vec<Epoch>,
    /// The randomness keys. Those through `current_epoch` are committed, and never change.
    pub public_keys: BTreeMap<Epoch, PublicKeyBytes>,
    /// The metrics that the cluster collects.
    #[serde(flatten, with = "metric_lists")]
    pub metrics: Vec<Metric>,
    /// The metrics that the cluster no longer collects.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty", with = "hex_ids")]
    pub retired_metric_ids: BTreeSet<MetricId>,
}

impl CollectorConfigDocument {
    /// Returns the default schedule and the named ones.
    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.schedule(), &self.named_schedules)
    }

    /// Returns the default schedule.
    pub fn schedule(&self) -> EpochSchedule {
        EpochSchedule {
            origin_s: self.epoch_origin,
            length_s: self.epoch_length_s,
            grace_period_s: self.grace_period_s,
        }
    }
}

/// A client of release 0.1 refuses the whole document if `metrics` has a definition that it cannot
/// parse, so those definitions are in `extended_metrics`.
mod metric_lists {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Metric;

    #[derive(Serialize, Deserialize)]
    struct MetricLists {
        metrics: Vec<Metric>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        extended_metrics: Vec<ExtendedMetric>,
    }

    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum ExtendedMetric {
        Known(Metric),
        /// A definition of a later release, which this client cannot report.
        #[serde(skip_serializing)]
        Unknown(serde::de::IgnoredAny),
    }

    pub fn serialize<S: Serializer>(metrics: &[Metric], serializer: S) -> Result<S::Ok, S::Error> {
        let (metrics, extended): (_, Vec<_>) = metrics.iter().cloned().partition(Metric::is_in_v1);
        let lists = MetricLists {
            metrics,
            extended_metrics: extended.into_iter().map(ExtendedMetric::Known).collect(),
        };
        lists.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Metric>, D::Error> {
        let mut lists = MetricLists::deserialize(deserializer)?;
        for entry in lists.extended_metrics {
            if let ExtendedMetric::Known(metric) = entry {
                lists.metrics.push(metric);
            }
        }
        Ok(lists.metrics)
    }
}

mod hex_ids {
    use std::collections::BTreeSet;

    use serde::{Deserialize, Deserializer, Serializer};

    use crate::MetricId;

    pub fn serialize<S: Serializer>(
        ids: &BTreeSet<MetricId>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ids.iter().map(MetricId::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<BTreeSet<MetricId>, D::Error> {
        #[derive(Deserialize)]
        struct HexId(#[serde(with = "hex")] [u8; 8]);

        let ids = Vec::<HexId>::deserialize(deserializer)?;
        Ok(ids.into_iter().map(|id| MetricId(id.0)).collect())
    }
}

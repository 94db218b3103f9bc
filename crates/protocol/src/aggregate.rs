//! What a client computes from a metric's calls in one epoch. `docs/aggregation.md` has the rules.

use serde::{Deserialize, Serialize};

/// The function whose result a client reports in the following epoch. The discriminant is in the digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Aggregate {
    /// The sum of the amounts of `add`, none of which is negative.
    Count = 1,
    /// The sum of the amounts of `add`.
    Sum = 2,
    /// The largest number that `set` had for the last attribute.
    Max = 3,
    /// The values of the latest `set`.
    Last = 4,
}

impl Aggregate {
    pub(crate) const ALL: [Self; 4] = [Self::Count, Self::Sum, Self::Max, Self::Last];

    /// Returns the name that definitions use.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Count => "count",
            Self::Sum => "sum",
            Self::Max => "max",
            Self::Last => "last",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Attribute, Metric, Mode};

    #[test]
    fn aggregate_is_in_the_digest_and_survives_both_encodings() {
        let plain = Metric::new("m0", 50, vec![Attribute::new("total", 8)]).unwrap();
        let ids = Aggregate::ALL.map(|aggregate| {
            let metric = plain.clone().with_aggregate(aggregate).unwrap();
            assert!(!metric.is_in_v4() && metric.mode() == Mode::SingleValue);
            let json = serde_json::to_string(&metric).unwrap();
            assert!(json.contains(aggregate.as_str()));
            assert_eq!(serde_json::from_str::<Metric>(&json).unwrap(), metric);
            for metric in [
                metric.clone(),
                metric.clone().with_compact_layout().unwrap(),
            ] {
                let bytes = postcard::to_stdvec(&metric).unwrap();
                assert_eq!(postcard::from_bytes::<Metric>(&bytes).unwrap(), metric);
            }
            metric.id().to_string()
        });
        assert_eq!(
            ids,
            [
                "974607c069eee8c4",
                "3048b6b644321eb4",
                "638e0b8102fc0059",
                "47019df57d07cf9d"
            ]
        );
    }
}

//! The results that a token may read.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;

use crate::documents::EpochSummary;

/// The limits of a token. Its text form is `metrics=NAME,NAME epochs=closed`, or one of the two.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, schemars::JsonSchema)]
pub struct TokenScope {
    /// The names of the metrics that it may read. `None` permits all.
    pub metric_names: Option<BTreeSet<String>>,
    /// Whether it may read only closed epochs.
    pub is_closed_only: bool,
}

/// Why a text is not a [`TokenScope`]. It does not quote the text, which may contain a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected metrics=NAME,NAME or epochs=closed or both after the token, each at most once")]
pub struct ScopeError;

/// A read outside of a token's scope.
#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    #[error("the bearer token does not permit metric {0:?}")]
    Metric(String),
    #[error("the bearer token permits only closed epochs, and epoch {0} is not closed")]
    OpenEpoch(Epoch),
    #[error("the bearer token permits only some metrics, and this response covers all of them")]
    AllMetrics,
}

impl TokenScope {
    pub(crate) fn check_metric(&self, name: &str) -> Result<(), AccessError> {
        match &self.metric_names {
            Some(names) if !names.contains(name) => Err(AccessError::Metric(name.to_owned())),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_all_metrics(&self) -> Result<(), AccessError> {
        (self.metric_names.is_none().then_some(())).ok_or(AccessError::AllMetrics)
    }

    pub(crate) fn permits_state(&self, state: EpochState) -> bool {
        !self.is_closed_only || state == EpochState::Closed
    }

    pub(crate) fn check_epoch(&self, summary: &EpochSummary) -> Result<(), AccessError> {
        (self.permits_state(summary.state).then_some(()))
            .ok_or(AccessError::OpenEpoch(summary.epoch))
    }
}

impl FromStr for TokenScope {
    type Err = ScopeError;

    /// Refuses whatever it does not understand, because an ignored limit would widen the scope.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut scope = Self::default();
        for word in text.split_whitespace() {
            match word.split_once('=') {
                Some(("metrics", names))
                    if scope.metric_names.is_none() && !names.split(',').any(str::is_empty) =>
                {
                    scope.metric_names = Some(names.split(',').map(str::to_owned).collect());
                }
                Some(("epochs", "closed")) if !scope.is_closed_only => scope.is_closed_only = true,
                _ => return Err(ScopeError),
            }
        }
        (scope != Self::default())
            .then_some(scope)
            .ok_or(ScopeError)
    }
}

impl fmt::Display for TokenScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let metrics = (self.metric_names.clone())
            .map(|names| format!("metrics={}", Vec::from_iter(names).join(",")));
        let epochs = self.is_closed_only.then(|| "epochs=closed".to_owned());
        formatter.pad(&Vec::from_iter(metrics.into_iter().chain(epochs)).join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::{ScopeError, TokenScope};

    #[test]
    fn misspelled_or_missing_limit_is_refused() {
        for text in ["metrics=A.b,c epochs=closed", "metrics=a", "epochs=closed"] {
            assert_eq!(text.parse::<TokenScope>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "metrics=",
            "metrics=a, b",
            "metric=a epochs=closed",
            "metrics=a epochs=final",
            "metrics=a metrics=b",
        ] {
            assert_eq!(text.parse::<TokenScope>(), Err(ScopeError), "{text}");
        }
    }
}

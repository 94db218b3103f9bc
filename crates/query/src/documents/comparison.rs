//! The response to `compare`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EpochSummary, Interval, Matching};

/// Two groups of the reports of one epoch, such as the branches of an experiment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Comparison {
    /// The epoch.
    #[serde(flatten)]
    pub summary: EpochSummary,
    /// The attribute that is compared.
    pub attribute: String,
    /// The attribute whose values are the groups.
    pub by: String,
    /// The group that differences are relative to.
    pub baseline: ComparedGroup,
    /// The other group.
    pub treatment: ComparedGroup,
    /// True if a client may have several reports in a group. The confidence intervals then assume
    /// that all clients have about equally many.
    pub has_repeated_clients: bool,
    /// The mean of a numeric attribute, then the share of each value.
    pub outcomes: Vec<Outcome>,
}

/// The reports with one value of [`Comparison::by`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ComparedGroup {
    /// The value.
    pub value: String,
    /// The size of the group.
    #[serde(flatten)]
    pub size: Matching,
}

/// One quantity in both groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Outcome {
    /// The value whose share is compared, or `None` for the mean.
    pub value: Option<String>,
    /// The bounds in the baseline's reports, whatever the sealed ones contain.
    pub baseline: Interval,
    /// The same for the treatment.
    pub treatment: Interval,
    /// The 95% confidence interval of treatment minus baseline, which covers sampling and sealing.
    pub difference: Interval,
    /// The same for the difference as a fraction of the baseline. `None` if the baseline may be 0, or
    /// if either may be negative.
    pub relative_difference: Option<Interval>,
}

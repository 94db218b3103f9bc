//! The one verdict on the cluster's health, which the status document, `asterism status`, the
//! dashboard and the alerts all show.

mod codes;

use asterism_protocol::{Epoch, Schedules};
pub use codes::CauseCode;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The verdict with its causes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Follows from the highest severity among `causes`.
    pub state: HealthState,
    /// By descending severity.
    pub causes: Vec<Cause>,
}

/// The summary of a [`Health`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthState {
    /// No cause is above [`Severity::Info`].
    Healthy,
    /// A cause is a [`Severity::Warning`].
    Degraded,
    /// A cause is [`Severity::Critical`].
    Critical,
}

/// How urgent a [`Cause`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Needs no action.
    Info,
    /// The cluster works, with less redundancy or capacity than it should have.
    Warning,
    /// Reports are refused, results are unreadable or in doubt, or a promise is overdue.
    Critical,
}

/// One finding. It carries its own severity and remedy, so a node can pass on a code that only a
/// newer release defines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// The stable name of a [`CauseCode`].
    pub code: String,
    /// The severity of the code.
    pub severity: Severity,
    /// What is wrong. [`Health::from_causes`] appends `nodes` and `epochs` to it.
    pub message: String,
    /// What the operator does to clear it.
    pub remedy: String,
    /// The affected nodes, ascending.
    pub nodes: Vec<NodeId>,
    /// The affected epochs, ascending.
    pub epochs: Vec<Epoch>,
    /// True for a past event, which stays listed until an operator acknowledges it.
    pub is_incident: bool,
}

/// Selects incidents to remove from the verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// Their code.
    pub code: String,
    /// If set, only the incidents that name this node.
    pub node: Option<NodeId>,
}

/// A message names at most this many nodes, and as many epochs.
const MAX_NAMED_COUNT: usize = 8;

impl Health {
    /// Merges the causes that differ only in their nodes or only in their epochs, and appends
    /// those to each message.
    pub fn from_causes(causes: impl IntoIterator<Item = Cause>) -> Self {
        Self::merge_causes(causes, |epoch| epoch.to_string())
    }

    /// Like [`Self::from_causes`]. Messages give the period of each named schedule's epoch too.
    pub fn from_epoch_causes(
        causes: impl IntoIterator<Item = Cause>,
        schedules: Schedules<'_>,
    ) -> Self {
        Self::merge_causes(causes, |epoch| {
            match schedules.get_name(epoch.schedule_id()) {
                Some(name) => format!("{epoch} = {name} {}", schedules.format_period(epoch)),
                None => epoch.to_string(),
            }
        })
    }

    fn merge_causes(
        causes: impl IntoIterator<Item = Cause>,
        format_epoch: impl Fn(Epoch) -> String,
    ) -> Self {
        let mut merged: Vec<Cause> = Vec::new();
        for cause in causes {
            // Each node names another key of the store, and one example is enough.
            let is_example = cause.has_code(CauseCode::ReportLogFailing);
            let is_similar = |known: &&mut Cause| {
                known.code == cause.code
                    && (is_example || known.message == cause.message)
                    && (known.nodes == cause.nodes || known.epochs == cause.epochs)
            };
            match merged.iter_mut().find(is_similar) {
                Some(known) => {
                    insert_sorted(&mut known.nodes, cause.nodes);
                    insert_sorted(&mut known.epochs, cause.epochs);
                }
                None => merged.push(cause),
            }
        }
        merged.sort_by_key(|cause| std::cmp::Reverse(cause.severity));
        merged
            .iter_mut()
            .for_each(|cause| cause.append_subjects(&format_epoch));
        let state = match merged.first().map(|cause| cause.severity) {
            None | Some(Severity::Info) => HealthState::Healthy,
            Some(Severity::Warning) => HealthState::Degraded,
            Some(Severity::Critical) => HealthState::Critical,
        };
        Self {
            state,
            causes: merged,
        }
    }

    /// Returns the first cause with `code`.
    pub fn find_cause(&self, code: CauseCode) -> Option<&Cause> {
        self.causes.iter().find(|cause| cause.has_code(code))
    }
}

/// The verdict in a status of release 0.1, which has none.
impl Default for Health {
    fn default() -> Self {
        let message = "The status comes from a node of release 0.1, which computes no verdict";
        Cause::new(CauseCode::VerdictMissing, message).into()
    }
}

impl From<Cause> for Health {
    fn from(cause: Cause) -> Self {
        Self::from_causes([cause])
    }
}

impl Cause {
    /// Adds affected nodes.
    pub fn with_nodes(mut self, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        insert_sorted(&mut self.nodes, nodes);
        self
    }

    /// Adds affected epochs.
    pub fn with_epochs(mut self, epochs: impl IntoIterator<Item = Epoch>) -> Self {
        insert_sorted(&mut self.epochs, epochs);
        self
    }

    /// Returns whether this cause has `code`.
    pub fn has_code(&self, code: CauseCode) -> bool {
        self.code == code.as_str()
    }

    fn append_subjects(&mut self, format_epoch: impl Fn(Epoch) -> String) {
        let epochs = Vec::from_iter(self.epochs.iter().copied().map(format_epoch));
        let subjects = [
            format_subjects("node", &self.nodes),
            format_subjects("epoch", &epochs),
        ];
        let subjects: Vec<_> = subjects.into_iter().flatten().collect();
        if !subjects.is_empty() {
            self.message += &format!(" ({})", subjects.join("; "));
        }
        self.message.push('.');
    }
}

impl Severity {
    /// Returns the name in JSON and in Prometheus labels.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Info => "info",
            Self::Warning => "warning",
            Self::Critical => "critical",
        }
    }
}

fn insert_sorted<T: Ord>(items: &mut Vec<T>, new_items: impl IntoIterator<Item = T>) {
    items.extend(new_items);
    items.sort();
    items.dedup();
}

fn format_subjects(noun: &str, items: &[impl ToString]) -> Option<String> {
    let names = items.iter().take(MAX_NAMED_COUNT).map(ToString::to_string);
    let names = names.collect::<Vec<_>>().join(", ");
    match items.len() {
        0 => None,
        1 => Some(format!("{noun} {names}")),
        2..=MAX_NAMED_COUNT => Some(format!("{noun}s {names}")),
        count => Some(format!(
            "{noun}s {names} and {} more",
            count - MAX_NAMED_COUNT
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_names_the_period_of_a_named_schedule() {
        let named = [Schedules::new(Default::default(), &[])
            .create_named("monthly", 0, 0)
            .unwrap()];
        let epochs = [Epoch::new(7), named[0].id.get_epoch(684)];
        let cause = Cause::new(CauseCode::NodeDown, "a").with_epochs(epochs);
        let health = Health::from_epoch_causes([cause], Schedules::new(Default::default(), &named));
        assert_eq!(
            health.causes[0].message,
            "a (epochs 7, 2147484332 = monthly 2027-01)."
        );
    }

    #[test]
    fn state_follows_the_highest_severity() {
        let codes = [
            CauseCode::NodeDraining,
            CauseCode::NodeDown,
            CauseCode::NoQuorum,
        ];
        let states = [0, 1, 2, 3].map(|count| {
            Health::from_causes(codes[..count].iter().map(|&code| Cause::new(code, "a"))).state
        });
        use HealthState::{Critical, Degraded, Healthy};
        assert_eq!(states, [Healthy, Healthy, Degraded, Critical]);
    }

    #[test]
    fn causes_merge_only_if_no_node_gains_an_epoch_of_another() {
        let create_cause = |node, epochs: std::ops::Range<u32>| {
            Cause::new(CauseCode::DeletionOverdue, "Late")
                .with_nodes([NodeId(node)])
                .with_epochs(epochs.map(Epoch::new))
        };
        let health = Health::from_causes([
            create_cause(2, 7..8),
            create_cause(1, 7..8),
            create_cause(3, 0..10),
        ]);
        let messages: Vec<_> = health.causes.iter().map(|cause| &cause.message).collect();
        assert_eq!(
            messages,
            [
                "Late (nodes 1, 2; epoch 7).",
                "Late (node 3; epochs 0, 1, 2, 3, 4, 5, 6, 7 and 2 more)."
            ]
        );
    }
}

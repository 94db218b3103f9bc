//! Hands intakes to the router, and collects the positions of the objects that they belong to.

use std::cell::RefCell;
use std::rc::Rc;

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_report_log::StreamSummary;
use asterism_shard::{Position, ShardId};

use super::admission::PendingIntake;
use crate::event::Reply;
use crate::ingest::{Intake, IntakeResult};

/// The outcome of an intake that is not committed, although a replay of the log may count it.
pub(super) const UNKNOWN_OUTCOME: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::Timeout);

/// The intakes that may be committed now.
#[derive(Default)]
pub(super) struct ReleasedIntakes(pub Vec<(Intake, Reply<IntakeResult>)>);

/// The commits of one object's intakes.
struct ObjectCommits {
    /// The intakes without a position. One that has timed out before its release stays counted.
    remaining_count: usize,
    positions: Vec<(ShardId, Position)>,
}

impl ReleasedIntakes {
    /// Releases an intake that is in no object.
    pub fn push_unlogged(&mut self, pending: PendingIntake) {
        let (intake, reply) = pending.into_parts();
        (self.0).push((intake, Box::new(|result| reply(result.outcome))));
    }

    /// Releases what is left of the `intake_count` intakes of the object at `sequence`. The object's
    /// positions enter `summary` once all of them are committed.
    pub fn push_object(
        &mut self,
        intakes: Vec<PendingIntake>,
        intake_count: usize,
        sequence: u64,
        summary: &Rc<RefCell<StreamSummary>>,
    ) {
        let commits = Rc::new(RefCell::new(ObjectCommits {
            remaining_count: intake_count,
            positions: Vec::new(),
        }));
        for pending in intakes {
            let (intake, reply) = pending.into_parts();
            let (commits, summary) = (commits.clone(), summary.clone());
            let finish_intake = move |result: IntakeResult| {
                if result.outcome != IntakeOutcome::Accepted {
                    return reply(UNKNOWN_OUTCOME);
                }
                let (mut commits, mut summary) = (commits.borrow_mut(), summary.borrow_mut());
                let mut generations = result.positions.iter().map(|(_, at)| at.generation);
                if generations.len() > 0 && generations.all(|other| other == summary.generation) {
                    commits.positions.extend(result.positions);
                    commits.remaining_count -= 1;
                    if commits.remaining_count == 0 {
                        summary.record_commit(sequence, &commits.positions);
                    }
                }
                reply(IntakeOutcome::Accepted);
            };
            self.0.push((intake, Box::new(finish_intake)));
        }
    }
}

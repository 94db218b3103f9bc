//! Hands intakes to the router, and collects the positions of the objects that they belong to.

use std::cell::RefCell;
use std::rc::Rc;

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_report_log::StreamSummary;
use asterism_shard::{Position, ShardId};

use super::admission::PendingIntake;
use crate::event::Reply;
use crate::history::StreamLength;
use crate::ingest::{Intake, IntakeResult};

/// The outcome of an intake that is not committed, although a replay of the log may count it.
pub(super) const UNKNOWN_OUTCOME: IntakeOutcome = IntakeOutcome::Unavailable(Unavailable::Timeout);
/// The time for the commit of an intake whose own timeout a slow store has used up. If that fails
/// too, the next replay counts the reports.
const LATE_COMMIT_TIMEOUT_MS: u64 = 10_000;

/// The intakes that may be committed now.
#[derive(Clone, Default)]
pub(super) struct ReleasedIntakes(Rc<RefCell<Vec<ReleasedIntake>>>);

type ReleasedIntake = (Intake, Reply<IntakeResult>);

/// The commits of one object's intakes.
struct ObjectCommits {
    sequence: u64,
    summary: Rc<RefCell<StreamSummary>>,
    /// The intakes without a position. One that is never released stays counted.
    remaining_count: usize,
    positions: Vec<(ShardId, Position)>,
}

impl ReleasedIntakes {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn take_intakes(&self) -> Vec<ReleasedIntake> {
        self.0.take()
    }

    /// Releases an intake of an epoch without a log.
    pub fn push_unlogged(&self, mut pending: PendingIntake) {
        let intake = pending.create_intake(pending.get_deadline_ms(), None);
        self.push_intake(intake, move |result| pending.answer_caller(result.outcome));
    }

    /// Releases what is left of the `intake_count` intakes of the last object of `source`. The object's
    /// positions enter `summary` once all of them are committed.
    pub fn push_object(
        &self,
        intakes: Vec<PendingIntake>,
        (source, intake_count): (StreamLength, usize),
        summary: &Rc<RefCell<StreamSummary>>,
        now_ms: u64,
    ) {
        let commits = Rc::new(RefCell::new(ObjectCommits {
            sequence: source.object_count - 1,
            summary: summary.clone(),
            remaining_count: intake_count,
            positions: Vec::new(),
        }));
        for mut pending in intakes {
            let (commits, released) = (commits.clone(), self.clone());
            let late_intake = (pending.is_overdue(now_ms))
                .then(|| pending.create_intake(now_ms + LATE_COMMIT_TIMEOUT_MS, Some(source)));
            if !pending.has_caller() {
                released.push_late_intake(late_intake, commits);
                continue;
            }
            let intake = pending.create_intake(pending.get_deadline_ms(), Some(source));
            self.push_intake(intake, move |result| {
                if result.outcome == IntakeOutcome::Accepted {
                    commits.borrow_mut().record_commit(result);
                    pending.answer_caller(IntakeOutcome::Accepted);
                } else {
                    released.push_late_intake(late_intake, commits);
                    pending.answer_caller(UNKNOWN_OUTCOME);
                }
            });
        }
    }

    fn push_late_intake(&self, intake: Option<Intake>, commits: Rc<RefCell<ObjectCommits>>) {
        if let Some(intake) = intake {
            self.push_intake(intake, move |result| {
                commits.borrow_mut().record_commit(result)
            });
        }
    }

    fn push_intake(&self, intake: Intake, reply: impl FnOnce(IntakeResult) + 'static) {
        self.0.borrow_mut().push((intake, Box::new(reply)));
    }
}

impl ObjectCommits {
    /// Does nothing unless `result` has the positions of a commit in the stream's generation.
    fn record_commit(&mut self, result: IntakeResult) {
        let mut summary = self.summary.borrow_mut();
        let mut generations = result.positions.iter().map(|(_, at)| at.generation);
        if result.outcome == IntakeOutcome::Accepted
            && generations.len() > 0
            && generations.all(|other| other == summary.generation)
        {
            self.positions.extend(result.positions);
            self.remaining_count -= 1;
            if self.remaining_count == 0 {
                summary.record_commit(self.sequence, &self.positions);
            }
        }
    }
}

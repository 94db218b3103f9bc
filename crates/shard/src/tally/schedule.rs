//! Decides when each reveal runs. `Exchange` commands carry the time and work is an estimate, so
//! every replica makes the same decisions.
//!
//! Retries and backoffs occur here only in the epochs of releases 0.1 and 0.2, which have no
//! [`RetryQueue`](super::RetryQueue).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use asterism_protocol::{RecoveryAttempt, RecoveryRetry};
use serde::{Deserialize, Serialize};

use crate::layer_message::LayerMessage;
use crate::routing::TagGroupId;
use crate::rows::RowTable;

/// The estimated CPU time of reveals that one refill allows.
const MIN_BUDGET_US: i64 = 25_000;
const MAX_BUDGET_US: i64 = 125_000;
/// Each stored layer extends the budget by more than its part of a reveal. So the reveal rate
/// follows the input rate, whatever the interval between `Exchange` commands.
const STORED_LAYER_CREDIT_US: i64 = 4;
/// The backlog that a deferred reveal represents: about the size of a group at the threshold.
const REVEAL_BACKLOG_BYTES: usize = 16 << 10;
/// The backlog that the retry of a failed recovery represents. Anyone can cause retries, so they
/// refuse intake only where the queue would delay the other reveals by minutes.
const RETRY_BACKLOG_BYTES: usize = 1 << 10;

/// The bytes of a `GroupKey`.
pub(super) type GroupKeyBytes = [u8; 16];

/// The reveal of a group that has at least `threshold` shares.
#[derive(Serialize, Deserialize)]
pub(super) struct RevealTask {
    pub key: GroupKeyBytes,
    pub group: TagGroupId,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: Vec<u8>,
    pub phase: RevealPhase,
}

#[derive(Serialize, Deserialize)]
pub(super) enum RevealPhase {
    /// Reading the stored records to recover the key.
    Recovering(RecoveryAttempt),
    /// Opening and counting the stored records.
    Counting {
        row_index: usize,
        next_record_index: u64,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RevealSchedule {
    clock_ms: u64,
    budget_us: i64,
    /// Served round-robin, so that a huge group does not delay the others.
    runnable: VecDeque<RevealTask>,
    /// Retries that wait for their group's backoff to end.
    delayed: BTreeMap<GroupKeyBytes, RevealTask>,
    /// The groups that have a running, runnable or delayed task.
    active_groups: BTreeSet<GroupKeyBytes>,
    /// Groups whose last attempt failed. A group without a task keeps its entry only while that
    /// affects the next attempt.
    backoffs: BTreeMap<GroupKeyBytes, Backoff>,
    /// The unexpired backoffs, by `end_ms`.
    timers: BTreeSet<(u64, GroupKeyBytes)>,
    /// The number of retries in `runnable`. It affects no decision.
    #[serde(skip)]
    retry_count: usize,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Backoff {
    end_ms: u64,
    first_record_index: u64,
}

impl RevealSchedule {
    pub fn clock_ms(&self) -> u64 {
        self.clock_ms
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = &TagGroupId> {
        self.iterate_tasks().map(|task| &task.group)
    }

    fn iterate_tasks(&self) -> impl Iterator<Item = &RevealTask> {
        self.runnable.iter().chain(self.delayed.values())
    }

    pub fn get_backlog_bytes(&self) -> usize {
        (self.runnable.len() - self.retry_count) * REVEAL_BACKLOG_BYTES
            + self.retry_count * RETRY_BACKLOG_BYTES
    }

    /// Must follow the decoding of a checkpoint.
    pub fn count_retries(&mut self) {
        self.retry_count = self
            .runnable
            .iter()
            .filter(|task| self.is_retry(task))
            .count();
    }

    /// The result does not change while `task` is in `runnable`.
    fn is_retry(&self, task: &RevealTask) -> bool {
        matches!(task.phase, RevealPhase::Recovering(_)) && self.backoffs.contains_key(&task.key)
    }

    /// Allows half of `elapsed_ms`, within limits.
    pub fn refill_budget(&mut self, elapsed_ms: u64) {
        self.budget_us = (500 * elapsed_ms as i64).clamp(MIN_BUDGET_US, MAX_BUDGET_US);
    }

    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        self.clock_ms += elapsed_ms;
        while let Some(&(end_ms, key)) = self.timers.first()
            && end_ms <= self.clock_ms
        {
            self.timers.pop_first();
            if let Some(task) = self.delayed.remove(&key) {
                self.enqueue_task(task);
            } else if self
                .backoffs
                .get(&key)
                .is_some_and(|backoff| backoff.first_record_index == 0)
            {
                self.backoffs.remove(&key);
            }
        }
    }

    /// Ends every backoff, because a barrier round must not pass an unexamined share.
    pub fn skip_delays(&mut self) {
        if let Some(&(end_ms, _)) = self.timers.last() {
            self.advance_clock(end_ms.saturating_sub(self.clock_ms));
        }
    }

    /// Returns whether each task that counts layers names the row of its group.
    pub fn matches_rows(&self, rows: &RowTable) -> bool {
        self.iterate_tasks().all(|task| match task.phase {
            RevealPhase::Counting { row_index, .. } => rows.is_candidate(row_index, &task.group),
            RevealPhase::Recovering(_) => true,
        })
    }

    #[inline]
    pub(super) fn credit_stored_layer(&mut self) {
        self.budget_us += STORED_LAYER_CREDIT_US;
    }

    pub(super) fn charge_work(&mut self, work_us: u64) {
        self.budget_us = self.budget_us.saturating_sub_unsigned(work_us);
    }

    /// Removes half of the remaining budget, and returns it.
    pub(super) fn split_budget(&mut self) -> i64 {
        let reserved_us = self.budget_us.max(0) / 2;
        self.budget_us -= reserved_us;
        reserved_us
    }

    /// Makes all of `reserved_us` available, even if the last step exceeded the budget.
    pub(super) fn restore_budget(&mut self, reserved_us: i64) {
        self.budget_us = self.budget_us.max(0) + reserved_us;
    }

    pub(super) fn has_budget(&self) -> bool {
        self.budget_us > 0
    }

    pub(super) fn has_task(&self, key: GroupKeyBytes) -> bool {
        self.active_groups.contains(&key)
    }

    /// Registers a new share of the group of `message`. Returns a task that the caller must run or
    /// enqueue, unless the group is in backoff or has a task, which will read the share.
    pub(super) fn create_task(
        &mut self,
        key: GroupKeyBytes,
        message: &LayerMessage<'_>,
    ) -> Option<RevealTask> {
        if !self.active_groups.insert(key) {
            return None;
        }
        let backoff = self.backoffs.get(&key).copied().unwrap_or_default();
        let task = RevealTask {
            key,
            group: message.group,
            prefix: message.prefix.to_vec(),
            phase: RevealPhase::Recovering(RecoveryAttempt::new(backoff.first_record_index)),
        };
        if backoff.end_ms > self.clock_ms {
            self.delayed.insert(key, task);
            return None;
        }
        Some(task)
    }

    /// Returns false if the group has a task. Otherwise the caller must run or enqueue one.
    pub(super) fn activate_group(&mut self, key: GroupKeyBytes) -> bool {
        self.active_groups.insert(key)
    }

    /// Records that the group of the new task `key` has failed before.
    pub(super) fn mark_retry(&mut self, key: GroupKeyBytes) {
        self.backoffs.entry(key).or_default();
    }

    pub(super) fn enqueue_task(&mut self, task: RevealTask) {
        self.retry_count += usize::from(self.is_retry(&task));
        self.runnable.push_back(task);
    }

    pub(super) fn dequeue_task(&mut self) -> Option<RevealTask> {
        let task = self.runnable.pop_front()?;
        self.retry_count -= usize::from(self.is_retry(&task));
        Some(task)
    }

    pub(super) fn complete_task(&mut self, key: GroupKeyBytes) {
        self.active_groups.remove(&key);
        self.backoffs.remove(&key);
    }

    pub(super) fn fail_task(&mut self, key: GroupKeyBytes, retry: RecoveryRetry) {
        // At least 1 ms, so that a group gets one attempt per `Exchange`, not one per share.
        let end_ms = self.clock_ms + u64::from(retry.delay_ms.max(1));
        self.active_groups.remove(&key);
        self.backoffs.insert(
            key,
            Backoff {
                end_ms,
                first_record_index: retry.first_record_index,
            },
        );
        self.timers.insert((end_ms, key));
    }
}

//! Decides when the groups whose recovery has failed are tried again. Anyone can create such groups,
//! so their failures share a small fixed rate of work. See `journal/retry-queue.md`.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::{RecoveryHint, RepeatedAttempt};
use serde::{Deserialize, Serialize};

use super::schedule::GroupKeyBytes;
use crate::routing::TagGroupId;

/// The estimated work of failed retries per millisecond of the shard's clock.
const WORK_US_PER_MS: u64 = 60;
const MAX_BUDGET_US: i64 = 25_000;
/// A retry that has waited this long lifts the rate limit, because a value must appear in 10 minutes.
const MAX_WAIT_MS: u64 = 360_000;
/// Queue memory above this size lifts the rate limit, and counts as backlog.
const MAX_QUEUE_BYTES: usize = 16 << 20;
/// The approximate memory of a waiting retry, without its prefix.
const RETRY_OVERHEAD_BYTES: usize = 200;
const MAX_HINT_COUNT: usize = 1 << 16;
const CLASS_COUNT: usize = 12;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RetryQueue {
    clock_ms: u64,
    budget_us: i64,
    waiting: BTreeMap<GroupKeyBytes, WaitingRetry>,
    /// By the logarithm of the number of shares above the threshold. The classes get equal parts of
    /// the work, so a group with a few invalid shares does not wait behind those with hundreds.
    classes: [RetryClass; CLASS_COUNT],
    hints: BTreeMap<GroupKeyBytes, RecoveryHint>,
    #[serde(skip)]
    waiting_bytes: usize,
    /// By class and metric index, the work that the metric is ahead of the class's last selected one.
    /// Present if the shard `has_fair_retries`. It follows the queue in a checkpoint.
    #[serde(skip)]
    pub metric_work_us: Option<[BTreeMap<u32, u64>; CLASS_COUNT]>,
}

#[derive(Serialize, Deserialize)]
struct WaitingRetry {
    group: TagGroupId,
    prefix: Vec<u8>,
    request_ms: u64,
    surplus_share_count: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct RetryClass {
    /// An attempt holds a window of records in memory, so a class runs one at a time.
    running: Option<RunningRetry>,
    /// The work that this class is ahead of the last selected one.
    work_us: u64,
    /// The class's waiting retries, by [`RetryQueue::select_order`] and `request_ms`. No set is empty.
    #[serde(skip)]
    orders: BTreeMap<u32, BTreeSet<(u64, GroupKeyBytes)>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RunningRetry {
    pub key: GroupKeyBytes,
    pub group: TagGroupId,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: Vec<u8>,
    pub attempt: RepeatedAttempt,
}

impl RetryQueue {
    pub fn new(has_fair_retries: bool) -> Self {
        Self {
            metric_work_us: has_fair_retries.then(Default::default),
            ..Self::default()
        }
    }

    /// Rebuilds the fields that a checkpoint omits.
    pub fn restore_order(&mut self) {
        for (key, retry) in std::mem::take(&mut self.waiting) {
            self.insert_waiting(key, retry);
        }
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = &TagGroupId> {
        let waiting = self.waiting.values().map(|retry| &retry.group);
        waiting.chain(self.iterate_running().map(|retry| &retry.group))
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.waiting_bytes.saturating_sub(MAX_QUEUE_BYTES)
    }

    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        self.clock_ms += elapsed_ms;
        self.budget_us = (self.budget_us)
            .saturating_add_unsigned(elapsed_ms * WORK_US_PER_MS)
            .min(MAX_BUDGET_US);
    }

    /// Registers a share that no attempt has read. A group that is waiting keeps its `request_ms`.
    pub(super) fn request_retry(
        &mut self,
        key: GroupKeyBytes,
        group: TagGroupId,
        prefix: &[u8],
        surplus_share_count: u32,
    ) {
        let is_in_class = |retry: &WaitingRetry| {
            select_class(retry.surplus_share_count) == select_class(surplus_share_count)
        };
        if self.waiting.get(&key).is_some_and(is_in_class)
            || self.iterate_running().any(|retry| retry.key == key)
        {
            return;
        }
        let request_ms = (self.remove_waiting(key)).map_or(self.clock_ms, |retry| retry.request_ms);
        let retry = WaitingRetry {
            group,
            prefix: prefix.to_vec(),
            request_ms,
            surplus_share_count,
        };
        self.insert_waiting(key, retry);
    }

    /// Returns the retry whose step is next, and its class index, unless the rate limit is reached.
    /// A closing epoch has no rate limit.
    pub(super) fn dequeue_retry(&mut self, is_closing: bool) -> Option<(usize, RunningRetry)> {
        let mut oldest = (self.classes.iter())
            .flat_map(|class| class.orders.values().filter_map(BTreeSet::first));
        let is_overdue = oldest.any(|(request_ms, _)| request_ms + MAX_WAIT_MS <= self.clock_ms);
        if self.budget_us <= 0 {
            if !is_closing && !is_overdue && self.get_backlog_bytes() == 0 {
                return None;
            }
            self.budget_us = 0;
        }
        let (work_us, class_index) = (self.classes.iter().zip(0..))
            .filter(|(class, _)| class.running.is_some() || !class.orders.is_empty())
            .map(|(class, index)| (class.work_us, index))
            .min()?;
        for class in &mut self.classes {
            class.work_us = class.work_us.saturating_sub(work_us);
        }
        let class: &mut RetryClass = &mut self.classes[class_index];
        if let Some(retry) = class.running.take() {
            return Some((class_index, retry));
        }
        let mut order_index = 0;
        if let Some(metric_work_us) = &mut self.metric_work_us {
            let works_us = &mut metric_work_us[class_index];
            let (min_work_us, metric_index) = (class.orders.keys())
                .map(|index| (works_us.get(index).copied().unwrap_or(0), *index))
                .min()?;
            works_us.retain(|_, work_us| {
                *work_us = work_us.saturating_sub(min_work_us);
                *work_us > 0
            });
            order_index = metric_index;
        }
        let &(_, key) = class.orders.get(&order_index)?.first()?;
        let WaitingRetry { group, prefix, .. } = self.remove_waiting(key)?;
        let retry = RunningRetry {
            key,
            group,
            prefix,
            attempt: RepeatedAttempt::new(self.hints.remove(&key).unwrap_or_default()),
        };
        Some((class_index, retry))
    }

    /// Charges a step of `group`. One that `has_recovered` the key is exempt from the rate limit,
    /// and so is the part `exempt_us` of any other.
    pub(super) fn charge_work(
        &mut self,
        class_index: usize,
        group: &TagGroupId,
        (work_us, exempt_us): (u64, u64),
        has_recovered: bool,
    ) {
        if !has_recovered {
            let limited_us = work_us.saturating_sub(exempt_us);
            self.budget_us = self.budget_us.saturating_sub_unsigned(limited_us);
        }
        if let Some(metric_work_us) = &mut self.metric_work_us {
            *metric_work_us[class_index]
                .entry(group.metric_index)
                .or_default() += work_us;
        } else if has_recovered {
            return;
        }
        self.classes[class_index].work_us += work_us;
    }

    /// Returns whether no retry is waiting, and the rate limit permits other work.
    pub(super) fn has_spare_time(&self, is_closing: bool) -> bool {
        (is_closing || self.budget_us > 0) && self.iterate_groups().next().is_none()
    }

    /// Charges work that [`Self::has_spare_time`] has permitted.
    pub(super) fn charge_spare_work(&mut self, work_us: u64) {
        self.budget_us = self.budget_us.saturating_sub_unsigned(work_us);
    }

    /// Makes `retry` the next step of its class.
    pub(super) fn suspend_retry(&mut self, class_index: usize, retry: RunningRetry) {
        self.classes[class_index].running = Some(retry);
    }

    pub(super) fn save_hint(&mut self, key: GroupKeyBytes, hint: RecoveryHint) {
        // Keys are hashes, so evicting the next key's hint is a random choice.
        if self.hints.len() >= MAX_HINT_COUNT
            && let Some((&next_key, _)) = self.hints.range(key..).chain(&self.hints).next()
        {
            self.hints.remove(&next_key);
        }
        self.hints.insert(key, hint);
    }

    fn iterate_running(&self) -> impl Iterator<Item = &RunningRetry> {
        self.classes.iter().flat_map(|class| &class.running)
    }

    /// The cost of a retry grows with the square of the threshold, so each metric has its own order.
    fn select_order(&self, group: &TagGroupId) -> u32 {
        self.metric_work_us
            .as_ref()
            .map_or(0, |_| group.metric_index)
    }

    fn insert_waiting(&mut self, key: GroupKeyBytes, retry: WaitingRetry) {
        let order_index = self.select_order(&retry.group);
        let class = &mut self.classes[select_class(retry.surplus_share_count)];
        class
            .orders
            .entry(order_index)
            .or_default()
            .insert((retry.request_ms, key));
        self.waiting_bytes += RETRY_OVERHEAD_BYTES + retry.prefix.len();
        self.waiting.insert(key, retry);
    }

    fn remove_waiting(&mut self, key: GroupKeyBytes) -> Option<WaitingRetry> {
        let retry = self.waiting.remove(&key)?;
        let order_index = self.select_order(&retry.group);
        let class = &mut self.classes[select_class(retry.surplus_share_count)];
        let order = class.orders.entry(order_index).or_default();
        order.remove(&(retry.request_ms, key));
        if order.is_empty() {
            class.orders.remove(&order_index);
        }
        self.waiting_bytes -= RETRY_OVERHEAD_BYTES + retry.prefix.len();
        Some(retry)
    }
}

fn select_class(surplus_share_count: u32) -> usize {
    (surplus_share_count.max(1).ilog2() as usize).min(CLASS_COUNT - 1)
}

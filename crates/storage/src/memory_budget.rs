//! One memory limit, shared by all tables and caches of a node.
//!
//! Memory is divided by max-min fairness: while the total is within the limit, an account may use
//! all that is free; above it, only the largest accounts must release memory, down to a common
//! size. The budget never blocks or allocates. Consumers poll it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// The memory limit of a node. Clones share their accounts.
#[derive(Clone, Debug)]
pub struct MemoryBudget {
    limit_bytes: usize,
    usage_by_account: Arc<Mutex<BTreeMap<u64, usize>>>,
}

impl MemoryBudget {
    /// Creates a budget without accounts.
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            usage_by_account: Arc::default(),
        }
    }

    /// Adds an account with a usage of zero.
    pub fn register_account(&self) -> MemoryAccount {
        let mut usage_by_account = self.usage_by_account.lock();
        let id = usage_by_account
            .last_key_value()
            .map_or(0, |(id, _)| id + 1);
        usage_by_account.insert(id, 0);
        MemoryAccount {
            budget: self.clone(),
            id,
        }
    }

    /// The limit on the sum of all accounts.
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the sum of all accounts.
    pub fn get_used_bytes(&self) -> usize {
        self.usage_by_account.lock().values().sum()
    }
}

/// One consumer's part of a [`MemoryBudget`], released on drop.
///
/// Every method takes the budget's lock, so call them per batch or allocation, not per record.
#[derive(Debug)]
pub struct MemoryAccount {
    budget: MemoryBudget,
    id: u64,
}

impl MemoryAccount {
    /// Reports the consumer's current usage.
    pub fn set_usage(&self, used_bytes: usize) {
        self.budget
            .usage_by_account
            .lock()
            .insert(self.id, used_bytes);
    }

    /// Returns the most that this account may use in total, given the usage of the others. It is
    /// never below an equal share of the limit.
    pub fn get_allowance_bytes(&self) -> usize {
        let mut other_usages: Vec<usize> = {
            let usage_by_account = self.budget.usage_by_account.lock();
            usage_by_account
                .iter()
                .filter(|(id, _)| **id != self.id)
                .map(|(_, usage)| *usage)
                .collect()
        };
        other_usages.sort_unstable();
        let mut remaining_bytes = self.budget.limit_bytes;
        let mut account_count = other_usages.len() + 1;
        for usage in other_usages {
            remaining_bytes -= usage.min(remaining_bytes / account_count);
            account_count -= 1;
        }
        remaining_bytes
    }

    /// Returns how much the consumer must spill or evict; zero while it is within its allowance.
    pub fn get_excess_bytes(&self) -> usize {
        let used_bytes = self.budget.usage_by_account.lock()[&self.id];
        used_bytes.saturating_sub(self.get_allowance_bytes())
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.budget.usage_by_account.lock().remove(&self.id);
    }
}

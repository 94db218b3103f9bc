//! Runs the steps of the deep searches.

use asterism_protocol::SearchOutcome;
use asterism_storage::Result;

use super::Tally;
use super::retry_queue::RetryQueue;
use super::reveal::{CHUNK_READ_US, MAX_RETRY_OUTPUT_BYTES};
use super::schedule::RevealTask;
use super::search_queue::{RunningSearch, SearchCost, SearchQueue};
use crate::shard::ShardState;

impl Tally {
    /// Runs steps while no retry waits and the rate limit of the retries permits.
    pub(super) fn run_searches(
        &mut self,
        retries: &mut RetryQueue,
        state: &mut ShardState,
    ) -> Result<()> {
        let Some(mut searches) = state.searches.take() else {
            return Ok(());
        };
        while self.may_run_step(state, MAX_RETRY_OUTPUT_BYTES)
            && retries.has_spare_time(state.is_intake_closed)
            && let Some(running) = searches.dequeue_search()
        {
            let is_expensive = running.is_expensive;
            let work_us = self.run_search_step(running, &mut searches, state)?;
            state.reveals.charge_work(work_us);
            match state.is_intake_closed {
                true if is_expensive => searches.charge_closing_work(CHUNK_READ_US + work_us),
                true => {}
                false => retries.charge_spare_work(CHUNK_READ_US + work_us),
            }
        }
        state.searches = Some(searches);
        Ok(())
    }

    /// Reads one chunk or tries some subsets, then ends `running` or returns it to `searches`. Returns
    /// the estimated work.
    fn run_search_step(
        &mut self,
        mut running: RunningSearch,
        searches: &mut SearchQueue,
        state: &mut ShardState,
    ) -> Result<u64> {
        let (key, group, search) = (running.key, running.group, &mut running.search);
        // A further share or a logged secret has revealed the group since.
        if self.is_recovered(key, &group, state)? {
            return Ok(0);
        }
        let initial_work_us = search.work_us();
        if !running.has_read_group {
            let record_index = search.next_record_index();
            let chunk = self.read_chunk(key, group, &running.prefix, record_index, state)?;
            let descriptor = self.describe_group(&group, &state.metrics);
            let add_record =
                |record: &[u8]| (!search.add_record(&descriptor, record)).then_some(());
            let is_useful = self.find_in_chunk(&descriptor, add_record)?.is_none();
            let work_us = search.work_us() - initial_work_us + self.estimate_copy_us();
            running.has_read_group = !chunk.has_more;
            if is_useful {
                searches.suspend_search(running);
            }
            return Ok(work_us);
        }
        let outcome = search.run_step(&self.describe_group(&group, &state.metrics));
        let work_us = search.work_us() - initial_work_us;
        match outcome {
            SearchOutcome::Pending => searches.suspend_search(running),
            SearchOutcome::Failed { next_depth: None } => {}
            SearchOutcome::Failed {
                next_depth: Some(depth),
            } => {
                let cost = SearchCost::new(&self.describe_group(&group, &state.metrics), depth);
                searches.request_search(key, group, running.prefix, cost)
            }
            SearchOutcome::Recovered(recovered) => {
                let chunk = self.read_chunk(key, group, &running.prefix, 0, state)?;
                if let Some(phase) = self.publish_group(&chunk, &recovered, state)? {
                    state.reveals.enqueue_task(RevealTask {
                        key,
                        group,
                        prefix: running.prefix,
                        phase,
                    });
                }
            }
        }
        Ok(work_us)
    }
}

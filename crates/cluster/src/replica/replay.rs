//! A shard leader's part in a replay of the report log.

use asterism_cluster_api::Unavailable;
use asterism_protocol::Metric;
use asterism_shard::{Command, ShardQuery};

use super::Replica;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::message::Caller;
use crate::metadata::EpochRecord;
use crate::rebuild::ReplayInput;

impl Replica {
    /// Returns whether the committed entries include every commit of this shard that the log names.
    /// A stopped epoch is marked, so it need not have them.
    pub fn has_logged_positions(&self, record: &EpochRecord) -> bool {
        let RaftGroupId::Shard(_, shard) = self.group else {
            return true;
        };
        record.is_incomplete
            || (record.iterate_logged_positions(shard))
                .all(|position| self.contains_position(&position))
    }

    /// Fails if the answer to `query` could be lower than one that was published.
    pub fn check_read(&self, record: &EpochRecord, query: &ShardQuery) -> Result<(), Unavailable> {
        record.check_read(query)?;
        match !query.is_published() || self.has_logged_positions(record) {
            true => Ok(()),
            false => Err(Unavailable::NoQuorum),
        }
    }

    pub fn propose_replay_input(
        &mut self,
        context: &mut Context,
        caller: Caller,
        metrics: &[Metric],
        input: ReplayInput,
    ) -> Result<(), Unavailable> {
        if !input.is_urgent && self.get_credit().is_scarce {
            return Err(Unavailable::Overloaded);
        }
        self.propose_key_positions(&input.key_positions)?;
        let command = match input.has_secrets {
            true => Command::Secrets(input.payload),
            false => Command::Intake(input.payload),
        };
        self.propose_intake(
            context,
            caller,
            metrics,
            input.metric_count,
            (command, None),
        )
    }
}

//! Holds the intakes for which no client waits until their shard's next exchange.
//!
//! They share its frames and fsyncs, so the number of commits does not depend on that of relays.

use asterism_cluster_api::Unavailable;
use asterism_protocol::Metric;
use asterism_shard::Command;
use bytes::Bytes;

use super::Replica;
use super::exchange_schedule::Urgency;
use crate::context::Context;
use crate::history::{Dependencies, StreamLength};
use crate::message::{Caller, Response};

#[derive(Default)]
pub(super) struct DeferredIntakes {
    intakes: Vec<(Caller, Bytes, Option<StreamLength>)>,
    size_bytes: u64,
    /// Those of all `intakes`. Proposing them earlier would cost a commit of its own.
    key_positions: Dependencies,
}

/// A collector's request to commit reports.
pub(crate) struct IntakeRequest {
    pub metric_count: u32,
    pub intake: Bytes,
    pub is_deferrable: bool,
    pub key_positions: Dependencies,
    pub source: Option<StreamLength>,
}

impl DeferredIntakes {
    pub fn is_empty(&self) -> bool {
        self.intakes.is_empty()
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn fail_all(&mut self, context: &mut Context) {
        for (caller, ..) in std::mem::take(self).intakes {
            context.send_response(caller, Response::Failed(Unavailable::NoQuorum));
        }
    }
}

impl Replica {
    /// Proposes `intake` at once, unless it is deferrable and the shard has no backlog.
    pub fn handle_intake(
        &mut self,
        context: &mut Context,
        caller: Caller,
        metrics: &[Metric],
        request: IntakeRequest,
    ) -> Result<(), Unavailable> {
        let IntakeRequest {
            metric_count,
            intake,
            is_deferrable,
            key_positions,
            source,
        } = request;
        if !is_deferrable {
            self.channels.schedule.refill_tokens();
        }
        if !is_deferrable
            || self.get_exchange_urgency(context) == Urgency::High
            || !self.has_intake_credit()
            || !self.consensus.can_propose()
        {
            self.propose_key_positions(&key_positions)?;
            return self.propose_intake(
                context,
                caller,
                metrics,
                metric_count,
                (Command::Intake(intake), source),
            );
        }
        (self
            .channels
            .define_metrics(&mut self.consensus, &self.progress, metrics, metric_count))
        .ok_or(Unavailable::NoQuorum)?;
        self.deferred_intakes.key_positions.merge(&key_positions);
        self.deferred_intakes.size_bytes += intake.len() as u64;
        self.deferred_intakes.intakes.push((caller, intake, source));
        Ok(())
    }

    pub(super) fn propose_deferred_intakes(&mut self, context: &mut Context) {
        let deferred = std::mem::take(&mut self.deferred_intakes);
        let positions_result = self.propose_key_positions(&deferred.key_positions);
        for (caller, intake, source) in deferred.intakes {
            // `handle_intake` has defined its metrics in this term.
            let result = positions_result.and_then(|()| {
                self.propose_intake(context, caller, &[], 0, (Command::Intake(intake), source))
            });
            if let Err(cause) = result {
                context.send_response(caller, Response::Failed(cause));
            }
        }
    }
}

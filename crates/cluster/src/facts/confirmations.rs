//! The commands that have committed, and whose success waits until a snapshot has their effect.
//! Otherwise the loss of all disks could silently undo one, and a hidden row would return.

use asterism_cluster_api::Unavailable;

use crate::context::Context;
use crate::message::{Caller, Response};
use crate::metadata::Metadata;

/// The caller's own timeout, after which it repeats its request.
const WAIT_TIMEOUT_MS: u64 = crate::calls::CALL_TIMEOUT_MS;
const MAX_WAITING_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Confirmations {
    /// Each caller, the version that has its command, and its deadline.
    waiting: Vec<(Caller, u64, u64)>,
}

impl Confirmations {
    pub fn add_caller(
        &mut self,
        caller: Caller,
        version: u64,
        now_ms: u64,
    ) -> Result<(), Unavailable> {
        if self.waiting.len() >= MAX_WAITING_COUNT {
            return Err(Unavailable::Overloaded);
        }
        (self.waiting).push((caller, version, now_ms + WAIT_TIMEOUT_MS));
        Ok(())
    }

    /// `logged` is the last snapshot, if the leader's `metadata` has merged it.
    pub fn answer_callers(
        &mut self,
        context: &mut Context,
        metadata: &Metadata,
        logged: Option<&Metadata>,
    ) {
        if self.waiting.is_empty() {
            return;
        }
        // No snapshot follows a version that changes no fact.
        let logged_version = logged.map(|logged| match metadata.is_covered_by(logged) {
            true => metadata.version,
            false => logged.version,
        });
        self.waiting.retain(|&(caller, version, deadline_ms)| {
            let is_logged = logged_version >= Some(version);
            if is_logged {
                context.send_response(caller, Response::Committed);
            }
            !is_logged && context.now_ms() < deadline_ms
        });
    }
}

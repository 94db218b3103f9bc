//! The commands that have committed, and whose success waits until a snapshot has their effect.
//! Otherwise the loss of all disks could silently undo one, and a hidden row would return.

use asterism_cluster_api::Unavailable;

use crate::context::Context;
use crate::message::{Caller, Response};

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

    /// Returns whether a caller needs a snapshot of `version`, which is later than `logged_version`.
    /// Equal facts do not suffice, because a write of other facts may still take effect.
    pub fn needs_snapshot(&self, logged_version: u64, version: u64) -> bool {
        (self.waiting.iter()).any(|&(_, own, _)| logged_version < own && own <= version)
    }

    /// `logged_version` is that of the last snapshot, if the leader's metadata has merged it.
    pub fn answer_callers(&mut self, context: &mut Context, logged_version: Option<u64>) {
        self.waiting.retain(|&(caller, version, deadline_ms)| {
            let is_logged = logged_version >= Some(version);
            if is_logged {
                context.send_response(caller, Response::Committed);
            }
            !is_logged && context.now_ms() < deadline_ms
        });
    }
}

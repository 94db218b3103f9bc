//! Reads and operator commands on behalf of this node's HTTP services.

mod client;
mod recovery;

pub(crate) use client::{
    await_snapshot, convert_command_response, finish_command, finish_read, select_target,
    start_command, start_read, start_status_read,
};
pub(crate) use recovery::{RecoveryCoordinator, RecoveryInputs};

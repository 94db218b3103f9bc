//! Routes a collector's reports to a shard.

mod hedge_delay;
mod router;

pub(crate) use router::{BACKPRESSURE_DELAY_MS, Intake, IntakeResult, IntakeRouter, RoutingInputs};

//! One test for each rule that prevents a loss, a delay or a link between reports.

mod admission;
mod close;
mod clusters;
mod copies;
mod delay;
mod delivery;
mod driver;
mod files;
mod harness;
mod lookup;
mod network;
mod pipeline;
mod provisional;
mod read_errors;
mod retries;
mod stalls;
mod takeover;
mod witnesses;

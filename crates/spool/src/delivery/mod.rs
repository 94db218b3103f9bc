//! Takes envelopes from the stored segments to the collectors, each at its departure time.

pub(crate) mod clock;
mod congestion;
mod departures;
pub(crate) mod lag;
mod pipeline;
mod provisional;
pub(crate) mod schedule;
mod selection;
pub(crate) mod sender;

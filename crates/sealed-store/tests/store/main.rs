//! Tests of the sealed store through its public interface, against an in-memory model.

mod corruption;
mod harness;
mod model;
mod resources;

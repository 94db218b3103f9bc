//! Tests of the state machine through its public interface.

mod bad_input;
mod collector;
mod counting;
mod decoders;
mod deep_searches;
mod fixture;
mod large_reveals;
mod reads;
mod released_rules;
mod replication;
mod retries;
mod sealing;
mod secrets;
mod spilling;

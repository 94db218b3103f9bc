//! Tests of a collector over HTTP, with real shards behind a mock cluster.

mod admission;
mod fixture;
mod floods;
mod mixing;
mod mock_cluster;
mod oblivious;
mod opening;
mod public_keys;
mod senders;
mod statuses;

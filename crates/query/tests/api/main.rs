//! Tests of the operator API over HTTP, on a cluster that keeps its rows in memory.

mod access;
mod archive;
mod archive_location;
mod comparison;
mod export;
mod figures;
mod filters;
mod fixture;
mod hidden_rows;
mod memory_cluster;
mod openapi;
mod plaintext;
mod s3;
mod scopes;
mod series;
mod sign_on;
mod stalled_exports;
mod values;
mod versions;

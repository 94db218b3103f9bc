//! A simulated client fleet that drives a cluster over HTTP.

mod cluster_file;

pub use cluster_file::ClusterFile;

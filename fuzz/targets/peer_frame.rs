//! A frame between nodes.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| asterism_cluster::fuzzing::check_frame(input));

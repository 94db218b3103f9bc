//! A file of a relay's spool, or a message between relays.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    asterism_spool::fuzzing::check_file(input);
    asterism_spool::fuzzing::check_message(input);
});

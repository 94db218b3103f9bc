//! Ends the process while other threads may still run.

#![allow(unsafe_code)]

use std::io::{Write, stdout};

/// Exits with `status`, and runs no destructor of a C library. That of AWS-LC locks every thread's
/// random generator, and the next thread that uses its generator aborts the process.
pub fn exit_process(status: i32) -> ! {
    _ = stdout().flush();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}

//! The `asterism` command: creates, runs and operates a cluster. `docs/commands.md` is its manual.
//!
//! `commands` parses the arguments. `setup` writes a cluster directory, `server` runs one of its
//! processes from a `config`, `local_cluster` starts all of them, and `operator_client` sends
//! requests to them.

#![deny(unsafe_code)]

/// Replaces the standard macro, which panics once the terminal or pipe has closed.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod commands;
mod config;
mod files;
mod generate;
mod input;
mod local_cluster;
mod operator_client;
mod process;
mod server;
mod setup;
mod terminal;

use std::io;

use clap::Parser;

fn main() {
    let command = commands::Command::parse();
    process::enable_termination_as_pid_1();
    process::configure_allocator();
    process::reserve_descriptors();
    let status = match commands::run_command(command) {
        Ok(()) => 0,
        Err(error) if is_broken_pipe(&error) => 1,
        Err(error) => {
            eprintln!("error: {error:#}");
            1
        }
    };
    process::exit_process(status)
}

/// Returns whether the reader of standard output, such as `head`, has exited.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    kind == Some(io::ErrorKind::BrokenPipe) && error.chain().count() == 1
}

//! The `asterism` command: creates, runs and operates a cluster. `docs/commands.md` is its manual.
//!
//! `commands` parses the arguments. `setup` writes a cluster directory, `server` runs one of its
//! processes from a `config`, `local_cluster` starts all of them, and `operator_client` sends
//! requests to them.

#![deny(unsafe_code)]

/// Replaces the standard macro, which panics once the terminal or pipe has closed.
#[cfg(not(test))]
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

fn main() {
    let (command, directory) = commands::parse_arguments();
    process::enable_termination_as_pid_1();
    process::configure_allocator();
    process::reserve_descriptors();
    // No command may act on partial changes. One that changes files fails after this error.
    if let Some(Err(error)) = directory.as_deref().map(files::revert_interrupted_command) {
        eprintln!("warning: {error:#}");
    }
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

//! Structured logs on standard error, and the reaction to a panic.

use std::backtrace::Backtrace;
use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat, LogLevel};

/// Installs the global subscriber, and makes a panic in any thread abort the process.
pub fn initialize_logging(config: LogConfig) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // Events of libraries are excluded, because they can contain client addresses and payloads.
    let filter = Targets::new().with_target("asterism", level);
    let is_terminal = stderr().is_terminal();
    // Reporting a failed write would panic, and a full log disk must not stop the process.
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(stderr)
        .log_internal_errors(false);
    let layer = match (config.format, is_terminal) {
        (LogFormat::Json, _) | (LogFormat::Auto, false) => layer.json().flatten_event(true).boxed(),
        (LogFormat::Text, _) | (LogFormat::Auto, true) => layer.with_ansi(is_terminal).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer)
        .with(filter)
        .init();

    // After a violated invariant, the other threads must not acknowledge or publish anything.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(%panic, backtrace = %Backtrace::capture(), "aborting after a panic");
        std::process::abort();
    }));
}

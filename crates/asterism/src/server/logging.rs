//! Structured logs on standard error, and the reaction to a panic.

use std::backtrace::Backtrace;
use std::io::{IsTerminal, stderr};
use std::sync::Mutex;

use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat, LogLevel};

/// Further lines are dropped, so that no thread waits for a slow reader of standard error.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Installs the global subscriber, and makes a panic in any thread abort the process.
pub fn initialize_logging(config: LogConfig) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // Events of libraries are excluded, because they can contain client addresses and payloads.
    let filter = Targets::new()
        .with_target("asterism", level)
        .with_target(asterism_query::AUDIT_TARGET, Level::INFO);
    let is_terminal = stderr().is_terminal();
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .thread_name("logging")
        .finish(stderr());
    *WRITER_GUARD.lock().expect("no holder of the lock panics") = Some(guard);
    let layer = tracing_subscriber::fmt::layer().with_writer(writer);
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
        finish_logging();
        std::process::abort();
    }));
}

/// Waits up to a second until the queued lines are written. Later lines are dropped.
pub fn finish_logging() {
    drop(WRITER_GUARD.lock().map(|mut guard| guard.take()));
}

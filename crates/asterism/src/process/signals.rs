//! Termination signals.

#![allow(unsafe_code)]

use std::sync::Once;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Lets SIGINT and SIGTERM end the first process of a container. The kernel discards a signal for
/// PID 1 that has no handler.
pub fn enable_termination_as_pid_1() {
    extern "C" fn exit_with_signal(number: libc::c_int) {
        // SAFETY: `_exit` is async-signal-safe.
        unsafe { libc::_exit(128 + number) }
    }
    set_handler_as_pid_1(exit_with_signal as *const () as libc::sighandler_t);
}

fn set_handler_as_pid_1(handler: libc::sighandler_t) {
    if std::process::id() == 1 {
        for number in [libc::SIGINT, libc::SIGTERM] {
            // SAFETY: `handler` is `SIG_DFL` or an async-signal-safe function.
            unsafe { libc::signal(number, handler) };
        }
    }
}

/// Installs the handlers of SIGINT and SIGTERM now, and returns a future that waits for either.
pub fn wait_for_termination() -> Result<impl Future<Output = ()>> {
    // Tokio's handler calls the previous one, which would exit before the orderly shutdown.
    static RESET: Once = Once::new();
    RESET.call_once(|| set_handler_as_pid_1(libc::SIG_DFL));
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Keeps SIGHUP from ending the process. Log rotation and certificate renewal send it as a request
/// to reload, which a server does by itself.
pub fn ignore_hangup() -> Result<()> {
    // The handler stays installed after its stream is dropped.
    Ok(signal(SignalKind::hangup()).map(drop)?)
}

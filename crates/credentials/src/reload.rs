//! Reads files again in the background, so that rotation needs no restart.

use std::fmt::Display;
use std::time::Duration;

use tokio::sync::watch;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Calls `read_files` now, and then periodically on its own thread until the last receiver is
/// dropped. While it fails, the value is the default, because the previous one may be revoked.
pub fn watch_files<T, E>(
    read_files: impl Fn() -> Result<T, E> + Send + 'static,
) -> Result<watch::Receiver<T>, E>
where
    T: Default + Send + Sync + 'static,
    E: Display + Send + 'static,
{
    let (sender, receiver) = watch::channel(read_files()?);
    let runtime = tokio::runtime::Handle::current();
    // A timer and the blocking pool would wake several threads for each read.
    std::thread::spawn(move || {
        // `read_files` may spawn tasks.
        let _runtime_guard = runtime.enter();
        let mut was_valid = true;
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            if sender.is_closed() {
                return;
            }
            let result = read_files();
            if was_valid && let Err(error) = &result {
                tracing::error!("{error}; these credentials are unusable until it is repaired");
            }
            was_valid = result.is_ok();
            sender.send_replace(result.unwrap_or_default());
        }
    });
    Ok(receiver)
}

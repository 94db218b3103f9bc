//! Reads files again in the background, so that rotation needs no restart.

use std::fmt::Display;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Calls `read_files` now, and then periodically on its own thread until the last receiver is
/// dropped. `paths` are the files that it reads.
///
/// If it fails although none of them has changed, as in a process without a free descriptor, the value
/// stays. After any other failure the value is the default, because the previous one may be revoked.
pub fn watch_files<T, E>(
    paths: Vec<PathBuf>,
    read_files: impl Fn() -> Result<T, E> + Send + 'static,
) -> Result<watch::Receiver<T>, E>
where
    T: Default + Send + Sync + 'static,
    E: Display + Send + 'static,
{
    let mut loaded_versions = read_versions(&paths);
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
            let versions = read_versions(&paths);
            let result = read_files();
            if result.is_err() && versions.is_some() && versions == loaded_versions {
                continue;
            }
            loaded_versions = versions.filter(|_| result.is_ok());
            if was_valid && let Err(error) = &result {
                tracing::error!("{error}; these credentials are unusable until it is repaired");
            }
            was_valid = result.is_ok();
            sender.send_replace(result.unwrap_or_default());
        }
    });
    Ok(receiver)
}

/// The device, inode, size and change time of a file, or `None` if it does not exist.
type FileVersion = Option<(u64, u64, u64, i64, i64)>;

/// Needs no descriptor. Returns `None` if the version of a file is unknown.
fn read_versions(paths: &[PathBuf]) -> Option<Vec<FileVersion>> {
    let versions = paths.iter().map(|path| match path.metadata() {
        Ok(file) => Some(Some((
            file.dev(),
            file.ino(),
            file.size(),
            file.ctime(),
            file.ctime_nsec(),
        ))),
        Err(error) => (error.kind() == ErrorKind::NotFound).then_some(None),
    });
    versions.collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[tokio::test]
    async fn failed_reload_keeps_the_value_until_the_file_changes() {
        static READ_COUNT: AtomicU32 = AtomicU32::new(0);
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_files = || match READ_COUNT.fetch_add(1, Ordering::SeqCst) {
            0 => Ok(7),
            _ => Err("no descriptor"),
        };
        let mut value = watch_files(vec![file.path().into()], read_files).unwrap();
        while READ_COUNT.load(Ordering::SeqCst) < 3 {
            tokio::time::sleep(RELOAD_INTERVAL / 10).await;
        }
        assert_eq!(*value.borrow_and_update(), 7);
        std::fs::write(&file, "revoked").unwrap();
        let change = tokio::time::timeout(60 * RELOAD_INTERVAL, value.changed());
        change.await.unwrap().unwrap();
        assert_eq!(*value.borrow(), 0);
    }
}

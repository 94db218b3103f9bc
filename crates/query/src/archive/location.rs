//! Tells the archive's directory from a mount point without its mount. Files that are written there
//! disappear behind the mount when it returns, after their epochs have expired.
//!
//! A node puts a marker file into the directory, and records the directory's path in its own data
//! directory. From then on it uses that path only while the marker is there.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::ArchiveConfig;

const MARKER_FILE: &str = ".asterism-archive";
const MARKER_TEXT: &str = "Nodes archive to this directory only while it has this file.\n";
/// In the data directory. It has [`RECORD_HEADER`] and the path.
const RECORD_FILE: &str = "archive-location";
const RECORD_HEADER: &[u8] = b"version 1\n";

/// Fails unless the directory of `config`, if it has one, is the archive and outlives the node's
/// data. At the node's first use of that path, it creates the directory.
pub async fn check_location(config: &ArchiveConfig) -> Result<()> {
    let Some(directory) = config.directory.clone() else {
        return Ok(());
    };
    let data_directory = config.node_data_directory.clone();
    tokio::task::spawn_blocking(move || check_directory(&directory, data_directory.as_deref()))
        .await?
}

fn check_directory(directory: &Path, data_directory: Option<&Path>) -> Result<()> {
    let describe_failure = || {
        let path = directory.display();
        format!("cannot create operator.archive.directory {path}")
    };
    let Some(data_directory) = data_directory else {
        return fs::create_dir_all(directory).with_context(describe_failure);
    };
    let absolute_path = std::path::absolute(directory)?;
    let record = [RECORD_HEADER, absolute_path.as_os_str().as_encoded_bytes()].concat();
    let (record_path, marker_path) = (
        data_directory.join(RECORD_FILE),
        directory.join(MARKER_FILE),
    );
    let is_recorded = match fs::read(&record_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => false,
        result => {
            record == result.with_context(|| format!("cannot read {}", record_path.display()))?
        }
    };
    if !marker_path.try_exists().with_context(describe_failure)? {
        ensure!(
            !is_recorded,
            "{} is missing, so operator.archive.directory may lack its mount; if the archive is \
             lost for good, create its directory with an empty file of that name",
            marker_path.display()
        );
        (fs::create_dir_all(directory)
            .and_then(|()| write_file(&marker_path, MARKER_TEXT.as_bytes())))
        .with_context(describe_failure)?;
    }
    ensure!(
        !directory
            .canonicalize()?
            .starts_with(data_directory.canonicalize()?),
        "operator.archive.directory {} is inside data_directory, which is erased to repair or remove \
         a node; move it elsewhere",
        directory.display()
    );
    // A full disk must not stop the expiry that frees it. The next check tries again.
    if !is_recorded && let Err(error) = write_file(&record_path, &record) {
        tracing::warn!(path = %record_path.display(), %error, "cannot record the archive's location");
    }
    Ok(())
}

fn write_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()
}

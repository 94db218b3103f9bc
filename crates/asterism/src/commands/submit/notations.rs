//! How the files of one epoch write their integer client IDs. A data frame writes `1000.0` for `1000`
//! once its column has a missing value, so two exports can name one client differently.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_protocol::{Epoch, Metric};
use serde::{Deserialize, Serialize};

use crate::files::write_private_file;

const FILE_PREFIX: &str = "notations-";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Notation {
    Integer,
    ZeroFraction,
}

/// The notations of one metric's files.
pub struct IdNotations {
    path: PathBuf,
    epoch: Epoch,
    /// Those of the epoch's first file with integer IDs.
    earlier: BTreeSet<Notation>,
    current: BTreeSet<Notation>,
}

impl IdNotations {
    pub fn load(store_path: &Path, metric: &Metric, epoch: Epoch) -> Result<Self> {
        let file_name = format!("{FILE_PREFIX}{}.json", metric.id());
        let path = store_path.join(file_name);
        let read_notations = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            result => {
                let (stored_epoch, notations): (Epoch, _) = serde_json::from_slice(&result?)?;
                Ok((stored_epoch == epoch).then_some(notations))
            }
        };
        let earlier = read_notations().with_context(|| {
            format!("cannot read {}; delete it if it is damaged", path.display())
        })?;
        Ok(Self {
            path,
            epoch,
            earlier: earlier.unwrap_or_default(),
            current: BTreeSet::new(),
        })
    }

    /// Deletes the notations of every metric.
    pub fn erase_files(store_path: &Path) -> Result<()> {
        for entry in std::fs::read_dir(store_path)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) {
                std::fs::remove_file(entry.path())
                    .with_context(|| format!("cannot delete {}", entry.path().display()))?;
            }
        }
        Ok(())
    }

    /// Fails if `client_id` is an integer in another notation than those of the earlier files.
    pub fn check_id(&mut self, client_id: &str) -> Result<()> {
        let (integer, notation, other_suffix) = match client_id.strip_suffix(".0") {
            Some(integer) => (integer, Notation::ZeroFraction, ""),
            None => (client_id, Notation::Integer, ".0"),
        };
        if integer.parse::<i64>().is_ok() {
            ensure!(
                self.earlier.is_empty() || self.earlier.contains(&notation),
                "client_id {client_id:?} has another notation than the files of this metric so far \
                 in epoch {}, so its client could count twice; write it as \"{integer}{other_suffix}\"",
                self.epoch
            );
            self.current.insert(notation);
        }
        Ok(())
    }

    /// Call it with the store locked, before the first report is sent.
    pub fn save(&self) -> Result<()> {
        if self.current.is_subset(&self.earlier) {
            return Ok(());
        }
        let contents = serde_json::to_string(&(self.epoch, &self.current))?;
        write_private_file(&self.path, &contents)
    }
}

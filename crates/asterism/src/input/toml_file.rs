//! TOML files.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;

/// Reads and parses `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Parses `text`. An error names the full key and shows the line.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_path_to_error::deserialize(toml::Deserializer::parse(text)?).map_err(|error| {
        anyhow!(
            "key {}: {}",
            error.path(),
            error.inner().to_string().trim_end()
        )
    })
}

pub(super) fn read_text(path: &Path) -> Result<String> {
    std::io::read_to_string(super::open_text(path)?)
        .with_context(|| format!("cannot read {}", path.display()))
}

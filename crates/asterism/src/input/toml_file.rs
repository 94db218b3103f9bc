//! TOML files: configurations and metric definitions.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use asterism_protocol::Metric;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// Reads the `[[metric]]` tables of `path`.
pub fn read_metrics(path: &Path) -> Result<Vec<Metric>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct MetricsFile {
        #[serde(default, rename = "metric", alias = "metrics")]
        metrics: Vec<Metric>,
    }
    let MetricsFile { metrics } = read_toml(path)?;
    let path = path.display();
    ensure!(!metrics.is_empty(), "{path} has no [[metric]] table");
    let mut names = HashSet::new();
    for name in metrics.iter().map(Metric::name) {
        ensure!(
            names.insert(name),
            "{path} defines metric {name:?} more than once"
        );
    }
    Ok(metrics)
}

/// Reads and parses `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::io::read_to_string(super::open_text(path)?)
        .with_context(|| format!("cannot read {}", path.display()))?;
    parse_toml(&text).with_context(|| format!("{} is invalid", path.display()))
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

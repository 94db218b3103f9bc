//! TOML files.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;

/// The field through which `toml::Spanned` reads its value. It is no key of the file.
const SPANNED_SEGMENT: &str = ".$__serde_spanned_private_value";

/// Reads and parses `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
}

/// Parses `text`. An error names the full key and shows the line.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_path_to_error::deserialize(toml::Deserializer::parse(text)?).map_err(|error| {
        let key = error.path().to_string().replace(SPANNED_SEGMENT, "");
        anyhow!("key {key}: {}", error.inner().to_string().trim_end())
    })
}

pub(super) fn read_text(path: &Path) -> Result<String> {
    std::io::read_to_string(super::open_text(path)?)
        .with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use toml::Spanned;

    #[test]
    fn error_inside_a_spanned_table_names_only_keys_of_the_file() {
        type Document = HashMap<String, Vec<Spanned<HashMap<String, u16>>>>;
        let error = super::parse_toml::<Document>("[[metric]]\nthreshold = '50'").unwrap_err();
        assert!(
            error.to_string().starts_with("key metric[0].threshold:"),
            "{error}"
        );
    }
}

//! Changes to an existing `config.toml`, which keep the operator's own settings and comments.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use toml_edit::{DocumentMut, Item, Value};

use super::layout;
use crate::files::{read_file, rename_file, write_private_file};

/// Sets the dotted `key` in the configuration of one process, and returns whether that changed it.
pub fn set_config_value(process_directory: &Path, key: &str, value: Value) -> Result<bool> {
    set_config_item(process_directory, key, Item::Value(value))
}

/// Like [`set_config_value`], for a whole `[name]`.
pub fn set_config_section(
    process_directory: &Path,
    name: &str,
    section: &impl Serialize,
) -> Result<bool> {
    let document: DocumentMut = toml::to_string(section)?.parse()?;
    let mut table = document.into_table();
    table.set_position(None);
    (table.iter_mut().filter_map(|(_, item)| item.as_table_mut()))
        .for_each(|table| table.set_position(None));
    set_config_item(process_directory, name, Item::Table(table))
}

fn set_config_item(process_directory: &Path, key: &str, new_item: Item) -> Result<bool> {
    let path = process_directory.join(layout::CONFIG_FILE);
    let text = read_file(&path)?;
    let describe_failure = || format!("cannot set {key} in {}", path.display());
    let mut document: DocumentMut = text.parse().with_context(describe_failure)?;
    let mut item = document.as_item_mut();
    for name in key.split('.') {
        ensure!(item.is_none() || item.is_table_like(), describe_failure());
        item = &mut item[name];
    }
    *item = new_item;
    let new_text = document.to_string();
    let is_changed = new_text.parse::<toml::Table>()? != text.parse()?;
    if is_changed {
        write_private_file(&path, &new_text)?;
    }
    Ok(is_changed)
}

/// Renames the configuration of a removed process, so that `up` and the rotation commands skip it.
pub fn retire_config(process_directory: &Path) -> Result<()> {
    let path = process_directory.join(layout::CONFIG_FILE);
    if path.exists() {
        rename_file(&path, &path.with_added_extension("removed"))?;
    }
    Ok(())
}

//! The table `attribute_sets` of a metrics file, which declares shared attributes once.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use asterism_protocol::{Attribute, MAX_ATTRIBUTE_COUNT};
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// Named lists of attributes. The names are local to the file, and not part of any digest.
#[derive(Default, Deserialize)]
#[serde(transparent)]
pub struct AttributeSets(BTreeMap<String, Vec<AttributeEntry>>);

/// An element of a metric's `attributes` or of a set.
pub enum AttributeEntry {
    Definition(Attribute),
    SetName(String),
}

impl AttributeSets {
    /// Returns `entries` with each set's name replaced by its attributes.
    pub fn expand_entries(&self, entries: &[AttributeEntry]) -> Result<Vec<Attribute>> {
        self.expand_nested_entries(entries, &[])
    }

    fn expand_nested_entries(
        &self,
        entries: &[AttributeEntry],
        enclosing_names: &[&str],
    ) -> Result<Vec<Attribute>> {
        let mut attributes = Vec::new();
        for entry in entries {
            let name = match entry {
                AttributeEntry::Definition(attribute) => {
                    attributes.push(attribute.clone());
                    continue;
                }
                AttributeEntry::SetName(name) => name.as_str(),
            };
            let members = (self.0.get(name))
                .with_context(|| format!("attribute_sets has no entry {name:?}"))?;
            ensure!(
                !enclosing_names.contains(&name),
                "attribute set {name:?} contains itself"
            );
            let members =
                self.expand_nested_entries(members, &[enclosing_names, &[name]].concat())?;
            ensure!(
                (1..=MAX_ATTRIBUTE_COUNT).contains(&members.len()),
                "attribute set {name:?} has {} attributes, expected 1 to {MAX_ATTRIBUTE_COUNT}",
                members.len()
            );
            attributes.extend(members);
        }
        Ok(attributes)
    }
}

/// `#[serde(untagged)]` would replace the cause and the line of an error with a generic message.
impl<'de> Deserialize<'de> for AttributeEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EntryVisitor)
    }
}

struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = AttributeEntry;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an attribute, or the name of an entry of attribute_sets")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<AttributeEntry, E> {
        Ok(AttributeEntry::SetName(name.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<AttributeEntry, A::Error> {
        Attribute::deserialize(MapAccessDeserializer::new(fields)).map(AttributeEntry::Definition)
    }
}

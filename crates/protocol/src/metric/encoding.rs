//! The serialized forms of a [`Metric`].
//!
//! A format that is not self-describing has the name, the threshold with the mode and two flags in
//! its upper bits, and each attribute's name and size. Each flag announces a further element, so a
//! definition of an earlier release keeps its bytes.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Definition, Metric};
use crate::{Aggregate, Attribute, Buckets, Mode};

/// Each attribute's `buckets` follow.
const BUCKETS_FLAG: u16 = 1 << 15;
/// An [`Extension`] follows.
const EXTENSION_FLAG: u16 = 1 << 14;
const MODE_SHIFT: u32 = 12;

/// The fields that release 0.3 lacks.
#[derive(Default, Serialize, Deserialize)]
struct Extension {
    schedule: Option<String>,
    /// The lowest bit is `compact`. The others are the discriminant of `aggregate`, or 0.
    options: u8,
    attributes: Vec<AttributeExtension>,
}

#[derive(Default, Serialize, Deserialize)]
struct AttributeExtension {
    boundaries: Option<Vec<i32>>,
    values: Option<Arc<[String]>>,
    fallback: Option<String>,
}

impl Serialize for Metric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.definition.serialize(serializer);
        }
        let (has_buckets, has_extension) = (self.has_buckets(), !self.is_in_v4());
        let bits = (self.mode() as u16) << MODE_SHIFT
            | self.threshold()
            | (u16::from(has_buckets) * BUCKETS_FLAG)
            | (u16::from(has_extension) * EXTENSION_FLAG);
        let (sizes, buckets): (Vec<_>, Vec<_>) = (self.attributes().iter())
            .map(|attribute| ((&attribute.name, attribute.max_bytes), attribute.buckets))
            .unzip();
        let element_count = 1 + usize::from(has_buckets) + usize::from(has_extension);
        let mut elements = serializer.serialize_tuple(element_count)?;
        elements.serialize_element(&(self.name(), bits, sizes))?;
        if has_buckets {
            elements.serialize_element(&buckets)?;
        }
        if has_extension {
            let attributes = (self.attributes().iter()).map(|attribute| AttributeExtension {
                boundaries: attribute.boundaries.clone(),
                values: attribute.values.clone(),
                fallback: attribute.fallback.clone(),
            });
            elements.serialize_element(&Extension {
                schedule: self.definition.schedule.clone(),
                options: u8::from(self.definition.compact)
                    | self
                        .aggregate()
                        .map_or(0, |aggregate| (aggregate as u8) << 1),
                attributes: attributes.collect(),
            })?;
        }
        elements.end()
    }
}

impl<'de> Deserialize<'de> for Metric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let definition = if deserializer.is_human_readable() {
            Definition::deserialize(deserializer)?
        } else {
            deserializer.deserialize_tuple(3, PackedDefinitionVisitor)?
        };
        let name = definition.name.clone();
        Self::from_definition(definition)
            .map_err(|error| Error::custom(format_args!("metric {name:?}: {error}")))
    }
}

struct PackedDefinitionVisitor;

impl<'de> Visitor<'de> for PackedDefinitionVisitor {
    type Value = Definition;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a metric definition")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Definition, A::Error> {
        let build_error =
            || Error::custom("the metric is truncated or has an unknown mode or aggregate");
        let (name, bits, sizes): (_, u16, Vec<(String, u16)>) =
            elements.next_element()?.ok_or_else(build_error)?;
        let buckets: Vec<Option<Buckets>> = match bits & BUCKETS_FLAG {
            0 => Vec::new(),
            _ => elements.next_element()?.ok_or_else(build_error)?,
        };
        let extension: Extension = match bits & EXTENSION_FLAG {
            0 => Extension::default(),
            _ => elements.next_element()?.ok_or_else(build_error)?,
        };
        let (mut buckets, mut extensions) = (buckets.into_iter(), extension.attributes.into_iter());
        let attributes = sizes.into_iter().map(|(name, max_bytes)| {
            let extension = extensions.next().unwrap_or_default();
            Attribute {
                name,
                max_bytes,
                buckets: buckets.next().flatten(),
                boundaries: extension.boundaries,
                values: extension.values,
                fallback: extension.fallback,
            }
        });
        let mode = Mode::ALL.get(usize::from((bits % EXTENSION_FLAG) >> MODE_SHIFT));
        let aggregate = (extension.options >> 1).checked_sub(1).map(|index| {
            Aggregate::ALL
                .get(usize::from(index))
                .copied()
                .ok_or_else(build_error)
        });
        Ok(Definition {
            name,
            threshold: bits % (1 << MODE_SHIFT),
            mode: *mode.ok_or_else(build_error)?,
            schedule: extension.schedule,
            aggregate: aggregate.transpose()?,
            compact: extension.options & 1 == 1,
            attributes: attributes.collect(),
        })
    }
}

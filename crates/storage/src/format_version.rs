//! Versions of the formats that are not self-describing: peer frames, metadata and node state.
//!
//! A field that a version added is declared once, anywhere in a nested value:
//!
//! ```
//! use asterism_storage::FormatVersion;
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Report {
//!     replica_count: u8,
//!     #[serde(default, with = "asterism_storage::since_v2")]
//!     error_count: u8,
//! }
//!
//! let report = Report { replica_count: 3, error_count: 7 };
//! assert_eq!(postcard::to_stdvec(&report)?, [3, 7]);
//! assert_eq!(FormatVersion::V1.run_codec(|| postcard::to_stdvec(&report))?, [3]);
//! let report: Report = FormatVersion::V1.run_codec(|| postcard::from_bytes(&[3]))?;
//! assert_eq!(report.error_count, 0);
//! # Ok::<(), postcard::Error>(())
//! ```

use std::cell::Cell;

use serde::{Deserialize, Serialize};

thread_local! {
    /// Serde passes no context to the code of a field.
    static ACTIVE_VERSION: Cell<FormatVersion> = const { Cell::new(FormatVersion::CURRENT) };
}

/// Selects which fields an encoded value has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// Release 0.1.
    pub const V1: Self = Self(1);
    /// Release 0.2.
    pub const V2: Self = Self(2);
    /// Release 0.3.0.
    pub const V3: Self = Self(3);
    /// Release 0.3.1.
    pub const V4: Self = Self(4);
    /// Release 0.4.0-dev.
    pub const V5: Self = Self(5);
    /// Release 0.4.0.
    pub const V6: Self = Self(6);
    /// The latest version that this build supports.
    pub const CURRENT: Self = Self::V6;

    /// Returns whether this build can decode the version.
    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::CURRENT).contains(&self)
    }

    /// Returns the version that the current encoding or decoding uses.
    pub fn get_active() -> Self {
        ACTIVE_VERSION.get()
    }

    /// Runs `codec`, which encodes or decodes values, with the fields of this version.
    pub fn run_codec<T>(self, codec: impl FnOnce() -> T) -> T {
        struct Guard(FormatVersion);
        impl Drop for Guard {
            fn drop(&mut self) {
                ACTIVE_VERSION.set(self.0);
            }
        }
        let _guard = Guard(ACTIVE_VERSION.replace(self));
        codec()
    }
}

/// A value that names no version has the first.
impl Default for FormatVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl std::fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! define_field_codec {
    ($module:ident, $version:ident) => {
        /// For `#[serde(default, with = ..)]` on a field that this version added.
        pub mod $module {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use super::{ACTIVE_VERSION, FormatVersion};

            /// Writes `value`, or no bytes in an earlier version.
            pub fn serialize<T: Serialize, S: Serializer>(
                value: &T,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                if ACTIVE_VERSION.get() < FormatVersion::$version {
                    return serializer.serialize_unit();
                }
                value.serialize(serializer)
            }

            /// Reads the value, or returns its default in an earlier version.
            pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                if ACTIVE_VERSION.get() < FormatVersion::$version {
                    return <()>::deserialize(deserializer).map(|()| T::default());
                }
                T::deserialize(deserializer)
            }
        }
    };
}

define_field_codec!(since_v2, V2);
define_field_codec!(since_v3, V3);
define_field_codec!(since_v4, V4);
define_field_codec!(since_v5, V5);
define_field_codec!(since_v6, V6);

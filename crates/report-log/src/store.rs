//! The operations that the log needs of its store. Each is durable and visible once it has succeeded.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An empty object, whose creation shows whether a node can write.
pub const CREATE_CHECK_KEY: &str = "create-check";

/// A directory or a bucket.
#[async_trait::async_trait]
pub trait Store: Send + Sync + 'static {
    /// Executes `request` once, and returns an error after a timeout.
    async fn execute_request(&self, request: StoreRequest) -> Result<StoreResponse, StoreError>;
}

/// One operation. Keys are relative to the log's root, with `/` as the separator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreRequest {
    /// Writes an object unless its key exists. Answers `Done` if the key then has this content, so
    /// that the request can be repeated, and otherwise `AlreadyExists`.
    Create {
        /// The key of the object.
        key: String,
        /// Its content.
        content: Bytes,
    },
    /// Reads a whole object. Answers `Object` or `NotFound`.
    Read {
        /// The key of the object.
        key: String,
    },
    /// Lists the one object with this key, which proves whether it exists. Answers `Entries`.
    Find {
        /// The key of the object.
        key: String,
    },
    /// Lists the objects below a prefix at every depth, by ascending key. Answers `Entries`.
    List {
        /// A directory, without a trailing separator.
        prefix: String,
        /// Only greater keys are listed.
        start_after: Option<String>,
        /// The limit of the page. A shorter page is the last one.
        max_count: usize,
    },
    /// Deletes objects, which need not exist. Answers `Done`.
    Delete {
        /// The keys of the objects.
        keys: Vec<String>,
    },
    /// Deletes an object with a secret, after overwriting it if the store can. Answers `Done`.
    Erase {
        /// The key of the object.
        key: String,
    },
    /// Deletes the objects below a prefix that [`crate::is_epoch_object_key`] accepts, the remains
    /// of interrupted writes included. It has no timeout while it makes progress. Answers `Done`.
    DeleteAll {
        /// A directory, without a trailing separator.
        prefix: String,
    },
}

impl StoreRequest {
    /// Returns the operation with its key or prefix, for an error message.
    pub fn describe_operation(&self) -> String {
        match self {
            Self::Create { key, .. } => format!("writing {key}"),
            Self::Read { key } | Self::Find { key } => format!("reading {key}"),
            Self::List { prefix, .. } => format!("listing {prefix}/"),
            Self::Delete { keys } => format!("deleting {}", keys.first().map_or("", |key| key)),
            Self::Erase { key } => format!("deleting {key}"),
            Self::DeleteAll { prefix } => format!("deleting {prefix}/"),
        }
    }
}

/// The answer to a [`StoreRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreResponse {
    /// The object was created, deleted or erased.
    Done,
    /// The key existed with other content, which is unchanged.
    AlreadyExists,
    /// The content, or `None` if it is proven that the key does not exist.
    Object(Option<Bytes>),
    /// A read was answered with status 404. That proves nothing, because a proxy without its
    /// backend answers the same. [`StoreRequest::Find`] decides.
    NotFound,
    /// The read of this object keeps failing while the store answers other requests. Has the error.
    /// No store answers this itself, since only the caller that repeats a request can know it.
    Unreadable(String),
    /// One page of a listing.
    Entries(Vec<ObjectEntry>),
}

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectEntry {
    /// The key of the object.
    pub key: String,
    /// The size of its content.
    pub size_bytes: u64,
}

/// A request has failed or timed out. A write may still take effect later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store of the report log failed: {0}")]
pub struct StoreError(pub String);

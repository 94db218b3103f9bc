//! Errors of setup, of a running replica and of operator commands.

use std::path::PathBuf;

/// Why an operation of the randomness service failed. No variant contains a secret.
#[derive(Debug, thiserror::Error)]
pub enum RandomnessError {
    /// A configuration key has an unusable value.
    #[error("invalid randomness configuration: {0}")]
    Config(String),
    /// The settings for a reverse proxy are incomplete or invalid.
    #[error(transparent)]
    Proxy(#[from] asterism_http::ProxyConfigError),
    /// The state file or the secret file is unreadable, unwritable or damaged.
    #[error(transparent)]
    Storage(#[from] asterism_storage::StorageError),
    /// A listener could not start.
    #[error(transparent)]
    Listener(#[from] asterism_http::ListenerError),
    /// Initialization would overwrite this file.
    #[error("{0} already exists; initializing it again would change every epoch's key")]
    AlreadyInitialized(PathBuf),
    /// The replica has neither state nor a peer.
    #[error(
        "the data directory has no key state, and peer_urls lists no replica to copy it from; a service that has never run needs `asterism bootstrap`"
    )]
    MissingState,
    /// A request to a replica's admin listener failed or was refused.
    #[error("randomness replica at {url}: {reason}")]
    Replica {
        /// The URL of the admin listener.
        url: String,
        /// The cause.
        reason: String,
    },
}

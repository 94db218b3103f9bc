//! The preconditions of a process that stores state.

use std::io::ErrorKind;
use std::net::ToSocketAddrs;

use anyhow::{Result, ensure};
use asterism_http::ListenerConfig;
use asterism_storage::{OsDisk, check_erasure};

use crate::config::Config;
use crate::files::{create_private_directory, lock_directory};

/// Creates and locks `data_directory`, and checks that its file system can erase a key.
pub fn prepare_data_directory(config: &Config) -> Result<()> {
    let directory = &config.data_directory;
    create_private_directory(directory)?;
    // Threads may write until the process exits, so only the exit releases the lock.
    std::mem::forget(lock_directory(directory)?);
    // A node overwrites nothing: its freed blocks are useless without the randomness key.
    if config.node.is_none()
        && let Err(error) = check_erasure(&OsDisk::new(directory)?)
    {
        // After another error, such as a full disk, the process must start in order to delete.
        ensure!(
            error.kind() != ErrorKind::Unsupported || !requires_erasure(config),
            "data_directory {} may keep erased keys, because {error}; move it to another file system, or set allow_unerasable_storage = true to accept that",
            directory.display()
        );
        tracing::warn!(%error, "data_directory may keep erased keys");
    }
    Ok(())
}

/// A process that no other machine can reach belongs to a demonstration or a test.
fn requires_erasure(config: &Config) -> bool {
    let is_loopback = |listener: &ListenerConfig| {
        (listener.address.to_socket_addrs())
            .is_ok_and(|mut addresses| addresses.all(|address| address.ip().is_loopback()))
    };
    !config.allow_unerasable_storage && !config.list_listeners().all(is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_listener_beyond_loopback_requires_erasure() {
        for (settings, expected) in [
            ("relay.listener.address = '[::1]:1'", false),
            ("relay.listener.address = '0.0.0.0:1'", true),
            ("relay.mixing.peer_listener.address = '[::]:1'", true),
        ] {
            let mut config: Config = toml::from_str(settings).unwrap();
            assert_eq!(requires_erasure(&config), expected, "{settings}");
            config.allow_unerasable_storage = true;
            assert!(!requires_erasure(&config), "{settings}");
        }
    }
}

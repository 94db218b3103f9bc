//! Bearer tokens, and their files in a directory.
//!
//! A server accepts every token of its file, and a relay presents the last one. A new token goes to
//! the top, marked as inactive, so that nobody presents it before every server has it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use super::config_file::set_config_value;
use super::layout;
use crate::files::{read_file, write_private_file};

const INACTIVE_SUFFIX: &str = " # inactive";

/// What a token permits.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum TokenRole {
    /// Every request of the operator API.
    Admin,
    /// Results, status and Prometheus metrics.
    Read,
    /// Reports from a sender that shows its response times to nobody else.
    Submitter,
    /// Reports that a relay forwards.
    Relay,
    /// Requests between relays. It belongs to the relay operator.
    Peer,
}

impl TokenRole {
    /// The file in a server's directory that lists the valid tokens.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Admin => layout::ADMIN_TOKENS_FILE,
            Self::Read => layout::READ_TOKENS_FILE,
            Self::Submitter => layout::SUBMITTER_TOKENS_FILE,
            Self::Relay => layout::RELAY_TOKENS_FILE,
            Self::Peer => layout::PEER_TOKENS_FILE,
        }
    }

    /// The kind of process that accepts the token.
    pub fn server_name(self) -> &'static str {
        if self == Self::Peer { "relay" } else { "node" }
    }
}

/// The files of one role, one for each server. They may also have tokens of their own.
pub struct TokenList {
    files: Vec<(PathBuf, Vec<String>)>,
}

impl TokenList {
    pub fn load(directory: &Path, role: TokenRole) -> Result<Self> {
        let directories = match role {
            TokenRole::Peer => layout::list_relay_directories(directory)?,
            _ => layout::list_node_directories(directory)?,
        };
        ensure!(
            !directories.is_empty(),
            "{} has no {}-N directory",
            directory.display(),
            role.server_name()
        );
        let read_lines = |directory: PathBuf| {
            let path = directory.join(role.file_name());
            let text = path.exists().then(|| read_file(&path)).transpose()?;
            let text = text.unwrap_or_default();
            let lines = text.trim_start_matches('\u{feff}').lines();
            Ok((path, lines.map(|line| line.trim().to_owned()).collect()))
        };
        let files = directories.into_iter().map(read_lines);
        Ok(Self {
            files: files.collect::<Result<_>>()?,
        })
    }

    pub fn save(&self) -> Result<()> {
        self.files.iter().try_for_each(|(path, lines)| {
            keep_collector_open(path)?;
            write_private_file(path, &(lines.join("\n") + "\n"))
        })
    }

    /// Returns the token that senders present.
    pub fn get_active_token(&self) -> Option<&str> {
        self.files[0]
            .1
            .iter()
            .rev()
            .find_map(|line| parse_token(line))
    }

    pub fn get_newest_token(&self) -> Option<&str> {
        let mut lines = self.files[0].1.iter();
        let inactive_token = lines.find_map(|line| line.strip_suffix(INACTIVE_SUFFIX));
        inactive_token.or(self.get_active_token())
    }

    /// Adds a new token, which is active only if it is the first.
    pub fn add_token(&mut self) {
        let line = generate_token() + self.get_active_token().map_or("", |_| INACTIVE_SUFFIX);
        for (_, lines) in &mut self.files {
            lines.insert(0, line.clone());
        }
    }

    /// Makes `token` the newest and the active one, and revokes the others unless `keeps_others`.
    pub fn activate_token(&mut self, token: &str, keeps_others: bool) {
        for (_, lines) in &mut self.files {
            lines.retain(|line| keeps_others && parse_token(line) != Some(token));
            for line in lines.iter_mut() {
                line.truncate(line.trim_end_matches(INACTIVE_SUFFIX).len());
            }
            lines.push(token.to_owned());
        }
    }
}

/// The first sender token of a public node of release 0.1 would change the default of
/// `require_sender_token`, and its next start would refuse the installed clients.
fn keep_collector_open(token_path: &Path) -> Result<()> {
    let sender_paths = [layout::SUBMITTER_TOKENS_FILE, layout::RELAY_TOKENS_FILE]
        .map(|name| token_path.with_file_name(name));
    if !sender_paths.iter().any(|path| path == token_path)
        || sender_paths.iter().any(|path| path.exists())
    {
        return Ok(());
    }
    let config_path = token_path.with_file_name(layout::CONFIG_FILE);
    let config: toml::Table = read_file(&config_path)?.parse()?;
    if let Some(collector) = config.get("collector")
        && collector.get("require_sender_token").is_none()
        && let Some(address) = collector
            .get("listener")
            .and_then(|table| table.get("address"))
        && let Some(address) = address.as_str()
        && !(address.parse()).is_ok_and(|address: SocketAddr| address.ip().is_loopback())
        && let Some(directory) = token_path.parent()
    {
        set_config_value(directory, "collector.require_sender_token", false.into())?;
        eprintln!(
            "Set collector.require_sender_token = false in {}, for direct clients. Copy it before the node's next restart.",
            config_path.display()
        );
    }
    Ok(())
}

/// Returns 256 random bits in hexadecimal.
pub fn generate_token() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

fn parse_token(line: &str) -> Option<&str> {
    let word = line.split_whitespace().next();
    word.filter(|word| !word.starts_with('#'))
}

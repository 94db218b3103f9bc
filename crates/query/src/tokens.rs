//! Bearer tokens, reloaded from their files so that rotation needs no restart.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Digest, SHA256, digest};
use tokio::sync::Mutex;

use crate::OperatorConfig;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const MIN_TOKEN_LENGTH: usize = 16;

/// What a token permits. A greater role includes the lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    ReadOnly,
    Admin,
}

pub struct TokenStore(Mutex<Vec<TokenFile>>);

struct TokenFile {
    role: Role,
    path: PathBuf,
    /// Digests have one length, so a comparison takes the same time for every token.
    digests: Vec<Digest>,
    load_time: Instant,
}

impl TokenStore {
    pub async fn load(config: &OperatorConfig) -> anyhow::Result<Self> {
        let mut paths = vec![(Role::Admin, config.admin_tokens_path.clone())];
        paths.extend(
            config
                .read_tokens_path
                .clone()
                .map(|path| (Role::ReadOnly, path)),
        );
        let mut files = Vec::new();
        for (role, path) in paths {
            let digests = read_digests(&path).await?;
            files.push(TokenFile {
                role,
                path,
                digests,
                load_time: Instant::now(),
            });
        }
        ensure!(
            files.iter().any(|file| !file.digests.is_empty()),
            "token file {} has no token",
            config.admin_tokens_path.display()
        );
        Ok(Self(Mutex::new(files)))
    }

    pub async fn find_role(&self, token: &str) -> Option<Role> {
        let presented = digest(&SHA256, token.as_bytes());
        let mut role = None;
        for file in self.0.lock().await.iter_mut() {
            if file.load_time.elapsed() >= RELOAD_INTERVAL {
                file.reload_digests().await;
            }
            for expected in &file.digests {
                if verify_slices_are_equal(presented.as_ref(), expected.as_ref()).is_ok() {
                    role = role.max(Some(file.role));
                }
            }
        }
        role
    }
}

impl TokenFile {
    async fn reload_digests(&mut self) {
        // Keeping the previous tokens after an error would keep a revoked token valid.
        self.digests = read_digests(&self.path).await.unwrap_or_else(|error| {
            tracing::error!("{error:#}; its tokens are refused until it is repaired");
            Vec::new()
        });
        self.load_time = Instant::now();
    }
}

async fn read_digests(path: &Path) -> anyhow::Result<Vec<Digest>> {
    let text = tokio::fs::read_to_string(path)
        .await
        .with_context(|| format!("cannot read token file {}", path.display()))?;
    let mut digests = Vec::new();
    for (index, token) in text
        .trim_start_matches('\u{feff}')
        .lines()
        .map(str::trim)
        .enumerate()
    {
        if token.is_empty() || token.starts_with('#') {
            continue;
        }
        let token = token
            .split_once(" #")
            .map_or(token, |(token, _comment)| token.trim_end());
        ensure!(
            token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "line {} of token file {} is invalid: expected at least {MIN_TOKEN_LENGTH} printable \
             ASCII characters without spaces",
            index + 1,
            path.display()
        );
        digests.push(digest(&SHA256, token.as_bytes()));
    }
    Ok(digests)
}

//! Files of bearer tokens, reloaded in the background so that rotation needs no restart.
//!
//! A file has one token per line, oldest first. `#` starts a comment. In a scoped file, each token is
//! followed by the text of its scope.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Digest, SHA256, digest};
use http::HeaderValue;
use tokio::sync::watch;

use crate::watch_files;

const MIN_TOKEN_LENGTH: usize = 16;

/// The current tokens of one file. Lookups do no I/O.
#[derive(Clone)]
pub struct TokenFile<Scope = ()>(watch::Receiver<Tokens<Scope>>);

/// The token of a request.
pub struct BearerToken(Digest);

#[derive(Default)]
struct Tokens<Scope> {
    /// Digests have one length, so a comparison takes the same time for every token.
    entries: Vec<(Digest, Scope)>,
    /// The name of each entry.
    names: Vec<String>,
    newest_authorization: Option<HeaderValue>,
}

/// Parses the text after a token. Without one, a line has only the token.
type ScopeParser<Scope> = Option<fn(&str) -> Result<Scope, String>>;

/// Why a token file is unusable.
#[derive(Debug, thiserror::Error)]
pub enum TokenFileError {
    /// The file cannot be read.
    #[error("cannot read token file {0}: {1}")]
    Read(PathBuf, io::Error),
    /// The line with this number is not a token.
    #[error(
        "line {1} of token file {0} is invalid: expected at least {MIN_TOKEN_LENGTH} printable \
         ASCII characters without spaces"
    )]
    InvalidLine(PathBuf, usize),
    /// The line with this number has no valid scope, for the given reason.
    #[error("line {1} of token file {0} is invalid: {2}")]
    InvalidScope(PathBuf, usize, String),
    /// The file needs a token.
    #[error("token file {0} has no token")]
    Empty(PathBuf),
}

impl TokenFile {
    /// Reads `path`, and reloads it on the current runtime until the last clone is dropped.
    pub fn watch(path: &Path) -> Result<Self, TokenFileError> {
        Self::start(path, false, None)
    }

    /// Like [`Self::watch`], but a file that does not exist has no tokens.
    pub fn watch_optional(path: &Path) -> Result<Self, TokenFileError> {
        Self::start(path, true, None)
    }
}

impl<Scope: Clone + Default + Send + Sync + 'static> TokenFile<Scope> {
    /// Like [`TokenFile::watch_optional`], for a file in which each token has a scope.
    pub fn watch_scoped(path: &Path) -> Result<Self, TokenFileError>
    where
        Scope: FromStr<Err: Display>,
    {
        let parse_scope = |text: &str| Scope::from_str(text).map_err(|error| error.to_string());
        Self::start(path, true, Some(parse_scope))
    }

    /// Returns whether the file has no token.
    pub fn is_empty(&self) -> bool {
        self.0.borrow().entries.is_empty()
    }

    /// Returns whether the file lists `token`.
    pub fn contains(&self, token: &BearerToken) -> bool {
        self.find_scope(token).is_some()
    }

    /// Returns the scope of the first line that lists `token`.
    pub fn find_scope(&self, token: &BearerToken) -> Option<Scope> {
        let tokens = self.0.borrow();
        let (_, scope) = tokens
            .entries
            .iter()
            .find(|(digest, _)| BearerToken(*digest) == *token)?;
        Some(scope.clone())
    }

    /// Returns the comment after `token`, or without one the first 8 hexadecimal digits of its SHA-256.
    pub fn find_name(&self, token: &BearerToken) -> Option<String> {
        let tokens = self.0.borrow();
        let index =
            (tokens.entries.iter()).position(|(digest, _)| BearerToken(*digest) == *token)?;
        Some(tokens.names[index].clone())
    }

    /// Returns the `Authorization` header that presents the newest token.
    pub fn get_authorization(&self) -> Option<HeaderValue> {
        self.0.borrow().newest_authorization.clone()
    }

    fn start(
        path: &Path,
        is_optional: bool,
        parse_scope: ScopeParser<Scope>,
    ) -> Result<Self, TokenFileError> {
        let path = path.to_owned();
        watch_files(vec![path.clone()], move || {
            read_tokens(&path, is_optional, parse_scope)
        })
        .map(Self)
    }
}

impl PartialEq for BearerToken {
    /// Takes the same time for all tokens.
    fn eq(&self, other: &Self) -> bool {
        verify_slices_are_equal(self.0.as_ref(), other.0.as_ref()).is_ok()
    }
}

impl BearerToken {
    /// Keeps only the digest of `token`.
    pub fn new(token: &[u8]) -> Self {
        Self(digest(&SHA256, token))
    }

    /// Parses the value of an `Authorization` header. Returns `None` for another scheme.
    pub fn parse(authorization: &[u8]) -> Option<Self> {
        let (scheme, token) = authorization.split_at_checked("Bearer ".len())?;
        scheme
            .eq_ignore_ascii_case(b"Bearer ")
            .then(|| Self::new(token.trim_ascii()))
    }
}

/// Returns whether a token file can list `token`.
pub fn is_valid_token(token: &str) -> bool {
    token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic())
}

fn read_tokens<Scope: Default>(
    path: &Path,
    is_optional: bool,
    parse_scope: ScopeParser<Scope>,
) -> Result<Tokens<Scope>, TokenFileError> {
    let text = match crate::read_text_file(path) {
        Err(error) if is_optional && error.kind() == ErrorKind::NotFound => String::new().into(),
        result => result.map_err(|error| TokenFileError::Read(path.into(), error))?,
    };
    let mut tokens = Tokens::default();
    let lines = text.lines().map(str::trim);
    for (line_number, line) in (1..).zip(lines) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let (content, comment) = line.split_once(" #").unwrap_or((line, ""));
        let content = content.trim_end();
        let (token, scope) = match parse_scope {
            None => (content, Ok(Scope::default())),
            Some(parse_scope) => {
                let (token, text) = content
                    .split_once(char::is_whitespace)
                    .unwrap_or((content, ""));
                (token, parse_scope(text))
            }
        };
        let scope = scope
            .map_err(|reason| TokenFileError::InvalidScope(path.into(), line_number, reason))?;
        if !is_valid_token(token) {
            return Err(TokenFileError::InvalidLine(path.into(), line_number));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .expect("printable ASCII is valid in a header");
        authorization.set_sensitive(true);
        tokens.newest_authorization = Some(authorization);
        let digest = digest(&SHA256, token.as_bytes());
        tokens.names.push(match comment.trim() {
            "" => String::from_iter(
                digest.as_ref()[..4]
                    .iter()
                    .map(|byte| format!("{byte:02x}")),
            ),
            name => name.to_owned(),
        });
        tokens.entries.push((digest, scope));
    }
    Ok(tokens)
}

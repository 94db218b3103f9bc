//! The bearer tokens of the operator listener.

use asterism_credentials::{BearerToken, TokenFile, TokenFileError};

use crate::{OperatorConfig, TokenScope};

/// What a token permits.
#[derive(Clone)]
pub enum Role {
    Limited(TokenScope),
    ReadOnly,
    Admin,
}

pub struct TokenStore {
    admin: TokenFile,
    read: Option<TokenFile>,
    limited: TokenFile<TokenScope>,
}

impl TokenStore {
    pub fn load(config: &OperatorConfig) -> Result<Self, TokenFileError> {
        let admin = TokenFile::watch(&config.admin_tokens_path)?;
        let read = config.read_tokens_path.as_deref().map(TokenFile::watch);
        let read = read.transpose()?;
        let limited = TokenFile::watch_scoped(&config.limited_tokens_path)?;
        if admin.is_empty() && read.as_ref().is_none_or(TokenFile::is_empty) && limited.is_empty() {
            return Err(TokenFileError::Empty(config.admin_tokens_path.clone()));
        }
        Ok(Self {
            admin,
            read,
            limited,
        })
    }

    /// A token in several files has the widest of its roles.
    pub fn find_role(&self, token: &BearerToken) -> Option<Role> {
        if self.admin.contains(token) {
            Some(Role::Admin)
        } else if self.read.as_ref().is_some_and(|file| file.contains(token)) {
            Some(Role::ReadOnly)
        } else {
            self.limited.find_scope(token).map(Role::Limited)
        }
    }
}

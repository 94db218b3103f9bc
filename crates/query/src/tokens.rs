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

impl Role {
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Limited(_) => "limited",
            Self::ReadOnly => "read",
            Self::Admin => "admin",
        }
    }
}

/// A valid token, or a signed-on user.
#[derive(Clone)]
pub struct Identity {
    pub role: Role,
    /// The user's name, or that of [`TokenFile::find_name`].
    pub name: String,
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
    pub fn find_identity(&self, token: &BearerToken) -> Option<Identity> {
        let (role, name) = if let Some(name) = self.admin.find_name(token) {
            (Role::Admin, name)
        } else if let Some(name) = self.read.as_ref().and_then(|file| file.find_name(token)) {
            (Role::ReadOnly, name)
        } else {
            (
                Role::Limited(self.limited.find_scope(token)?),
                self.limited.find_name(token)?,
            )
        };
        Some(Identity { role, name })
    }
}

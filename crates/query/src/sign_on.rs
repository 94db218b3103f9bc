//! Single sign-on through a trusted proxy.
//!
//! The proxy authenticates the user. It then sends HTTP Basic credentials, with the user's name and
//! its own token as the password, and the user's groups in a header.

use std::path::PathBuf;

use anyhow::{Context, Result};
use asterism_credentials::{BearerToken, TokenFile};
use asterism_http::{Problem, StatusCode};
use axum::http::{HeaderMap, HeaderName, Method, header};
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use serde::{Deserialize, Serialize};

use crate::tokens::{Identity, Role};

/// Limits the work for a request without a valid token. A subject has at most 255 characters.
const MAX_COLON_COUNT: usize = 256;

/// The `[operator.proxy]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProxyConfig {
    /// File of the tokens with which the proxy authenticates itself.
    pub tokens_path: PathBuf,
    /// The header with the user's groups, separated by commas. The proxy must replace a client's.
    pub groups_header: String,
    /// The groups whose members may make every request.
    #[serde(default)]
    pub admin_groups: Vec<String>,
    /// The groups whose members may read.
    #[serde(default)]
    pub read_groups: Vec<String>,
}

pub struct TrustedProxy {
    tokens: TokenFile,
    groups_header: HeaderName,
    config: ProxyConfig,
}

impl TrustedProxy {
    pub fn load(config: &ProxyConfig) -> Result<Self> {
        let name = &config.groups_header;
        Ok(Self {
            tokens: TokenFile::watch(&config.tokens_path)?,
            groups_header: (name.parse()).with_context(|| {
                format!("operator.proxy.groups_header is {name:?}, expected a header name")
            })?,
            config: config.clone(),
        })
    }

    /// Returns the user's name if the proxy has sent the request.
    pub fn find_user(&self, headers: &HeaderMap) -> Option<String> {
        let credentials = headers.typed_get::<Authorization<Basic>>()?;
        // An OpenID Connect subject can contain colons, and so can a token, so each is a candidate
        // for the separator.
        let text = format!("{}:{}", credentials.username(), credentials.password());
        let is_token = |text: &str| self.tokens.contains(&BearerToken::new(text.as_bytes()));
        let (index, _) = (text.match_indices(':').take(MAX_COLON_COUNT))
            .find(|(index, _)| is_token(&text[index + 1..]))?;
        Some(text[..index].to_owned())
    }

    /// Returns the widest role of the groups in `headers`, which must come from the proxy.
    pub fn authorize_user(
        &self,
        name: String,
        method: &Method,
        headers: &HeaderMap,
    ) -> Result<Identity, Problem> {
        // A browser attaches the proxy's cookie to the requests of any site.
        // One that omits `Sec-Fetch-Site`, as all do without TLS, still sends `Origin` with a change.
        let is_same_origin = match headers.get("sec-fetch-site") {
            Some(site) => site == "same-origin",
            None => !headers.contains_key(header::ORIGIN),
        };
        if !method.is_safe() && !is_same_origin {
            let detail = "a signed-on user cannot make a change from another origin";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        let is_member = |expected_groups: &[String]| {
            (headers.get_all(&self.groups_header).iter())
                .flat_map(|value| value.as_bytes().split(|&byte| byte == b','))
                .any(|group| {
                    (expected_groups.iter()).any(|own| own.as_bytes() == group.trim_ascii())
                })
        };
        let role = if is_member(&self.config.admin_groups) {
            Role::Admin
        } else if is_member(&self.config.read_groups) {
            Role::ReadOnly
        } else {
            let detail = format!(
                "user {name:?} is in none of operator.proxy.admin_groups and operator.proxy.read_groups"
            );
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        };
        Ok(Identity { role, name })
    }
}

//! `tokens`: rotation of tokens, in steps of which none locks a sender out. Servers reload the files.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_cluster_api::{RelayReport, RelayStatus};
use asterism_deployment::{ClusterFile, ListenerKind, escape_control_characters};
use clap::{Args, Subcommand};
use futures::future::join_all;
use reqwest::StatusCode;

use super::DirectoryArgument;
use super::limited_tokens::{IssueArguments, TokenName, issue_token, revoke_token};
use crate::files::Transaction;
use crate::operator_client::OperatorClient;
use crate::setup::tokens::{TokenList, TokenRole};
use crate::setup::{publish_gateways, save_cluster_file};
use crate::terminal::print_line;

/// After this delay, every server on this machine uses the changed file.
pub const RELOAD_DELAY: Duration = Duration::from_millis(1100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum Arguments {
    /// Print the newest token.
    Show(TokenFiles),
    /// Add a token that servers accept in addition to the earlier ones, and print it.
    Rotate(TokenFiles),
    /// Make commands and relays present the newest token, once every server has it.
    Activate(TokenFiles),
    /// Revoke every token except the newest.
    Retire {
        #[command(flatten)]
        files: TokenFiles,
        /// Revoke although a relay may still present an earlier token.
        #[arg(long)]
        force: bool,
    },
    /// Add a read token for some metrics or for closed epochs, and print it. It replaces any of that name.
    Issue(IssueArguments),
    /// Revoke a token of `tokens issue`.
    Revoke(TokenName),
}

#[derive(Args)]
pub struct TokenFiles {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// What the token permits.
    #[arg(long, value_enum)]
    role: TokenRole,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let transaction = Transaction::begin(match &arguments {
        Arguments::Show(files) => return print_line(files.load_tokens()?.1),
        Arguments::Rotate(files) | Arguments::Activate(files) | Arguments::Retire { files, .. } => {
            &files.cluster.directory
        }
        Arguments::Issue(IssueArguments { token, .. }) | Arguments::Revoke(token) => {
            &token.cluster.directory
        }
    })?;
    match arguments {
        Arguments::Show(_) => unreachable!("it has returned"),
        Arguments::Rotate(files) => files.rotate_token().await,
        Arguments::Activate(files) => files.activate_token(true).await,
        Arguments::Retire { files, force } => {
            if !force {
                let result = files.check_retirement().await;
                result.context("no token was revoked, which --force would do regardless")?;
            }
            files.activate_token(false).await
        }
        Arguments::Issue(arguments) => issue_token(arguments).await,
        Arguments::Revoke(name) => revoke_token(name),
    }?;
    transaction.commit()
}

impl TokenFiles {
    /// Also returns the newest token.
    fn load_tokens(&self) -> Result<(TokenList, String)> {
        let tokens = TokenList::load(&self.cluster.directory, self.role)?;
        let token = tokens.get_newest_token().map(str::to_owned);
        let name = self.role.file_name();
        Ok((
            tokens,
            token.with_context(|| format!("{name} has no token"))?,
        ))
    }

    async fn rotate_token(&self) -> Result<()> {
        let mut tokens = TokenList::load(&self.cluster.directory, self.role)?;
        tokens.add_token();
        self.save_tokens(&tokens).await?;
        let token = tokens.get_newest_token().expect("it was added");
        if tokens.get_active_token() == Some(token) {
            self.update_senders(token)?;
        } else {
            eprintln!("Then run `asterism tokens activate` with the same role.");
        }
        print_line(token)
    }

    async fn activate_token(&self, keeps_others: bool) -> Result<()> {
        let (mut tokens, token) = self.load_tokens()?;
        let is_new = tokens.get_active_token() != Some(&token);
        if is_new && self.role == TokenRole::Admin {
            check_admin_token(&self.cluster.directory, &token).await?;
        }
        tokens.activate_token(&token, keeps_others);
        // The senders go first, because the servers on this machine revoke at once.
        if self.role != TokenRole::Relay {
            self.update_senders(&token)?;
        }
        self.save_tokens(&tokens).await?;
        if self.role == TokenRole::Relay && (is_new || keeps_others) {
            self.update_senders(&token)?;
        }
        Ok(())
    }

    /// Commands switch at once, but relays have files of their own.
    async fn check_retirement(&self) -> Result<()> {
        let (directory, (tokens, token)) = (&self.cluster.directory, self.load_tokens()?);
        ensure!(
            !matches!(self.role, TokenRole::Relay | TokenRole::Peer)
                || tokens.get_active_token() == Some(&token),
            "the relays present an earlier token; run `asterism tokens activate` first"
        );
        if self.role != TokenRole::Relay || ClusterFile::load(directory)?.relay_urls.is_empty() {
            return Ok(());
        }
        let status = OperatorClient::load(directory)?.get_status().await?;
        let fingerprint = RelayReport::compute_token_fingerprint(token.as_bytes());
        for RelayStatus { report, .. } in &status.relays {
            ensure!(
                report.token_fingerprint == fingerprint,
                "{} still presents an earlier token; wait until it has its new files",
                escape_control_characters(&report.name)
            );
        }
        ensure!(
            !status.relays.is_empty(),
            "a relay has not reported which token it presents; see `asterism status`"
        );
        Ok(())
    }

    async fn save_tokens(&self, tokens: &TokenList) -> Result<()> {
        tokens.save()?;
        tokio::time::sleep(RELOAD_DELAY).await;
        let (server, name) = (self.role.server_name(), self.role.file_name());
        eprintln!(
            "Updated each {server}-N/{name}. Copy it to {server}s on other machines; they need no restart."
        );
        Ok(())
    }

    fn update_senders(&self, token: &str) -> Result<()> {
        let directory = &self.cluster.directory;
        let edit_cluster_file = |edit: fn(&mut ClusterFile, String)| {
            let mut file = ClusterFile::load(directory)?;
            edit(&mut file, token.to_owned());
            save_cluster_file(directory, &file)
        };
        match self.role {
            TokenRole::Admin => edit_cluster_file(|file, token| file.operator_token = token),
            TokenRole::Submitter => {
                edit_cluster_file(|file, token| file.submitter_token = Some(token))
            }
            TokenRole::Relay => publish_gateways(directory),
            TokenRole::Read | TokenRole::Peer => Ok(()),
        }
    }
}

/// Fails if a running node refuses `token`.
async fn check_admin_token(directory: &Path, token: &str) -> Result<()> {
    let file = ClusterFile::load(directory)?;
    let builder = file.create_client_builder(ListenerKind::Operator)?;
    let client = builder.timeout(PROBE_TIMEOUT).build()?;
    let send_request = |url| {
        client
            .get(format!("{url}/v1/metrics"))
            .bearer_auth(token)
            .send()
    };
    let results = join_all(file.operator_urls.iter().map(send_request)).await;
    for (url, result) in file.operator_urls.iter().zip(results) {
        ensure!(
            !result.is_ok_and(|response| response.status() == StatusCode::UNAUTHORIZED),
            "{url} refuses the newest token; copy admin.tokens to every node first"
        );
    }
    Ok(())
}

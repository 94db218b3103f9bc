//! `tokens issue` and `tokens revoke`: named read tokens for some metrics or for closed epochs.

use anyhow::{Result, ensure};
use asterism_query::{LIMITED_TOKENS_FILE, TokenScope};
use clap::{ArgGroup, Args};

use super::DirectoryArgument;
use super::tokens::RELOAD_DELAY;
use crate::config::Config;
use crate::files::{read_file, write_private_file};
use crate::input::read_toml;
use crate::operator_client::OperatorClient;
use crate::setup::layout::{CONFIG_FILE, find_node_directories};
use crate::setup::tokens::generate_token;
use crate::terminal::print_line;

#[derive(Args)]
pub struct TokenName {
    #[command(flatten)]
    pub cluster: DirectoryArgument,
    /// The name of the token, such as its user.
    name: String,
}

#[derive(Args)]
#[command(group = ArgGroup::new("limits").required(true).multiple(true))]
pub struct IssueArguments {
    #[command(flatten)]
    pub token: TokenName,
    /// A registered metric that the token may read. Repeat the option for more [default: all]
    #[arg(
        long = "metric",
        value_name = "NAME",
        value_delimiter = ',',
        group = "limits"
    )]
    metric_names: Vec<String>,
    /// Permit only closed epochs.
    #[arg(long, group = "limits")]
    closed_epochs: bool,
}

pub async fn issue_token(arguments: IssueArguments) -> Result<()> {
    for name in &arguments.metric_names {
        let client = OperatorClient::load(&arguments.token.cluster.directory)?;
        client.find_metric(name).await?;
    }
    let scope = TokenScope {
        metric_names: Some(arguments.metric_names)
            .filter(|names| !names.is_empty())
            .map(FromIterator::from_iter),
        is_closed_only: arguments.closed_epochs,
    };
    let token = generate_token();
    arguments
        .token
        .replace_line(Some(format!("{token} {scope}")))?;
    print_line(token)
}

pub fn revoke_token(token: TokenName) -> Result<()> {
    token.replace_line(None)
}

impl TokenName {
    /// In each node's file, replaces the line whose comment is the name.
    fn replace_line(&self, content: Option<String>) -> Result<()> {
        let Self { cluster, name } = self;
        ensure!(
            !name.is_empty()
                && !name.contains(|symbol: char| symbol.is_whitespace() || symbol.is_control()),
            "name is {name:?}, expected at least one character and no whitespace"
        );
        let comment = format!(" # {name}");
        let (mut was_listed, mut paths) = (false, Vec::new());
        for directory in find_node_directories(&cluster.directory)? {
            let config: Config = read_toml(&directory.join(CONFIG_FILE))?;
            let name = config.operator.map(|operator| operator.limited_tokens_path);
            let path = directory.join(name.unwrap_or(LIMITED_TOKENS_FILE.into()));
            let old_text = path
                .exists()
                .then(|| read_file(&path))
                .transpose()?
                .unwrap_or_default();
            let (replaced_lines, mut lines): (Vec<_>, Vec<_>) = (old_text.lines())
                .map(|line| line.trim_end().to_owned())
                .partition(|line| line.ends_with(&comment));
            was_listed |= !replaced_lines.is_empty();
            lines.extend(content.iter().map(|content| format!("{content}{comment}")));
            write_private_file(&path, &(lines.join("\n") + "\n"))?;
            paths.push(path.display().to_string());
        }
        let paths = paths.join(", ");
        ensure!(
            was_listed || content.is_some(),
            "none of {paths} has a token with the name {name:?}"
        );
        std::thread::sleep(RELOAD_DELAY);
        eprintln!(
            "Updated {paths}. Copy the files of nodes on other machines to them; they need no restart."
        );
        Ok(())
    }
}

//! `certificates`: rotation of certificates and of each party's CA. Processes reload the files.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};

use super::DirectoryArgument;
use crate::files::{rename_file, run_transaction};
use crate::setup::Party;
use crate::setup::authority::{Authority, CertificateSummary, DEFAULT_VALIDITY};
use crate::terminal::{format_table, format_time, print_line};

#[derive(Subcommand)]
pub enum Arguments {
    /// Give every process a new private key and a certificate from the newest CA.
    Renew {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Lifetime of the new certificates [default: 730d]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        validity: Option<Duration>,
    },
    /// Create a new CA, which is trusted in addition to the earlier ones.
    AddAuthority(AuthorityArguments),
    /// Stop trusting every CA of the party except the newest.
    RetireAuthority(AuthorityArguments),
}

#[derive(Args)]
pub struct AuthorityArguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Whose CA [default: the first of these whose CA is in D]
    #[arg(long, value_enum)]
    party: Option<Party>,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (Arguments::Renew { cluster, .. }
    | Arguments::AddAuthority(AuthorityArguments { cluster, .. })
    | Arguments::RetireAuthority(AuthorityArguments { cluster, .. })) = &arguments;
    run_transaction(&cluster.directory, || change_certificates(&arguments))
}

fn change_certificates(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Renew { cluster, validity } => {
            renew_certificates(&cluster.directory, validity.unwrap_or(DEFAULT_VALIDITY))
        }
        Arguments::AddAuthority(arguments) => {
            add_authority(&arguments.cluster.directory, arguments.select_party()?)
        }
        Arguments::RetireAuthority(arguments) => {
            retire_authority(&arguments.cluster.directory, arguments.select_party()?)
        }
    }
}

impl AuthorityArguments {
    fn select_party(&self) -> Result<Party> {
        let directory = &self.cluster.directory;
        let has_authority = |party: &Party| party.get_authority_path(directory).exists();
        let party = self.party.or(Party::ALL.into_iter().find(has_authority));
        party.with_context(|| format!("{} has no CA; select one with --party", directory.display()))
    }
}

fn renew_certificates(directory: &Path, validity: Duration) -> Result<()> {
    // Running servers reload a certificate at once, so a refusal must precede the first one.
    let mut renewals = Vec::new();
    for party in Party::ALL {
        let next_path = party.get_next_authority_path(directory);
        if next_path.exists() {
            rename_file(&next_path, &party.get_authority_path(directory))?;
        }
        for path in party.list_identity_paths(directory)? {
            let names = CertificateSummary::load(&path)?.names;
            let authority_path = party.get_authority_path(directory);
            let authority = Authority::load(&authority_path)?;
            // The servers ignore the expiry of a CA, but the TLS libraries of many clients do not.
            let authority_summary = CertificateSummary::load(&authority_path)?;
            ensure!(
                !authority_summary.has_expired(),
                "the CA in {} has expired; run `asterism certificates add-authority --party {}` first",
                authority_path.display(),
                party.name()
            );
            renewals.push((path, names, authority, authority_summary.expiry_unix_s));
        }
    }
    let mut rows = Vec::new();
    for (path, names, authority, authority_unix_s) in renewals {
        authority.issue_identity(&path, &names, validity)?;
        let own_unix_s = CertificateSummary::load(&path)?.expiry_unix_s;
        let suffix = if authority_unix_s < own_unix_s {
            ", with its CA"
        } else {
            ""
        };
        rows.push([
            path.display().to_string(),
            format_time(u64::try_from(own_unix_s.min(authority_unix_s))? * 1000) + suffix,
        ]);
    }
    ensure!(
        !rows.is_empty(),
        "no process in {} has a certificate",
        directory.display()
    );
    print_line(format_table(["certificate", "expires"], rows))?;
    eprintln!("\nCopy each file to processes on other machines; they need no restart.");
    Ok(())
}

fn add_authority(directory: &Path, party: Party) -> Result<()> {
    let mut pem = party.read_trusted_certificates(directory)?;
    let path = party.get_next_authority_path(directory);
    if path.exists() {
        // Clients may ship with that CA already.
        eprintln!(
            "{} already has a new CA, which stays. If it has leaked, delete it and repeat this command.",
            path.display()
        );
    } else {
        Authority::generate(party.name())?.save(&path)?;
    }
    let authority = Authority::load(&path)?;
    if !pem.contains(authority.certificate_pem()) {
        pem.insert_str(0, authority.certificate_pem());
    }
    party.write_trusted_certificates(directory, &pem)?;
    eprintln!("Once everyone has the new CA, run `asterism certificates renew`.");
    Ok(())
}

fn retire_authority(directory: &Path, party: Party) -> Result<()> {
    ensure!(
        !party.get_next_authority_path(directory).exists(),
        "the certificates are from an earlier CA; run `asterism certificates renew` first"
    );
    let authority_path = party.get_authority_path(directory);
    let issuer = CertificateSummary::load(&authority_path)?.issuer;
    for path in party.list_identity_paths(directory)? {
        ensure!(
            CertificateSummary::load(&path)?.issuer == issuer,
            "{} is from an earlier CA; run `asterism certificates renew` first",
            path.display()
        );
    }
    party.write_trusted_certificates(
        directory,
        Authority::load(&authority_path)?.certificate_pem(),
    )
}

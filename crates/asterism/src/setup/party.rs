//! The three operators. Each has its own CA, which others must trust.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_deployment::ClusterFile;
use clap::ValueEnum;

use super::authority::{Authority, CertificateSummary, DEFAULT_VALIDITY, NAME_PREFIX};
use super::exchange::check_urls;
use super::{
    Endpoint, Host, RandomnessService, RelayService, layout, publish_gateways, save_cluster_file,
};
use crate::files::{read_file, write_private_file};

#[derive(Clone, Copy, ValueEnum)]
pub enum Party {
    /// The nodes.
    Cluster,
    /// The randomness replicas.
    Randomness,
    /// The relays.
    Relay,
}

impl Party {
    pub const ALL: [Self; 3] = [Self::Cluster, Self::Randomness, Self::Relay];

    pub fn name(self) -> &'static str {
        match self {
            Self::Cluster => "cluster",
            Self::Randomness => "randomness",
            Self::Relay => "relay",
        }
    }

    pub fn get_authority_path(self, directory: &Path) -> PathBuf {
        directory.join(match self {
            Self::Cluster => layout::AUTHORITY_FILE,
            Self::Randomness => layout::RANDOMNESS_AUTHORITY_FILE,
            Self::Relay => layout::RELAY_AUTHORITY_FILE,
        })
    }

    /// Returns the file of the CA that `add-authority` has created, and that issues from `renew` on.
    pub fn get_next_authority_path(self, directory: &Path) -> PathBuf {
        let name = self.get_authority_path(Path::new(""));
        directory.join(format!(
            "{}{}",
            layout::NEXT_AUTHORITY_PREFIX,
            name.display()
        ))
    }

    /// Returns the CA of its present certificates, which the other parties and the clients trust.
    pub fn load_issuing_authority(self, directory: &Path) -> Result<Authority> {
        let path = self.get_authority_path(directory);
        let authority = Authority::load(&path)?;
        let issuer = CertificateSummary::load(&path)?.issuer;
        // The `add-authority` of 0.4.0-dev and earlier has overwritten the issuing CA.
        let issuers = (self.list_identity_paths(directory)?.into_iter())
            .filter_map(|path| Some(CertificateSummary::load(&path).ok()?.issuer));
        let issuers = Vec::from_iter(issuers.filter(|name| name.contains(NAME_PREFIX)));
        ensure!(
            issuers.is_empty() || issuers.contains(&issuer),
            "the CA in {} has issued no certificate yet, so others may not trust it; once everyone \
             has it, run `asterism certificates renew` first",
            path.display()
        );
        Ok(authority)
    }

    /// Returns the certificate files of its processes in `directory`.
    pub fn list_identity_paths(self, directory: &Path) -> Result<Vec<PathBuf>> {
        let directories = match self {
            Self::Cluster => layout::list_node_directories(directory)?,
            Self::Randomness => layout::list_replica_directories(directory)?,
            Self::Relay => layout::list_relay_directories(directory)?,
        };
        let paths = directories
            .iter()
            .map(|directory| directory.join(layout::IDENTITY_FILE));
        Ok(paths.filter(|path| path.exists()).collect())
    }

    /// Writes the certificate of a new process, if `endpoint` has TLS. The CA is in `directory`.
    pub(super) fn issue_identity(
        self,
        directory: &Path,
        process_directory: &Path,
        endpoint: &Endpoint,
        public_urls: &[String],
    ) -> Result<()> {
        let path = process_directory.join(layout::IDENTITY_FILE);
        match endpoint.has_tls {
            true => self.load_issuing_authority(directory)?.issue_identity(
                &path,
                &add_host_names(vec![endpoint.host.to_string()], public_urls)?,
                DEFAULT_VALIDITY,
            ),
            false => Ok(()),
        }
    }

    /// Adds the hosts of `urls` to each certificate. The earlier names stay, for shipped clients,
    /// and so do the issuer and the expiry.
    pub fn certify_urls(self, directory: &Path, urls: &[String]) -> Result<()> {
        check_urls(urls)?;
        let paths = self.list_identity_paths(directory)?;
        if paths.is_empty() {
            return Ok(());
        }
        let authority = self.load_issuing_authority(directory)?;
        for path in &paths {
            let summary = CertificateSummary::load(path)?;
            let validity = summary.get_remaining_validity().unwrap_or(DEFAULT_VALIDITY);
            authority.issue_identity(path, &add_host_names(summary.names, urls)?, validity)?;
        }
        print_copy_instruction(layout::IDENTITY_FILE);
        Ok(())
    }

    /// Returns the certificates of its CAs that are trusted now.
    pub fn read_trusted_certificates(self, directory: &Path) -> Result<String> {
        let pem = match self {
            Self::Cluster => Some(read_file(
                &layout::find_node_directories(directory)?[0].join(layout::CA_FILE),
            )?),
            Self::Randomness => RandomnessService::load_own(directory)?.ca_certificate,
            Self::Relay => RelayService::load_own(directory)?.ca_certificate,
        };
        pem.with_context(|| {
            format!(
                "{} has no {} CA certificate",
                directory.display(),
                self.name()
            )
        })
    }

    /// Replaces those certificates in every file of `directory`, and says who else needs them.
    pub fn write_trusted_certificates(self, directory: &Path, pem: &str) -> Result<()> {
        match self {
            Self::Cluster => {
                let mut file = ClusterFile::load(directory)?;
                write_ca_files(
                    &layout::list_node_directories(directory)?,
                    layout::CA_FILE,
                    pem,
                )?;
                file.ca_certificate = file.ca_certificate.map(|_| pem.to_owned());
                save_cluster_file(directory, &file)?;
                publish_gateways(directory)
            }
            Self::Randomness => {
                let mut service = RandomnessService::load_own(directory)?;
                service.ca_certificate = Some(pem.to_owned());
                service.publish(directory)
            }
            Self::Relay => {
                let mut service = RelayService::load_own(directory)?;
                write_ca_files(
                    &layout::list_relay_directories(directory)?,
                    layout::RELAY_CA_FILE,
                    pem,
                )?;
                service.ca_certificate = Some(pem.to_owned());
                service.publish(directory)
            }
        }
    }
}

fn add_host_names(mut names: Vec<String>, urls: &[String]) -> Result<Vec<String>> {
    for url in urls {
        let name = Host::from_url(url)?.to_string();
        if !names.contains(&name) {
            names.push(name);
        }
    }
    Ok(names)
}

/// Writes `pem` to the file `name` of each process.
pub(super) fn write_ca_files(process_directories: &[PathBuf], name: &str, pem: &str) -> Result<()> {
    for directory in process_directories {
        write_private_file(&directory.join(name), pem)?;
    }
    print_copy_instruction(name);
    Ok(())
}

pub fn print_copy_instruction(name: &str) {
    eprintln!("Updated each {name}. Copy it to processes on other machines; they need no restart.");
}

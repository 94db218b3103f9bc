//! A private certificate authority (CA), and the certificates that it issues.

use std::net::IpAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use x509_parser::extensions::GeneralName;
use x509_parser::pem::parse_x509_pem;
use x509_parser::time::ASN1Time;

use crate::files::{read_file, write_private_file};

/// Two years. Apple's platforms refuse a server certificate that is valid for over 825 days.
pub const DEFAULT_VALIDITY: Duration = Duration::from_hours(730 * 24);
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(3650 * 24);
/// A node whose clock is behind by up to this much still accepts a new certificate.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_hours(60 * 24);
/// The start of the name of each generated CA.
pub const NAME_PREFIX: &str = "Asterism ";
const MIN_VALIDITY: Duration = Duration::from_hours(1);
const PRIVATE_KEY_HEADER: &str = "-----BEGIN PRIVATE KEY-----";

/// A CA with its private key.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Generates a CA. A random suffix of `name` distinguishes it from its predecessors.
    pub fn generate(name: &str) -> Result<Self> {
        let common_name = format!("{NAME_PREFIX}{name} CA {:08x}", rand::random::<u32>());
        let mut parameters = create_parameters(&common_name, &[], AUTHORITY_VALIDITY)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = generate_key()?;
        Ok(Self {
            certificate_pem: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
        })
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = read_file(path)?;
        // The parsers' own errors can quote the private key.
        let parse_text = || {
            let (certificate_pem, key_pem) = text.split_at(text.find(PRIVATE_KEY_HEADER)?);
            let issuer =
                Issuer::from_ca_cert_pem(certificate_pem, KeyPair::from_pem(key_pem).ok()?).ok()?;
            Some(Self {
                certificate_pem: certificate_pem.to_owned(),
                issuer,
            })
        };
        parse_text().with_context(|| {
            format!(
                "{} is not a PEM certificate followed by its private key",
                path.display()
            )
        })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_identity(path, &self.certificate_pem, self.issuer.key())
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Writes a new private key and its certificate for `names`, which are DNS names or addresses.
    pub fn issue_identity(&self, path: &Path, names: &[String], validity: Duration) -> Result<()> {
        ensure!(
            (MIN_VALIDITY..=AUTHORITY_VALIDITY).contains(&validity),
            "--validity is {}, expected 1h to 3650d",
            humantime::format_duration(validity)
        );
        let common_name = names
            .first()
            .context("a certificate needs at least one name")?;
        let mut parameters = create_parameters(common_name, names, validity)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = generate_key()?;
        write_identity(path, &parameters.signed_by(&key, &self.issuer)?.pem(), &key)
    }
}

/// The fields of a certificate that rotation and monitoring need.
pub struct CertificateSummary {
    pub issuer: String,
    /// The subject alternative names.
    pub names: Vec<String>,
    pub expiry_unix_s: i64,
}

impl CertificateSummary {
    /// Reads the certificate at the start of the PEM file `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Self::parse(&read_file(path)?)
            .with_context(|| format!("{} does not start with a PEM certificate", path.display()))
    }

    pub fn has_expired(&self) -> bool {
        self.expiry_unix_s < ASN1Time::now().timestamp()
    }

    /// Returns `None` if no certificate can be issued with the same expiry.
    pub fn get_remaining_validity(&self) -> Option<Duration> {
        let remaining_s = u64::try_from(self.expiry_unix_s - ASN1Time::now().timestamp()).ok()?;
        Some(Duration::from_secs(remaining_s))
            .filter(|validity| (MIN_VALIDITY..=AUTHORITY_VALIDITY).contains(validity))
    }

    fn parse(text: &str) -> Option<Self> {
        let (_, pem) = parse_x509_pem(text.as_bytes()).ok()?;
        let certificate = pem.parse_x509().ok()?;
        let extension = certificate.subject_alternative_name().ok()?;
        let names = extension
            .iter()
            .flat_map(|extension| &extension.value.general_names);
        Some(Self {
            issuer: certificate.issuer().to_string(),
            names: names.filter_map(format_name).collect(),
            expiry_unix_s: certificate.validity().not_after.timestamp(),
        })
    }
}

fn format_name(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let ipv4_address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            let address = ipv4_address.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from));
            Some(address.ok()?.to_string())
        }
        _ => None,
    }
}

fn create_parameters(
    common_name: &str,
    names: &[String],
    validity: Duration,
) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters.not_before = (SystemTime::now() - CLOCK_SKEW_ALLOWANCE).into();
    parameters.not_after = (SystemTime::now() + validity).into();
    Ok(parameters)
}

fn write_identity(path: &Path, certificate_pem: &str, key: &KeyPair) -> Result<()> {
    write_private_file(path, &format!("{certificate_pem}{}", key.serialize_pem()))
}

/// rcgen's default of P-384 costs several times as much in each handshake.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

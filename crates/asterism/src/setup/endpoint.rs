//! Hosts, and the allocation of their ports to processes.

use std::collections::HashSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_http::upstream::build_url;
use asterism_http::{ListenerConfig, TlsFiles};

use super::layout;
use crate::config::Config;

/// The number of ports, from the base port, that a cluster may use on one host.
pub const PORT_COUNT: u16 = 100;
/// The public, operator and peer ports. A randomness replica uses the first two.
const PORTS_PER_PROCESS: u16 = 3;

/// The name or address under which a machine is reachable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Host {
    Address(IpAddr),
    Name(String),
}

impl Host {
    /// Unlike `from_str`, this keeps `localhost`, which a certificate for `url` must name.
    pub fn from_url(url: &str) -> Result<Self> {
        let url = build_url(url, "/")?;
        match url.domain() {
            Some(name) => Ok(Self::Name(name.into())),
            None => url.host_str().unwrap_or_default().parse(),
        }
    }

    fn is_loopback(&self) -> bool {
        matches!(self, Self::Address(address) if address.is_loopback())
    }

    fn format_address(&self, port: u16) -> String {
        match self {
            Self::Address(IpAddr::V6(address)) => format!("[{address}]:{port}"),
            _ => format!("{self}:{port}"),
        }
    }
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim().to_ascii_lowercase();
        if text == "localhost" {
            return Ok(Self::Address(Ipv4Addr::LOCALHOST.into()));
        }
        if let Ok(address) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
            ensure!(
                !address.is_unspecified(),
                "expected the address at which other machines reach the host"
            );
            return Ok(Self::Address(address));
        }
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        ensure!(
            text.split('.').all(is_label) && text.contains(char::is_alphabetic),
            "expected a DNS name or an IP address, without a scheme or a port"
        );
        Ok(Self::Name(text))
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(formatter),
            Self::Name(name) => name.fmt(formatter),
        }
    }
}

/// One port of a process. A process is identified by the endpoint of its first port.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub host: Host,
    pub port: u16,
    pub has_tls: bool,
}

impl Endpoint {
    /// Parses `HOST:PORT`, with or without a scheme.
    pub fn parse(text: &str) -> Option<Self> {
        let (scheme, address) = text.split_once("://").unwrap_or(("", text));
        let (host, port) = address.rsplit_once(':')?;
        Some(Self {
            host: host.parse().ok()?,
            port: port.parse().ok()?,
            has_tls: scheme == "https",
        })
    }

    /// Returns another port of the same process.
    pub fn with_port_offset(&self, offset: i16) -> Self {
        Self {
            port: self.port.saturating_add_signed(offset),
            ..self.clone()
        }
    }

    pub fn is_loopback(&self) -> bool {
        self.host.is_loopback()
    }

    /// Returns whether the ports of the process are unused on this machine.
    fn can_bind_ports(&self) -> bool {
        (self.port..self.port + PORTS_PER_PROCESS)
            .all(|port| TcpListener::bind(self.host.format_address(port)).is_ok())
    }

    /// Returns the `host:port` to which others connect.
    pub fn format_address(&self) -> String {
        self.host.format_address(self.port)
    }

    pub fn format_url(&self) -> String {
        let scheme = if self.has_tls { "https" } else { "http" };
        format!("{scheme}://{}", self.format_address())
    }

    /// Returns the address to bind. Behind NAT, the host's own address is on no interface.
    pub fn format_listen_address(&self) -> String {
        match self.host {
            _ if self.is_loopback() => self.format_address(),
            Host::Address(IpAddr::V4(_)) => format!("0.0.0.0:{}", self.port),
            // A name may have addresses of either family, and this accepts both.
            _ => format!("[::]:{}", self.port),
        }
    }

    pub fn to_listener_config(&self) -> ListenerConfig {
        let tls = TlsFiles {
            certificate_path: layout::IDENTITY_FILE.into(),
            private_key_path: layout::IDENTITY_FILE.into(),
        };
        ListenerConfig {
            tls: self.has_tls.then_some(tls),
            ..ListenerConfig::new(self.format_listen_address())
        }
    }

    /// Moves `listener`, which is copied from another server, to this endpoint. Its settings stay.
    pub fn adapt_listener(&self, listener: &mut ListenerConfig) {
        let ListenerConfig { address, tls, .. } = self.to_listener_config();
        let copied_tls = listener.tls.take().filter(|_| self.has_tls);
        if let Some(files) = copied_tls.as_ref().filter(|_| copied_tls != tls) {
            eprintln!(
                "The listener {address} uses {} and {}, like the others. Provide them for {} before its start.",
                files.certificate_path.display(),
                files.private_key_path.display(),
                self.host
            );
        }
        (listener.address, listener.tls) = (address, copied_tls.or(tls));
    }

    /// Returns a copy of the `settings` of one of `servers`. Servers on one machine need their own data.
    pub fn copy_settings(
        &self,
        settings: &Config,
        servers: impl IntoIterator<Item = Self>,
    ) -> Config {
        let mut config = settings.clone();
        if self.is_loopback()
            || servers
                .into_iter()
                .any(|server| server.host == self.host && server.port != self.port)
        {
            config.data_directory = Config::default().data_directory;
        }
        config
    }
}

/// Gives each process the lowest free block of ports on its host.
pub struct PortAllocator {
    base_port: u16,
    has_tls_on_loopback: bool,
    used_ports: HashSet<(Host, u16)>,
}

impl PortAllocator {
    pub fn new(base_port: u16, has_tls_on_loopback: bool) -> Result<Self> {
        let max_port = u16::MAX - PORT_COUNT;
        ensure!(
            (1..=max_port).contains(&base_port),
            "--base-port is {base_port}, expected 1 to {max_port}"
        );
        Ok(Self {
            base_port,
            has_tls_on_loopback,
            used_ports: HashSet::new(),
        })
    }

    /// Returns an allocator that avoids the ports of a cluster in `directory`.
    pub fn for_directory(directory: &Path, base_port: u16, has_tls: bool) -> Result<Self> {
        let mut ports = Self::new(base_port, has_tls)?;
        if directory.join(ClusterFile::FILE_NAME).exists() {
            let file = ClusterFile::load(directory)?;
            for (urls, offset) in [
                (file.operator_urls, -1),
                (file.randomness_urls, 0),
                (file.relay_urls, 0),
            ] {
                for endpoint in urls.iter().filter_map(|url| Endpoint::parse(url)) {
                    ports.reserve_ports(&endpoint.with_port_offset(offset));
                }
            }
        }
        Ok(ports)
    }

    /// Excludes the ports of the existing process `endpoint` from allocation.
    pub fn reserve_ports(&mut self, endpoint: &Endpoint) {
        let ports = endpoint.port..endpoint.port.saturating_add(PORTS_PER_PROCESS);
        self.used_ports
            .extend(ports.map(|port| (endpoint.host.clone(), port)));
    }

    /// Allocates one process on each of `hosts`, or else `local_count` processes on loopback.
    pub fn allocate_endpoints(
        &mut self,
        hosts: &[Host],
        local_count: u16,
    ) -> Result<Vec<Endpoint>> {
        if hosts.is_empty() {
            (0..local_count)
                .map(|_| self.allocate_endpoint(None))
                .collect()
        } else {
            hosts
                .iter()
                .map(|host| self.allocate_endpoint(Some(host)))
                .collect()
        }
    }

    /// Allocates one process. Without `host`, 127.0.0.2 follows once 127.0.0.1 is full, and so on.
    pub fn allocate_endpoint(&mut self, host: Option<&Host>) -> Result<Endpoint> {
        let endpoint = match host {
            Some(host) => self.find_free_ports(host.clone()),
            None => (1..u8::MAX)
                .find_map(|index| self.find_free_ports(Host::Address([127, 0, 0, index].into()))),
        };
        let endpoint = endpoint.with_context(|| {
            format!(
                "a host has more processes than fit in the {PORT_COUNT} ports from --base-port {}",
                self.base_port
            )
        })?;
        self.reserve_ports(&endpoint);
        Ok(endpoint)
    }

    /// Also skips loopback ports that are in use. A removed process may still be running.
    pub fn allocate_bindable_endpoint(&mut self, host: Option<&Host>) -> Result<Endpoint> {
        loop {
            let endpoint = self.allocate_endpoint(host)?;
            if !endpoint.is_loopback() || endpoint.can_bind_ports() {
                return Ok(endpoint);
            }
        }
    }

    fn find_free_ports(&self, host: Host) -> Option<Endpoint> {
        let is_free = |port| !self.used_ports.contains(&(host.clone(), port));
        let port = (self.base_port..=self.base_port + PORT_COUNT - PORTS_PER_PROCESS)
            .find(|&port| (port..port + PORTS_PER_PROCESS).all(is_free))?;
        Some(Endpoint {
            has_tls: self.has_tls_on_loopback || !host.is_loopback(),
            host,
            port,
        })
    }
}

/// Allocates one more process of the service with `endpoints`, whose files are in `directory`.
pub fn allocate_added_endpoint(
    directory: &Path,
    endpoints: &[Endpoint],
    host: Option<&Host>,
) -> Result<Endpoint> {
    let first = endpoints.iter().min_by_key(|endpoint| endpoint.port);
    let first = first.context("no URL of the existing processes has a port")?;
    let mut ports = PortAllocator::for_directory(directory, first.port, first.has_tls)?;
    for endpoint in endpoints {
        ports.reserve_ports(endpoint);
    }
    let endpoint = ports.allocate_bindable_endpoint(host)?;
    check_reachability(&[first.clone(), endpoint.clone()]).map(|()| endpoint)
}

pub fn check_reachability(endpoints: &[Endpoint]) -> Result<()> {
    ensure!(
        endpoints.iter().all(Endpoint::is_loopback) || !endpoints.iter().any(Endpoint::is_loopback),
        "the hosts mix loopback and other addresses, so some processes cannot reach others"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_processes_stay_within_the_port_range() {
        let endpoints = PortAllocator::new(7400, false)
            .unwrap()
            .allocate_endpoints(&[], 100)
            .unwrap();
        let urls: HashSet<_> = endpoints.iter().map(Endpoint::format_url).collect();
        assert_eq!(urls.len(), 100);
        assert_eq!(endpoints[32].format_url(), "http://127.0.0.1:7496");
        assert_eq!(endpoints[33].format_url(), "http://127.0.0.2:7400");
    }

    #[test]
    fn only_loopback_hosts_use_plain_http() {
        for (host, url, listen_address) in [
            ("localhost", "http://127.0.0.1:7400", "127.0.0.1:7400"),
            ("::1", "http://[::1]:7400", "[::1]:7400"),
            (" A.example", "https://a.example:7400", "[::]:7400"),
            ("192.0.2.1", "https://192.0.2.1:7400", "0.0.0.0:7400"),
            ("2001:db8::1", "https://[2001:db8::1]:7400", "[::]:7400"),
        ] {
            let mut ports = PortAllocator::new(7400, false).unwrap();
            let endpoint = ports
                .allocate_endpoint(Some(&host.parse().unwrap()))
                .unwrap();
            assert_eq!(endpoint.format_url(), url);
            assert_eq!(endpoint.format_listen_address(), listen_address);
            assert_eq!(Endpoint::parse(url).unwrap().format_url(), url);
        }
    }

    #[test]
    fn invalid_hosts_are_refused() {
        for text in [
            "",
            "a.example:80",
            "https://a.example",
            "0.0.0.0",
            "192.0.2.256",
            "a..b",
        ] {
            assert!(text.parse::<Host>().is_err(), "{text:?}");
        }
    }
}

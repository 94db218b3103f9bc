//! Three regions on one machine. Each server has a network namespace, and this process routes the
//! packets between them. The kernel's own TCP thus sees the round trips and the losses.

#[cfg(target_os = "linux")]
mod namespaces;
mod router;

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use asterism_simulator::REGION_COUNT;

use super::Arguments;
use super::servers::ServerKind;
use namespaces::Namespace;
pub use namespaces::restart_in_namespace;
use router::Router;
pub use router::Traffic;

/// The source address of the benchmark's own requests, which have no delay and are not counted.
const OPERATOR_ADDRESS: Ipv4Addr = Ipv4Addr::new(172, 16, 255, 1);
/// The zones of the regions, as an argument of `init`.
pub const ZONES: &str = "a,b,c";

/// The servers of each kind are in the regions in turn.
pub fn get_server_region(index: usize) -> usize {
    index % REGION_COUNT
}

pub fn get_server_address(kind: ServerKind, index: usize) -> Ipv4Addr {
    Ipv4Addr::new(172, 16, kind as u8, index as u8 + 1)
}

/// Inverts [`get_server_address`].
fn find_server(address: Ipv4Addr) -> Option<(ServerKind, usize)> {
    let [172, 16, kind, number @ 1..=255] = address.octets() else {
        return None;
    };
    Some((
        *ServerKind::ALL.get(usize::from(kind))?,
        usize::from(number - 1),
    ))
}

/// The namespaces of all servers. They are removed when this process exits.
pub struct Network {
    pub router: Arc<Router>,
    namespaces: HashMap<Ipv4Addr, Namespace>,
}

impl Network {
    /// Requires [`restart_in_namespace`], because it configures this process's namespace for the clients.
    pub fn create(arguments: &Arguments) -> Result<Self> {
        // With segmentation offload, one loss would be a burst of up to 64 KiB.
        let has_offload = arguments.loss_percent == 0.0;
        let client_device = namespaces::create_device(OPERATOR_ADDRESS, has_offload)?;
        namespaces::accept_client_addresses()?;
        let (mut namespaces, mut devices) = (HashMap::new(), HashMap::new());
        for (kind, index) in arguments.iterate_servers() {
            let (address, namespace) = (get_server_address(kind, index), Namespace::create()?);
            let device =
                namespace.run_inside(|| namespaces::create_device(address, has_offload))?;
            devices.insert(address, device);
            namespaces.insert(address, namespace);
        }
        let router = Router::start(client_device, devices, arguments)?;
        Ok(Self { router, namespaces })
    }

    pub fn get_namespace(&self, kind: ServerKind, index: usize) -> &Namespace {
        &self.namespaces[&get_server_address(kind, index)]
    }
}

#[cfg(not(target_os = "linux"))]
mod namespaces {
    use anyhow::{Result, bail};

    pub enum Namespace {}

    pub fn restart_in_namespace() -> Result<()> {
        bail!("--regions is supported only on Linux")
    }

    pub fn create_device(
        _address: std::net::Ipv4Addr,
        _has_offload: bool,
    ) -> Result<std::fs::File> {
        unreachable!("`restart_in_namespace` has failed")
    }

    pub fn accept_client_addresses() -> Result<()> {
        restart_in_namespace()
    }

    impl Namespace {
        pub fn create() -> Result<Self> {
            unreachable!("`restart_in_namespace` has failed")
        }

        pub fn run_inside<T>(&self, _body: impl FnOnce() -> Result<T>) -> Result<T> {
            match *self {}
        }
    }
}

//! Linux network namespaces, each with a TUN device as its only route.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use asterism_simulator::REGION_CLIENT_NETWORK;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// Has the process ID once the process has a namespace of its own. A child cannot inherit that meaning.
const RESTART_VARIABLE: &str = "ASTERISM_BENCHMARK_PROCESS_ID";
const DEVICE_NAME: &str = "wan";

/// Replaces this process with the same command in an empty network namespace, unless it is that command.
/// Only a process with one thread can enter the user namespace that gives an ordinary user that right.
pub fn restart_in_namespace() -> Result<()> {
    let process_id = std::process::id().to_string();
    if std::env::var(RESTART_VARIABLE).is_ok_and(|value| value == process_id) {
        return Ok(());
    }
    let error = Command::new("unshare")
        .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
        .args(["--net", "--"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(RESTART_VARIABLE, process_id)
        .exec();
    Err(error).context("--regions needs the program `unshare` of util-linux")
}

pub struct Namespace(File);

impl Namespace {
    pub fn create() -> Result<Self> {
        let create_in_thread = || {
            // SAFETY: Only `UnshareFlags::FILES` affects the descriptors that other threads own.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            Self::open_current()
        };
        (std::thread::spawn(create_in_thread).join())
            .expect("the thread does not panic")
            .context("cannot create a network namespace")
    }

    /// The sockets, devices and processes that `body` creates stay in this namespace.
    pub fn run_inside<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        let previous = Self::open_current()?;
        self.move_thread()?;
        let result = body();
        previous.move_thread()?;
        result
    }

    fn open_current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    fn move_thread(&self) -> Result<()> {
        move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))
            .context("cannot enter a network namespace")
    }
}

/// Routes all packets of the calling thread's namespace to the returned device, which does not block.
/// Each packet follows a `virtio_net_hdr`.
pub fn create_device(address: Ipv4Addr, has_offload: bool) -> Result<File> {
    let device = (File::options().read(true).write(true))
        .custom_flags(libc::O_NONBLOCK)
        .open("/dev/net/tun")
        .context("--regions cannot open /dev/net/tun")?;
    // SAFETY: `ifreq` consists of integers and pointers, for which zero is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(DEVICE_NAME.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as i16;
    let offloads = libc::TUN_F_CSUM | if has_offload { libc::TUN_F_TSO4 } else { 0 };
    let descriptor = device.as_raw_fd();
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, and `TUNSETOFFLOAD` takes an integer.
    let has_failed = unsafe {
        libc::ioctl(descriptor, libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(
                descriptor,
                libc::TUNSETOFFLOAD,
                libc::c_ulong::from(offloads),
            ) != 0
    };
    if has_failed {
        return Err(io::Error::last_os_error()).context("cannot create a TUN device");
    }
    run_ip_command("link set lo up")?;
    run_ip_command(&format!("address add {address}/32 dev {DEVICE_NAME}"))?;
    run_ip_command(&format!("link set {DEVICE_NAME} txqueuelen 10000 up"))?;
    run_ip_command(&format!("route add default dev {DEVICE_NAME}"))?;
    Ok(device)
}

/// Makes the address of every simulated client local to the calling thread's namespace.
pub fn accept_client_addresses() -> Result<()> {
    run_ip_command(&format!(
        "route add local {REGION_CLIENT_NETWORK}.0.0.0/8 dev lo"
    ))
}

fn run_ip_command(line: &str) -> Result<()> {
    let output = (Command::new("ip").args(line.split(' ')).output())
        .context("--regions needs the program `ip` of iproute2")?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`ip {line}` failed: {}",
        errors.trim()
    );
    Ok(())
}

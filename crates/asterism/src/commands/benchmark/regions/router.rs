//! Delays, drops and counts the packets between the namespaces.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use asterism_simulator::{REGION_COUNT, find_client_region};
use rustix::event::{PollFd, PollFlags, poll};
use serde::Serialize;

use super::super::Arguments;
use super::super::servers::ServerKind;
use super::{find_server, get_server_region};

/// The size of the `virtio_net_hdr` before each packet.
const DEVICE_HEADER_BYTES: usize = 10;
const MAX_FRAME_BYTES: usize = DEVICE_HEADER_BYTES + (1 << 16);
const TCP_PROTOCOL: u8 = 6;
const MAX_READ_COUNT: usize = 256;
const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(2);
/// Packets may be this much late, so that a thread forwards several each time that it wakes up.
const BATCH_INTERVAL: Duration = Duration::from_micros(300);

/// The kinds of traffic, by the roles of its two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hop {
    Clients,
    Copies,
    Deliveries,
    Evaluations,
    Nodes,
}

impl Hop {
    const ALL: [Self; 5] = [
        Self::Clients,
        Self::Copies,
        Self::Deliveries,
        Self::Evaluations,
        Self::Nodes,
    ];

    /// A client has no kind. The nodes' and replicas' rare requests for keys count as evaluations.
    fn from_kinds(kinds: [Option<ServerKind>; 2]) -> Self {
        use ServerKind::{Node, Randomness, Relay};
        match kinds {
            [None, _] | [_, None] => Self::Clients,
            [Some(Randomness), _] | [_, Some(Randomness)] => Self::Evaluations,
            [Some(Relay), Some(Relay)] => Self::Copies,
            [Some(Node), Some(Node)] => Self::Nodes,
            _ => Self::Deliveries,
        }
    }
}

/// The bytes of TCP payload that have arrived, in both directions.
#[derive(Serialize)]
pub struct Traffic {
    pub within_regions: BTreeMap<Hop, u64>,
    pub across_regions: BTreeMap<Hop, u64>,
}

impl Traffic {
    pub fn sum_bytes(&self) -> u64 {
        self.within_regions
            .values()
            .chain(self.across_regions.values())
            .sum()
    }
}

pub struct Router {
    client_device: File,
    server_devices: HashMap<Ipv4Addr, File>,
    /// Between the regions a and b, a and c, and b and c.
    round_trips: Vec<Duration>,
    loss_probability: f64,
    /// The servers of these regions are unreachable. Their clients keep running.
    failed_regions: [AtomicBool; REGION_COUNT],
    /// Within regions and across them, by [`Hop`].
    payload_bytes: [[AtomicU64; Hop::ALL.len()]; 2],
}

impl Router {
    /// Starts a thread for each device, which runs until the process exits.
    pub fn start(
        client_device: File,
        server_devices: HashMap<Ipv4Addr, File>,
        arguments: &Arguments,
    ) -> Result<Arc<Self>> {
        let round_trips_ms = arguments.round_trips_ms.iter();
        let router = Arc::new(Self {
            client_device,
            server_devices,
            round_trips: Vec::from_iter(round_trips_ms.map(|&ms| Duration::from_millis(ms.into()))),
            loss_probability: arguments.loss_percent / 100.0,
            failed_regions: Default::default(),
            payload_bytes: Default::default(),
        });
        for &address in (router.server_devices.keys()).chain([&super::OPERATOR_ADDRESS]) {
            let router = router.clone();
            let builder = std::thread::Builder::new().name("router".into());
            builder.spawn(move || router.forward_packets(router.get_device(address)))?;
        }
        Ok(router)
    }

    pub fn set_region_failure(&self, region: usize, has_failed: bool) {
        self.failed_regions[region].store(has_failed, Relaxed);
    }

    /// Returns the traffic since the previous call.
    pub fn take_traffic(&self) -> Traffic {
        let [within_regions, across_regions] = (self.payload_bytes.each_ref()).map(|counters| {
            Hop::ALL
                .map(|hop| (hop, counters[hop as usize].swap(0, Relaxed)))
                .into()
        });
        Traffic {
            within_regions,
            across_regions,
        }
    }

    fn get_device(&self, address: Ipv4Addr) -> &File {
        (self.server_devices.get(&address)).unwrap_or(&self.client_device)
    }

    fn forward_packets(&self, mut device: &File) {
        // By due time, and then in the order of arrival.
        let mut queue = BTreeMap::<(Instant, u64), (&File, Vec<u8>)>::new();
        let (mut buffer, mut packet_count) = (vec![0; MAX_FRAME_BYTES], 0);
        loop {
            let mut read_count = 0;
            while read_count < MAX_READ_COUNT
                && let Ok(size_bytes) = device.read(&mut buffer)
            {
                let frame = &buffer[..size_bytes];
                (read_count, packet_count) = (read_count + 1, packet_count + 1);
                if let Some((target, delay)) = self.route_packet(&frame[DEVICE_HEADER_BYTES..]) {
                    queue.insert(
                        (Instant::now() + delay, packet_count),
                        (target, frame.into()),
                    );
                }
            }
            let now = Instant::now();
            while let Some(entry) = queue.first_entry().filter(|entry| entry.key().0 <= now) {
                let (mut target, frame) = entry.remove();
                // A packet that the target refuses is lost.
                let _ = target.write(&frame);
            }
            if read_count < MAX_READ_COUNT {
                std::thread::sleep(BATCH_INTERVAL);
                let timeout = (queue.keys().next()).and_then(|(due_time, _)| {
                    due_time.duration_since(Instant::now()).try_into().ok()
                });
                // After an interruption, the next iteration polls again.
                let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], timeout.as_ref());
            }
        }
    }

    /// Returns the target and the delay of an IP packet, or `None` if it is dropped.
    fn route_packet(&self, packet: &[u8]) -> Option<(&File, Duration)> {
        let (addresses, payload_bytes) = parse_packet(packet)?;
        let servers = addresses.map(find_server);
        let mut regions = servers.map(|server| server.map(|(_, index)| get_server_region(index)));
        if (regions.iter().flatten()).any(|&region| self.failed_regions[region].load(Relaxed)) {
            return None;
        }
        regions = [0, 1].map(|end| regions[end].or(find_client_region(addresses[end])));
        let target = self.get_device(addresses[1]);
        let [Some(first_region), Some(second_region)] = regions else {
            return Some((target, Duration::ZERO));
        };
        let is_across = first_region != second_region;
        if is_across && rand::random_bool(self.loss_probability) {
            return None;
        }
        let hop = Hop::from_kinds(servers.map(|server| server.map(|(kind, _)| kind)));
        self.payload_bytes[usize::from(is_across)][hop as usize].fetch_add(payload_bytes, Relaxed);
        let round_trip = match is_across {
            true => self.round_trips[first_region + second_region - 1],
            false => LOCAL_ROUND_TRIP,
        };
        Some((target, round_trip / 2))
    }
}

/// Returns the source, the destination and the payload size of a TCP packet in IPv4.
fn parse_packet(packet: &[u8]) -> Option<([Ipv4Addr; 2], u64)> {
    let header: &[u8; 20] = packet.first_chunk()?;
    if header[0] >> 4 != 4 || header[9] != TCP_PROTOCOL {
        return None;
    }
    let segment = packet.get(4 * usize::from(header[0] & 15)..)?;
    let payload = segment.get(4 * usize::from(segment.get(12)? >> 4)..)?;
    let addresses = header.as_chunks::<4>().0;
    Some((
        [addresses[3].into(), addresses[4].into()],
        payload.len() as u64,
    ))
}

//! The virtual network: delay, loss, reordering and directed partitions.

use std::collections::BTreeMap;

use asterism_cluster::Event;
use asterism_cluster_api::NodeId;
use asterism_transport::TrafficClass;
use bytes::Bytes;
use rand::RngExt;

use super::Simulation;
use super::host::get_zone_index;

#[derive(Default)]
pub(crate) struct Network {
    /// Until when each directed link drops every frame.
    pub blocked_until_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// Until when the links of each node lose and reorder frames.
    pub degraded_until_ms: BTreeMap<NodeId, u64>,
    /// Until when each node receives no log entries, while heartbeats and votes still arrive.
    pub lagging_until_ms: BTreeMap<NodeId, u64>,
    /// The bandwidth of each data connection to a node, if it is limited.
    pub bytes_per_ms: BTreeMap<NodeId, u64>,
    /// The same for single directed links. It overrides `bytes_per_ms`.
    pub link_bytes_per_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The bandwidth that all data connections to a node share, if it is limited.
    pub shared_bytes_per_ms: BTreeMap<NodeId, u64>,
    /// A node that receives these bytes with all bits set, as if its memory were faulty.
    pub corrupted_payload: Option<(NodeId, Bytes)>,
    /// The size of all frames so far.
    pub sent_bytes: usize,
    /// The part of `sent_bytes` that has left its sender's zone.
    pub cross_zone_bytes: usize,
    /// The part of `sent_bytes` on the data connections of each directed link.
    pub link_sent_bytes: BTreeMap<(NodeId, NodeId), u64>,
    /// The arrival time of the last frame of each connection.
    last_arrival_ms: BTreeMap<(NodeId, NodeId, TrafficClass), u64>,
}

impl Network {
    fn corrupt_frame(&self, destination: NodeId, frame: Bytes) -> Bytes {
        let target = self.corrupted_payload.as_ref();
        let Some((_, payload)) = target.filter(|(node, _)| *node == destination) else {
            return frame;
        };
        let mut bytes = frame.to_vec();
        if let Some(offset) = frame
            .windows(payload.len())
            .position(|part| part == payload)
        {
            bytes[offset..][..payload.len()].fill(0xff);
        }
        bytes.into()
    }
}

impl Simulation {
    pub fn send_frame(
        &mut self,
        source: NodeId,
        destination: NodeId,
        class: TrafficClass,
        frame: Bytes,
    ) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.summary.trace_checksum);
        hasher.update(&self.now_ms.to_le_bytes());
        hasher.update(&frame);
        self.summary.trace_checksum = hasher.finalize();
        self.network.sent_bytes += frame.len();
        if class != TrafficClass::Control {
            let link_bytes = self.network.link_sent_bytes.entry((source, destination));
            *link_bytes.or_default() += frame.len() as u64;
        }
        if get_zone_index(source) != get_zone_index(destination) {
            self.network.cross_zone_bytes += frame.len();
        }

        let is_active =
            |until_ms: Option<&u64>| until_ms.is_some_and(|&until_ms| self.now_ms < until_ms);
        let is_blocked = is_active(self.network.blocked_until_ms.get(&(source, destination)))
            || class == TrafficClass::Bulk
                && is_active(self.network.lagging_until_ms.get(&destination));
        let is_degraded = [source, destination]
            .iter()
            .any(|node| is_active(self.network.degraded_until_ms.get(node)));
        let Some(receiver) = self
            .hosts
            .get(&destination)
            .and_then(|host| host.process.as_ref())
        else {
            return;
        };
        if is_blocked || is_degraded && self.rng.random_ratio(1, 10) {
            return;
        }
        let shared_limit = (self.network.shared_bytes_per_ms.get(&destination))
            .filter(|_| class != TrafficClass::Control);
        let queue = match shared_limit {
            Some(_) => (destination, destination, TrafficClass::Bulk),
            None => (source, destination, class),
        };
        let last_arrival_ms = self.network.last_arrival_ms.entry(queue).or_default();
        *last_arrival_ms = (self.now_ms + self.rng.random_range(1..=5)).max(*last_arrival_ms);
        let link_limit = self.network.link_bytes_per_ms.get(&(source, destination));
        if let Some(bytes_per_ms) =
            (shared_limit.or(link_limit)).or(self.network.bytes_per_ms.get(&destination))
            && class != TrafficClass::Control
        {
            *last_arrival_ms += frame.len() as u64 / bytes_per_ms;
        }
        let mut delay_ms = *last_arrival_ms - self.now_ms;
        if is_degraded && self.rng.random_ratio(1, 5) {
            delay_ms += 1 << self.rng.random_range(0..12);
        }
        let frame = self.network.corrupt_frame(destination, frame);
        self.schedule_input(receiver.id, delay_ms, Event::Frame(source, frame));
    }
}

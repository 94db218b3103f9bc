//! Packs messages into frames, each for one route and in the version that its receiver knows.

use std::collections::BTreeMap;

use asterism_cluster_api::{NodeId, Unavailable};
use asterism_transport::TrafficClass;

use super::PeerTable;
use super::echoes::find_zone_follower;
use crate::context::Context;
use crate::event::Action;
use crate::ids::LogPositions;
use crate::message::{Frame, GenerationIds, Message, Response};
use crate::metadata::Metadata;
use crate::version::Versioned;

/// A frame is closed at this size, far below the transport's limit.
const FRAME_TARGET_BYTES: usize = 1 << 20;

/// What each frame says about its sender.
pub(crate) struct FrameHeader {
    pub boot_id: u64,
    pub metadata_version: u64,
    pub generation_ids: GenerationIds,
    /// Only a replica that was just polled can have written a new record.
    pub active_positions: LogPositions,
    /// For the frames that have a ping.
    pub all_positions: LogPositions,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    destination: NodeId,
    class: TrafficClass,
    forwarder: Option<NodeId>,
}

pub(crate) fn send_frames(
    context: &mut Context,
    peers: &PeerTable,
    metadata: Option<&Metadata>,
    header: &FrameHeader,
    messages: Vec<(NodeId, Message)>,
) {
    let mut queues: BTreeMap<Route, (usize, Vec<Message>)> = BTreeMap::new();
    for (destination, message) in messages {
        let Some(message) = downgrade_message(context, peers, destination, message) else {
            continue;
        };
        let direct_route = Route {
            destination,
            class: message.select_traffic_class(),
            forwarder: None,
        };
        let mut route = direct_route;
        if !matches!(message, Message::Forward { .. }) {
            route.forwarder = (peers.find_forwarder(destination, context.now_ms()))
                .or_else(|| find_zone_follower(context, peers, metadata?, destination, &message));
        }
        // A ping also probes the direct link, to notice when it works again.
        if let (Message::Ping(ping), Some(_)) = (&message, route.forwarder) {
            send_frame(
                context,
                peers,
                header,
                direct_route,
                vec![Message::Ping(ping.clone())],
            );
        }
        let (size_bytes, queue) = queues.entry(route).or_default();
        *size_bytes += message.compute_size_bytes();
        queue.push(message);
        if *size_bytes >= FRAME_TARGET_BYTES
            && let Some((_, queue)) = queues.remove(&route)
        {
            send_frame(context, peers, header, route, queue);
        }
    }
    for (route, (_, queue)) in queues {
        send_frame(context, peers, header, route, queue);
    }
}

/// Returns `message` if `destination` can decode it. Otherwise its call, if any, fails.
fn downgrade_message(
    context: &mut Context,
    peers: &PeerTable,
    destination: NodeId,
    message: Message,
) -> Option<Message> {
    if message.is_supported_by(peers.get_version(destination)) {
        return Some(message);
    }
    match message {
        Message::Request(call_id, _) => {
            context.calls.fail_attempt(call_id, Unavailable::NotReady);
            None
        }
        // Any failure but a timeout promises that the request has no effect.
        Message::Response(call_id, Response::Failed(_)) => Some(Message::Response(
            call_id,
            Response::Failed(Unavailable::NotReady),
        )),
        _ => None,
    }
}

fn send_frame(
    context: &mut Context,
    peers: &PeerTable,
    header: &FrameHeader,
    route: Route,
    messages: Vec<Message>,
) {
    let Route {
        destination,
        class,
        forwarder,
    } = route;
    let log_positions = match messages.iter().any(Message::is_ping) {
        true => &header.all_positions,
        false => &header.active_positions,
    };
    let frame = Frame {
        version: peers.get_version(destination),
        boot_id: header.boot_id,
        log_positions: log_positions.clone(),
        metadata_version: header.metadata_version,
        generation_ids: header.generation_ids.clone(),
        demands_low_latency: context.latency_demand.has_own_demand(context.now_ms()),
        messages,
    };
    let frame = frame.encode();
    let Some(forwarder) = forwarder else {
        return context.actions.push_back(Action::SendFrame {
            peer: destination,
            class,
            frame,
        });
    };
    let message = Message::Forward {
        source: context.node_id,
        destination,
        is_control: class == TrafficClass::Control,
        frame: frame.concat().into(),
    };
    let route = Route {
        destination: forwarder,
        class,
        forwarder: None,
    };
    send_frame(context, peers, header, route, vec![message]);
}

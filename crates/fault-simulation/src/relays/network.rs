//! Requests between clients, relays and collectors, with delay, loss and directed partitions.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use asterism_cluster_api::NodeId;
use rand::RngExt;

use super::RelayId;
use crate::simulation::{Simulation, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Address {
    Client,
    Relay(RelayId),
    Node(NodeId),
    /// The randomness replica with this index.
    Replica(usize),
}

/// Sends a response. `None` is an error status or a reset connection.
pub(crate) type Responder<T> = Box<dyn FnOnce(&mut Simulation, Option<T>)>;

#[derive(Default)]
pub(crate) struct Links {
    /// Until when each directed link drops every message.
    pub blocked_until_ms: BTreeMap<(Address, Address), u64>,
    /// Until when the links of each address lose and delay messages.
    pub degraded_until_ms: BTreeMap<Address, u64>,
}

impl Simulation {
    /// Runs `serve` at `destination`, and then `complete` at `source` unless its process has ended.
    pub(super) fn send_request<T: 'static>(
        &mut self,
        (source, destination): (Address, Address),
        timeout_ms: u64,
        serve: impl FnOnce(&mut Self, Responder<T>) + 'static,
        complete: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) {
        let complete = Rc::new(Cell::new(Some(complete)));
        let complete_once = move |response| -> Step {
            Box::new(move |simulation| {
                if let Some(complete) = complete.take() {
                    complete(simulation, response);
                }
            })
        };
        self.schedule_at(source, timeout_ms, complete_once.clone()(None));
        let start_number = self.get_start_number(source);
        let respond: Responder<T> = Box::new(move |simulation, response| {
            if simulation.get_start_number(source) == start_number {
                simulation.send_message((destination, source), complete_once(response));
            }
        });
        if self.get_start_number(destination).is_none() {
            return respond(self, None);
        }
        let serve = Box::new(|simulation: &mut Self| serve(simulation, respond));
        self.send_message((source, destination), serve);
    }

    /// Runs `step` after `delay_ms` and any pause, unless the process at `address` has ended.
    pub(super) fn schedule_at(&mut self, address: Address, delay_ms: u64, step: Step) {
        let Some(start_number) = self.get_start_number(address) else {
            return;
        };
        self.schedule_event(delay_ms, move |simulation| {
            if simulation.get_start_number(address) != Some(start_number) {
                return;
            }
            let paused_until_ms = match address {
                Address::Client | Address::Replica(_) => 0,
                Address::Relay(id) => simulation.relays.hosts[&id].paused_until_ms,
                Address::Node(id) => simulation.hosts[&id].paused_until_ms,
            };
            match paused_until_ms.saturating_sub(simulation.now_ms) {
                0 => step(simulation),
                pause_ms => {
                    let jitter_ms = simulation.rng.random_range(0..3);
                    simulation.schedule_at(address, pause_ms + jitter_ms, step);
                }
            }
        });
    }

    fn send_message(&mut self, link: (Address, Address), receive: Step) {
        let links = &self.relays.links;
        let is_active = |until_ms: Option<&u64>| until_ms > Some(&self.now_ms);
        let is_degraded = [link.0, link.1]
            .iter()
            .any(|address| is_active(links.degraded_until_ms.get(address)));
        if is_active(links.blocked_until_ms.get(&link))
            || is_degraded && self.rng.random_ratio(1, 10)
        {
            return;
        }
        let mut delay_ms = self.rng.random_range(1..=5);
        if is_degraded && self.rng.random_ratio(1, 5) {
            delay_ms += 1 << self.rng.random_range(0..14);
        }
        if let (Address::Relay(_), Address::Relay(_)) = link
            && let peer_delay_ms @ 1.. = self.get_relay_scenario().peer_delay_ms
        {
            delay_ms += self.rng.random_range(peer_delay_ms..=3 * peer_delay_ms);
        }
        self.schedule_at(link.1, delay_ms, receive);
    }

    /// Identifies the process that runs at `address`.
    pub(super) fn get_start_number(&self, address: Address) -> Option<u64> {
        match address {
            Address::Client => Some(0),
            Address::Replica(index) => (!self.randomness.replicas[index].is_down).then_some(0),
            Address::Relay(id) => Some(self.relays.hosts.get(&id)?.process.as_ref()?.start_ms),
            Address::Node(id) => Some(self.hosts.get(&id)?.process.as_ref()?.id.1),
        }
    }
}
